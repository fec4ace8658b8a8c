"""Isolates discovery: each class is the noisy mean of its labels, and rounds follow those means.

The variants are designs for the first few labels of a class. Label counts are exact here, which
favours all of them equally. It prints macro average precision at 500, 1,200 and 2,000 labels.

    PYTHONPATH=. python experiments/learning/discovery.py DIRECTORY resnet wordnet
"""

import sys
from pathlib import Path
from typing import NamedTuple

import numpy as np
from datasets import load_dataset
from harness import LABELS_PER_ROUND, compute_average_precisions
from sklearn.preprocessing import normalize

from fedlabel.learning.model.encoder import NOVELTY_OFFSET, NOVELTY_SCALE, Encoder, encode_features
from fedlabel.learning.training.state import read_section
from tests.support.central_run import CentralRun

CHECKPOINT_ROUNDS = (12, 29, 48)
PRIOR_SQUARED_NORM = 0.2
KNOWN_INFORMATION = 300


class Variant(NamedTuple):
    novelty_slope: float = 0.3
    epoch_rounds: int = 3
    budget_share: float = 0.6
    noise_scale: float = 1.0
    shared_share: float = 0.0
    """Labels of unknown classes spend this share on one sum, which then finds all those classes."""


VARIANTS = {
    "reference": Variant(),
    "no novelty": Variant(novelty_slope=0),
    "a sum in every round": Variant(epoch_rounds=1, budget_share=0.25),
    "shared direction": Variant(shared_share=0.6),
    "no noise": Variant(noise_scale=0.01),
}


class NoisyMeans:
    """A Kalman estimate of the mean direction of each of `count` groups of labels."""

    def __init__(self, count, size, noise_std):
        self.means, self.information = np.zeros((count, size)), np.zeros(count)
        self._noise_std = noise_std

    def add_sum(self, weights, directions, rng):
        masses, axes = weights.sum(axis=1, keepdims=True), normalize(self.means)
        sums = weights @ directions + rng.normal(0, self._noise_std, self.means.shape)
        # The labels were selected along `axes`, so that part of a sum is bias.
        sums -= axes * np.sum(sums * axes, axis=1, keepdims=True)
        self.information += masses[:, 0] ** 2
        prior = self.means.shape[1] * self._noise_std**2 / PRIOR_SQUARED_NORM
        self.means += masses * sums / (self.information[:, None] + prior)


def run_variant(dataset, run, variant):
    encoder, size, rng = read_section(run.state, Encoder), run.settings.feature_count, run.rng
    encoded = encode_features(encoder, dataset.features)
    pool, novelty = normalize(encoded[:, :size]), NOVELTY_SCALE * encoded[:, -1] + NOVELTY_OFFSET
    test = normalize(encode_features(encoder, dataset.test_features)[:, :size])
    classes = np.arange(1, run.settings.class_count)
    noise_std = variant.noise_scale * run.settings.noise_std
    own, shared = NoisyMeans(len(classes), size, noise_std), NoisyMeans(1, size, noise_std)
    rows, remaining_rho, curve = np.zeros(0, int), np.zeros(0), []
    for round_index in range(CHECKPOINT_ROUNDS[-1] + 1):
        shares = variant.shared_share * (own.information < KNOWN_INFORMATION)
        if round_index and round_index % variant.epoch_rounds == 0:
            norms = np.sqrt(2 * variant.budget_share * remaining_rho)
            remaining_rho *= 1 - variant.budget_share
            weights = (run.labels[rows] == classes[:, None]) * norms
            own.add_sum(np.sqrt(1 - shares)[:, None] * weights, pool[rows], rng)
            shared.add_sum(np.sqrt(shares)[None] @ weights, pool[rows], rng)
        if round_index in CHECKPOINT_ROUNDS:
            test_scores = np.pad(test @ own.means.T, ((0, 0), (1, 0)))
            curve.append(compute_average_precisions(dataset, test_scores).mean())
        index = round_index % len(classes)
        axis = normalize(shared.means if shares[index] else own.means[[index]])[0]
        scores = pool @ axis * size**0.5 if axis.any() else rng.random(len(pool))
        scores += variant.novelty_slope * np.minimum(novelty, 5)
        scores[rows] = scores[dataset.arrival_rounds > round_index] = -np.inf
        rows = np.append(rows, np.argpartition(-scores, LABELS_PER_ROUND)[:LABELS_PER_ROUND])
        remaining_rho = np.append(remaining_rho, [run.settings.training_rho] * LABELS_PER_ROUND)
    return curve


if __name__ == "__main__":
    for name in sys.argv[2:]:
        curves = []
        for seed in range(8):
            dataset = load_dataset(Path(sys.argv[1]), name, seed)
            run = CentralRun(dataset.features, dataset.labels, seed=seed)
            run.run_round(np.count_nonzero(dataset.arrival_rounds == 0), pick_count=0)
            curves.append([run_variant(dataset, run, variant) for variant in VARIANTS.values()])
        for title, curve in zip(VARIANTS, np.mean(curves, axis=0), strict=True):
            print(f"{name:12}{title:22}", *(f"{value:.2f}" for value in curve), flush=True)
