"""Ablates the site model. See journal/site-model.md.

    python -m experiments.pages.site_model_variants SCENARIO SIMULATION_OUTPUT [NAME=VALUE ...]

Each argument overrides one constant. A line gives the AP on each site's own classes.
"""

import json
import sys
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.quality.dataset import Dataset, read_features
from experiments.pages.recorded_runs import read_last_classifier, read_sites
from fedlabel.learning.model import site_model
from fedlabel.learning.model.classifier import predict_probabilities


def main():
    dataset, output_directory = Dataset(Path(sys.argv[1])), Path(sys.argv[2])
    shared, sites = read_last_classifier(output_directory), read_sites(dataset, output_directory)
    features = read_features(dataset.directory / "test.parquet")
    probabilities = predict_probabilities(shared, features)
    before = [dataset.compute_local_precision(probabilities, index) for index in range(len(sites))]
    print(f"{'shared':30}", np.round([*filter(None, before)], 2))
    for setting in ("", *sys.argv[3:]):
        name, _, value = setting.partition("=")
        gains = []
        with mock.patch.dict(vars(site_model), {name: json.loads(value)} if name else {}):
            for index in np.flatnonzero(before):
                site, count = sites[index], site_model.POOL_SAMPLE_COUNT
                model = site_model.fit_site_model(shared, *site[:2], site.sample[:count])
                probabilities = predict_probabilities(model, features)
                gains.append(dataset.compute_local_precision(probabilities, index) - before[index])
        print(f"{setting or 'gain':30}", np.round(gains, 2), f"mean {np.mean(gains):+.3f}")


if __name__ == "__main__":
    main()
