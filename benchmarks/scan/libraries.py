"""The CPU time of whole rounds, against that of libraries that only score the same pool.

    uv run --with modAL-python --with scikit-activeml python -m benchmarks.scan.libraries

The libraries get the last round's scorer as a linear model, an idle machine and their best chunk
size. They score `SAMPLE_ROWS` of the pool's frames in memory, and the time is scaled to the pool.
"""

import asyncio
import functools
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import click
import numpy as np
from modAL.uncertainty import classifier_uncertainty
from skactiveml.classifier import SklearnClassifier
from skactiveml.pool import uncertainty_scores
from sklearn.linear_model import LogisticRegression
from threadpoolctl import threadpool_limits

from fedlabel.cli.output import print_progress
from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.scorer import Scorer
from fedlabel.tools.benchmark.results import BenchmarkResult, format_result
from fedlabel.tools.benchmark.rounds import measure_cluster
from fedlabel.tools.benchmark.setup import BenchmarkSettings, open_cluster
from fedlabel.tools.benchmark.workload import Workload, generate_batch

SAMPLE_ROWS = 1_000_000
CHUNK_COUNTS = (16, 128, 512)

Transform = Callable[[np.ndarray], np.ndarray]


def create_contenders(scorer: Scorer) -> dict[str, Transform]:
    classes = np.arange(len(scorer.biases))
    wrapper = SklearnClassifier(LogisticRegression(), classes=classes)
    model = wrapper.fit(np.tile(scorer.weights.T, (3, 1)), np.tile(classes, 3)).estimator_
    model.coef_, model.intercept_ = scorer.weights.T.copy(), scorer.biases
    return {
        "scikit-learn": lambda rows: model.decision_function(rows).max(axis=1),
        "modAL": lambda rows: classifier_uncertainty(model, rows),
        "scikit-activeml": lambda rows: uncertainty_scores(wrapper.predict_proba(rows)),
    }


def measure_frame_seconds(score: Transform, encode: Transform, features: np.ndarray) -> float:
    durations = []
    for chunk_count in CHUNK_COUNTS:
        start_time = time.process_time()
        for chunk in np.array_split(features, chunk_count):
            score(encode(chunk))
        durations.append(time.process_time() - start_time)
    return min(durations) / len(features)


def report_contenders(workload: Workload, result: BenchmarkResult, scorer: Scorer) -> None:
    cpu_seconds = np.array(result.round_cpu_seconds)
    training_seconds = statistics.fmean(cpu_seconds[np.array(result.round_kinds) == "training"])
    raw = generate_batch(workload, 0, SAMPLE_ROWS).features
    encode = functools.partial(encode_features, scorer.encoder)
    for form, arguments in (("raw", (encode, raw)), ("encoded", (np.asarray, encode(raw)))):
        for name, score in create_contenders(scorer).items():
            seconds = measure_frame_seconds(score, *arguments) * workload.frame_count
            print(
                f"{name}, {form} features: {seconds:.0f} s, or {seconds / cpu_seconds.mean():.0f} "
                f"mean rounds, or {seconds / training_seconds:.1f} training rounds"
            )


@click.command(help=__doc__)
@click.option("--frames", default=360_000_000)
@click.option("--rounds", default=200)
@click.option("--cache-directory", type=click.Path(exists=True, path_type=Path))
def main(frames: int, rounds: int, cache_directory: Path | None) -> None:
    workload = Workload(frames)
    settings = BenchmarkSettings(
        rounds,
        has_reply_delays=False,
        has_arrivals=True,
        is_scheduled=True,
        cache_directory=cache_directory,
    )
    with open_cluster(workload, settings) as cluster:
        result, scorer = asyncio.run(measure_cluster(cluster, workload, settings, print_progress))
    print(format_result(result))
    with threadpool_limits(1):
        report_contenders(workload, result, scorer)


if __name__ == "__main__":
    main()
