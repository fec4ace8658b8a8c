"""Runs a learner and a strategy centrally, with floating-point noise and an exact top-k.

It enforces the same per-unit budgets as the sites, and prints macro average precision at about 500,
1,200, 2,000, 3,000 and 6,000 labels. `--set` overrides module constants, for ablations.

    PYTHONPATH=. python experiments/learning/harness.py DIRECTORY --set training.epoch.STEP_COUNT=4
"""

import argparse
import ast
import importlib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
from datasets import BUILDERS, LABEL_ERROR_RATES, load_dataset

from fedlabel.learning.model.classifier import predict_probabilities
from tests.support.central_run import CentralRun

LABELS_PER_ROUND = 42
CHECKPOINT_ROUNDS = (12, 28, 48, 71, 142)


def compute_average_precisions(dataset, probabilities):
    """Return the weighted average precision of each defect class."""
    precisions = []
    for label in range(1, probabilities.shape[1]):
        is_positive = dataset.test_labels == label
        thresholds, counts = np.unique(-probabilities[is_positive, label], return_counts=True)
        bins = np.searchsorted(thresholds, -probabilities[:, label])
        totals = np.cumsum(np.bincount(bins, dataset.test_weights))[: len(thresholds)]
        hits = np.cumsum(counts) * dataset.test_weights[is_positive][0]
        precisions.append(np.average(hits / totals, weights=counts))
    return np.array(precisions)


def run_case(options, case):
    name, seed = case
    dataset = load_dataset(options.data_directory, name, seed)
    run = CentralRun(
        dataset.features,
        dataset.labels,
        options.strategy,
        seed,
        statistics_rho=options.statistics_rho,
        training_rho=options.training_rho,
        label_error_rate=LABEL_ERROR_RATES.get(name, 0.02),
    )
    checkpoints = (48, 96, 144) if options.daily else CHECKPOINT_ROUNDS
    curve = []
    for round_index in range(checkpoints[-1] + 1):
        pool_size = np.searchsorted(dataset.arrival_rounds, round_index, side="right")
        run.run_round(pool_size, LABELS_PER_ROUND, not options.daily or round_index % 48 == 0)
        if round_index in checkpoints:
            probabilities = predict_probabilities(run.get_classifier(), dataset.test_features)
            precisions = compute_average_precisions(dataset, probabilities)
            curve.append(precisions.mean())
            if options.verbose:
                found = np.bincount(dataset.labels[run.is_assigned])
                print(
                    name, seed, round_index, precisions.round(2), found, run.query_count, flush=True
                )
    return curve


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--datasets", nargs="+", default=list(BUILDERS))
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--strategy", default="default")
    parser.add_argument("--statistics-rho", type=float, default=0.104)
    parser.add_argument("--training-rho", type=float, default=0.778)
    parser.add_argument("--daily", action="store_true", help="train once in 48 rounds")
    parser.add_argument("--verbose", action="store_true")
    parser.add_argument("--set", nargs="*", default=[], metavar="MODULE.CONSTANT=VALUE")
    options = parser.parse_args()
    for assignment in options.set:
        target, value = assignment.split("=")
        module_name, constant = f"fedlabel.learning.{target}".rsplit(".", 1)
        module = importlib.import_module(module_name)
        if not hasattr(module, constant):
            parser.error(f"{module_name} has no constant {constant}")
        setattr(module, constant, ast.literal_eval(value))
    with ProcessPoolExecutor(4) as executor:
        cases = product(options.datasets, range(options.seeds))
        results = list(executor.map(partial(run_case, options), cases))
    curves = np.reshape(results, (len(options.datasets), options.seeds, -1)).mean(axis=1)
    for name, curve in zip(
        [*options.datasets, "mean"], [*curves, curves.mean(axis=0)], strict=True
    ):
        print(f"{name:12}", *(f"{value:.3f}" for value in curve))


if __name__ == "__main__":
    main()
