"""Measures the default learner's macro AP on the tuning data sets, without a federation.

Usage: python -m experiments.learning.harness DATA_DIRECTORY --datasets product,resnet
           --schedules daily,shifts --seeds 4 [VARIANT ...]

A variant overrides module constants, such as `training.epoch.LEARNING_RATE=20;...`.
"""

import argparse
import ast
import contextlib
import itertools
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np

from experiments.learning.central_run import CentralRun
from experiments.learning.datasets import LABEL_ERROR_RATES, Dataset, load_dataset
from fedlabel.learning.interface import PickLimits
from fedlabel.learning.model.classifier import Classifier, predict_probabilities

SCHEDULES = {
    "daily": [(1, 1700)],
    "shifts": [(3, 480)],
    "small_teams": [(2, 260), (2, 260), (1, 500), (1, 900)],
    "rounds": [(48, 42)],
}
"""Each day's number of batches and the picks that each permits. The last day repeats."""
MAX_DAYS = 30
"""A checkpoint up to this value is a number of days, and a larger one a number of labels."""
SITE_SHARE, EXCLUSIVE_SHARE = 1 / 9, 0.025


def measure_precisions(classifier: Classifier, dataset: Dataset) -> np.ndarray:
    """Return the weighted average precision of each defect class."""
    precisions = []
    for label, scores in enumerate(predict_probabilities(classifier, dataset.test_features).T):
        if label:
            order = np.argsort(-scores)
            weights = dataset.test_weights[order]
            hits = weights * (dataset.test_labels[order] == label)
            precisions.append(hits @ (np.cumsum(hits) / np.cumsum(weights)) / hits.sum())
    return np.array(precisions)


def find_batch(schedule: str, index: int) -> tuple[float, int]:
    """Return the batch's age in days, and the picks that it permits."""
    for day in itertools.count():
        batch_count, pick_count = SCHEDULES[schedule][: day + 1][-1]
        if index < batch_count:
            break
        index -= batch_count
    return day + index / batch_count, pick_count


def create_limits(schedule: str, count: int) -> PickLimits:
    if schedule == "rounds":
        return PickLimits(count)
    capacity = count * (SITE_SHARE + EXCLUSIVE_SHARE * (1 - SITE_SHARE))
    return PickLimits(count, np.array([capacity]), np.array([SITE_SHARE]))


def run_batch(run: CentralRun, dataset: Dataset, schedule: str, index: int) -> np.ndarray:
    """Train on the previous batch, and return the picks of the next. Uploads are admitted daily."""
    age_days, count = find_batch(schedule, index)
    pool_size = int(np.searchsorted(dataset.arrival_rounds, 48 * int(age_days), "right"))
    return run.run_round(pool_size, create_limits(schedule, count), True, age_days)


def measure_curve(directory, checkpoints, variant, schedule, name, seed) -> list[float]:
    """Return the macro AP of the last model within each checkpoint."""
    dataset = load_dataset(directory, name, seed)
    with contextlib.ExitStack() as stack:
        for target, value in (item.split("=") for item in variant.split(";") if item):
            stack.enter_context(mock.patch(f"fedlabel.learning.{target}", ast.literal_eval(value)))
        run = CentralRun(dataset.features, dataset.labels, seed, LABEL_ERROR_RATES.get(name, 0.02))
        curve, label_count = {}, 0
        for index in itertools.count():
            run_batch(run, dataset, schedule, index)
            label_count += run.expected_count
            for checkpoint in set(checkpoints) - set(curve):
                is_late = find_batch(schedule, index)[0] >= min(checkpoint, MAX_DAYS)
                if is_late or MAX_DAYS < checkpoint < round(label_count):
                    curve[checkpoint] = measure_precisions(run.get_classifier(), dataset).mean()
            if len(curve) == len(checkpoints):
                break
    return [curve[checkpoint] for checkpoint in checkpoints]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("variants", nargs="*", default=[""])
    parser.add_argument("--datasets", required=True)
    parser.add_argument("--schedules", default="shifts")
    parser.add_argument("--checkpoints", default="600,1200,3000,6000")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--processes", type=int, default=3)
    arguments = parser.parse_intermixed_args()
    names, seeds = arguments.datasets.split(","), range(arguments.seeds)
    checkpoints = [int(count) for count in arguments.checkpoints.split(",")]
    for name, seed in itertools.product(names, seeds):
        load_dataset(arguments.directory, name, seed)
    print(" | ".join(name.ljust(3 * len(checkpoints) - 1) for name in names), "| mean")
    with ProcessPoolExecutor(arguments.processes) as executor:
        for row in itertools.product(arguments.variants, arguments.schedules.split(",")):
            start, fixed = time.monotonic(), (arguments.directory, checkpoints, *row)
            jobs = itertools.product(names, seeds)
            futures = [executor.submit(measure_curve, *fixed, *job) for job in jobs]
            curves = np.array([future.result() for future in futures])
            means = 100 * curves.reshape(len(names), len(seeds), -1).mean(axis=1)
            cells = [" ".join(f"{value:2.0f}" for value in curve) for curve in means]
            cells.append(" ".join(f"{value:.1f}" for value in means.mean(axis=0)))
            print(" | ".join(cells), *row, f"{time.monotonic() - start:.0f}s", flush=True)


if __name__ == "__main__":
    main()
