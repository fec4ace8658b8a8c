"""The linear components of the classifier, with the public evidence behind each."""

import math

import msgspec
import numpy as np

from fedlabel.learning.model.embedding import Embedding

UNTRAINED_LOGIT = -5.3
"""A class starts at a rate of 0.5%."""
_COUNT_NOISE_BOUND = 10


class Components(msgspec.Struct, frozen=True):
    """One column or element for each component. Components are appended and never removed.

    A defect class has a confirmed component for each of its known modes, and one candidate, which
    takes the labels that the others do not explain.
    """

    classes: np.ndarray
    weights: np.ndarray
    biases: np.ndarray
    is_confirmed: np.ndarray
    logit_stds: np.ndarray
    """Over the pool. It equals the class's distance from the pool, in standard deviations."""
    confidences: np.ndarray
    """The share of the squared weights that is not privacy noise."""
    precisions: np.ndarray
    """About n^2 after one sum in which n labels spend their whole budget."""
    label_counts: np.ndarray
    label_rates: np.ndarray
    """The recent growth of `label_counts` in one epoch."""

    @property
    def is_class_known(self) -> np.ndarray:
        """Whether each component's class has a confirmed one."""
        return np.isin(self.classes, self.classes[self.is_confirmed])

    @property
    def growth_rates(self) -> np.ndarray:
        return np.asarray(
            np.maximum(self.label_rates, 0) / (self.label_counts + _COUNT_NOISE_BOUND)
        )

    def compute_logits(self, embedded: np.ndarray) -> np.ndarray:
        # In float32, the rounding would depend on the row index, and so on the site's other units.
        return np.asarray(embedded @ self.weights.astype(np.float64) + self.biases)

    def standardize_logits(self, logits: np.ndarray) -> np.ndarray:
        """Return the projections on the components, in standard deviations of the pool."""
        return np.asarray((logits - self.biases) / self.logit_stds)


def create_components(embedding: Embedding, classes: np.ndarray) -> Components:
    """Return a candidate for each of `classes`. It ranks frames by their norm."""
    zeros = np.zeros(len(classes))
    weights = np.zeros((embedding.output_count, len(classes)), np.float32)
    weights[-1] = 1
    biases = np.full(len(classes), UNTRAINED_LOGIT, np.float32)
    return Components(classes, weights, biases, zeros > 0, zeros + 1, zeros, zeros, zeros, zeros)


def get_projection_std(direction_count: int) -> float:
    """Return the standard deviation of the encoded pool along any direction."""
    return math.sqrt(0.5 / direction_count)
