"""The classifier, confidence intervals and trial runner that the audits share."""

import math
import multiprocessing
from collections.abc import Callable, Sequence
from typing import TypeVar

import msgspec
import numpy as np
from tqdm import tqdm

from fedlabel.storage.node.resources import count_usable_cpus

T = TypeVar("T")
Seed = TypeVar("Seed")

_Z_95 = 1.959964
_FOLD_COUNT = 5
_FEATURE_COUNT_CHOICES = (1, 4, 16, 64, 256)


class Accuracy(msgspec.Struct, frozen=True):
    """The fraction of correct guesses, with its 95% Wilson interval."""

    estimate: float
    lower_bound: float
    upper_bound: float

    def __str__(self) -> str:
        return f"{self.estimate:.1%} ({self.lower_bound:.1%} to {self.upper_bound:.1%})"


def estimate_accuracy(is_correct: np.ndarray) -> Accuracy:
    count, mean = len(is_correct), float(is_correct.mean())
    correction = _Z_95**2 / count
    center = (mean + correction / 2) / (1 + correction)
    radius = math.sqrt(correction * mean * (1 - mean) + correction**2 / 4) / (1 + correction)
    return Accuracy(mean, max(0.0, center - radius), min(1.0, center + radius))


def run_trials(
    run_trial: Callable[[Seed], T], seeds: Sequence[Seed], process_count: int | None
) -> list[T]:
    """Call the picklable `run_trial` with each seed. `None` means one process for each core."""
    if process_count == 1:
        return [run_trial(seed) for seed in tqdm(seeds, disable=None)]
    with multiprocessing.get_context("spawn").Pool(process_count or count_usable_cpus()) as pool:
        return list(tqdm(pool.imap(run_trial, seeds), total=len(seeds), disable=None))


def cross_validate(features: np.ndarray, secrets: np.ndarray) -> Accuracy:
    """Return how often a linear classifier guesses a held-out trial's boolean secret.

    It is ridge regression on the features that correlate most with the secret. An inner
    cross-validation chooses their number, so no held-out trial affects its own classifier.
    """

    def predict_tuned(training: np.ndarray, known: np.ndarray, test: np.ndarray) -> np.ndarray:
        scores = (_predict_folds(training, known, _predict_secrets) == known[:, None]).sum(axis=0)
        return _predict_secrets(training, known, test)[:, int(scores.argmax())]

    return estimate_accuracy(_predict_folds(features, secrets, predict_tuned) == secrets)


def _predict_folds(
    features: np.ndarray,
    secrets: np.ndarray,
    predict: Callable[[np.ndarray, np.ndarray, np.ndarray], np.ndarray],
) -> np.ndarray:
    folds = np.array_split(np.arange(len(secrets)), _FOLD_COUNT)
    return np.concatenate(
        [
            predict(np.delete(features, fold, axis=0), np.delete(secrets, fold), features[fold])
            for fold in folds
        ]
    )


def _predict_secrets(training: np.ndarray, secrets: np.ndarray, test: np.ndarray) -> np.ndarray:
    """Return a column of guesses for each of `_FEATURE_COUNT_CHOICES`."""
    mean, std = training.mean(axis=0), training.std(axis=0) + 1e-9
    training, test = (training - mean) / std, (test - mean) / std
    correlations = training.T @ (secrets - secrets.mean())
    ranking, guesses = np.argsort(-np.abs(correlations)), []
    for count in _FEATURE_COUNT_CHOICES:
        columns = ranking[:count]
        gram = training[:, columns].T @ training[:, columns]
        gram += 0.2 * len(training) * np.eye(len(columns))
        guesses.append(test[:, columns] @ np.linalg.solve(gram, correlations[columns]) > 0)
    return np.column_stack(guesses)
