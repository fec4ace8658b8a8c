"""Compares quality figures by how they rank model versions against a held-out test set.

Usage: python -m benchmarks.lifecycle.quality_figures RUN_DIRECTORY

Prints, as the mean over sites: the share of version pairs at least 0.05 apart in test AP that a
figure orders correctly, and its Spearman correlation with test AP.
"""

import sys
from collections import Counter

import numpy as np
from scipy.stats import spearmanr

from benchmarks.lifecycle.record_runs import load_runs
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.monitoring import compute_macro_precision

MIN_LABEL_COUNT = 20


def measure_precision(labels, probabilities):
    return compute_macro_precision(labels, probabilities) or np.nan


def measure_log_likelihood(labels, probabilities):
    values = np.log(probabilities[np.arange(len(labels)), labels] + 0.01)
    return np.mean([values[labels == label].mean() for label in np.unique(labels)])


def compute_figures(labels, first_versions, probabilities):
    def measure(version, rows, metric=measure_precision):
        if rows.sum() < MIN_LABEL_COUNT:
            return np.nan
        return metric(labels[rows], probabilities[version][rows])

    def chain(metric):
        steps = [
            measure(version, first_versions > version, metric)
            - measure(max(version - 1, 1), first_versions > version, metric)
            for version in probabilities
        ]
        return np.cumsum(steps)

    return {
        "next batch": [measure(key, first_versions == key + 1) for key in probabilities],
        "all unseen": [measure(key, first_versions > key) for key in probabilities],
        "all labels": [measure(key, first_versions > 0) for key in probabilities],
        "chained": chain(measure_precision),
        "chained log": chain(measure_log_likelihood),
        "last batch": [measure(key, first_versions > max(probabilities)) for key in probabilities],
    }


def compare_ranks(figures, truth):
    is_known = ~np.isnan(figures)
    figures, truth = figures[is_known], truth[is_known]
    is_clear = truth[:, None] - truth >= 0.05
    if not is_clear.any():
        return np.nan, np.nan
    return (figures[:, None] > figures)[is_clear].mean(), spearmanr(figures, truth).statistic


def main():
    for name, run in load_runs(sys.argv[1]):
        models = run["classifiers"]
        truth = np.array(
            [
                measure_precision(
                    run["test_labels"], predict_probabilities(model, run["test_features"])
                )
                for model in models.values()
            ]
        )
        results = {}
        for site in range(run["sites"].max() + 1):
            rows = run["sites"] == site
            probabilities = {
                version: predict_probabilities(model, run["features"][rows])
                for version, model in models.items()
            }
            figures = compute_figures(run["labels"][rows], run["versions"][rows], probabilities)
            reported = {
                item.version: item.average_precision for item in run["reports"][site].versions
            }
            figures["REPORTED"] = [reported.get(version) or np.nan for version in models]
            for key, values in figures.items():
                results.setdefault(key, []).append(compare_ranks(np.array(values), truth))
        print(name, "test AP:", " ".join(f"{value:.2f}" for value in truth))
        for key in ("early_reports", "reports"):
            warnings = [text.partition(":")[0] for report in run[key] for text in report.warnings]
            print(f"  warnings in {len(run[key])} {key}: {dict(Counter(warnings))}")
        means = {key: np.nanmean(values, axis=0) for key, values in results.items()}
        print("  " + "  ".join(f"{key} {a:.2f}/{b:.2f}" for key, (a, b) in means.items()))


if __name__ == "__main__":
    main()
