"""Tests candidate clusters with a few labels each, and turns the defective ones into components.

The pool has already paid for a cluster's direction. Its labels only have to say which class it is,
and a handful of them make that class's gradient stand out from the noise along that one direction.
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.training.clustering import Search
from fedlabel.learning.training.components import Components, add_direction
from fedlabel.learning.training.state import join_columns, select_columns
from fedlabel.learning.training.subspace import normalize_rows

TEST_PICK_COUNT = 7
"""The labels of a pure cluster then sum to 4 noise standard deviations along its centroid."""
PRIOR_LOG_ODDS = -3.5
"""About one cluster in seven is a defect, and each class gets a fifth of those."""
NAMING_LOG_ODDS = 2.5
"""A wrong name misleads its class for many batches, so an uncertain cluster is tested again."""
PURITIES = (0.4, 1.0)
"""The equally likely shares of its class among the picks of a defective cluster."""
DUPLICATE_COSINE = 0.5
"""One kind of glitch takes many similar centroids, and one test dismisses them all."""
DISMISSED_RADIUS = 0.75
"""Relative to the radius, which covers only a cluster's core. Later searches skip these units."""
MAX_CANDIDATE_COUNT = 192
"""Those of the last four searches. A dismissed cluster is not tested again while it is listed."""


class Candidates(msgspec.Struct, frozen=True):
    """One column or element for each cluster."""

    centroids: np.ndarray
    radii: np.ndarray
    """A frame belongs to the cluster if its projection on the centroid is at least this."""
    log_odds: np.ndarray
    """That the cluster belongs to each defect class."""
    pick_counts: np.ndarray
    """The expected number of its picks in the open batch."""

    @property
    def is_dismissed(self) -> np.ndarray:
        return np.asarray(self.log_odds.max(axis=0) < PRIOR_LOG_ODDS - 0.1)


def create_candidates(search: Search, class_count: int) -> Candidates:
    """A centroid that is mostly noise is unlikely to be a cluster at all."""
    log_odds = np.tile(
        PRIOR_LOG_ODDS + 2 * np.log(np.clip(search.signal_shares / 0.7, 0.01, 1)),
        (class_count - 1, 1),
    )
    candidates = Candidates(search.centroids.T, search.radii, log_odds, 0 * search.radii)
    return select_columns(candidates, np.argsort(-log_odds[0], kind="stable"))


def _append_classes(candidates: Candidates, defect_class_count: int) -> Candidates:
    """A dismissed cluster may belong to a class that was added since."""
    padding = (0, defect_class_count - len(candidates.log_odds)), (0, 0)
    log_odds = np.pad(candidates.log_odds, padding, constant_values=PRIOR_LOG_ODDS)
    return replace(candidates, log_odds=log_odds)


def merge_candidates(old: Candidates, new: Candidates) -> Candidates:
    """Add those of `new` that resemble no earlier one, and forget the oldest."""
    merged = join_columns(_append_classes(old, len(new.log_odds)), new)
    cosines = np.tril(merged.centroids.T.astype(np.float64) @ merged.centroids, -1)
    indices = np.flatnonzero(cosines.max(axis=1, initial=0) < DUPLICATE_COSINE)
    return select_columns(merged, indices[-MAX_CANDIDATE_COUNT:])


def find_dismissed(candidates: Candidates, points: np.ndarray) -> np.ndarray:
    """Return whether each point is near a cluster that is probably normal."""
    dismissed = select_columns(candidates, candidates.is_dismissed)
    projections = dismissed.centroids.T @ points.T
    return np.asarray(np.any(projections > DISMISSED_RADIUS * dismissed.radii[:, None], axis=0))


def update_log_odds(
    candidates: Candidates, preconditioner: np.ndarray, gradients: np.ndarray, amplitude: float
) -> Candidates:
    """Add the log-likelihood ratio of each class's gradient along each tested centroid.

    `gradients` has a column for each defect class, and a label has added `amplitude` to its norm.
    """
    is_tested = candidates.pick_counts > 0
    directions = normalize_rows(candidates.centroids.T[is_tested] @ preconditioner)
    # The class's other labels count as noise.
    stds = np.sqrt(np.mean(gradients**2, axis=0))[:, None]
    observed = np.maximum(gradients.T @ directions.T / stds, 0)
    signal = amplitude * candidates.radii[is_tested] / stds
    counts = np.multiply.outer(PURITIES, candidates.pick_counts[None, is_tested])
    variances = 1 + signal**2 * counts
    ratios = (observed**2 - (observed - signal * counts) ** 2 / variances - np.log(variances)) / 2
    log_odds = _append_classes(candidates, len(stds)).log_odds
    log_odds[:, is_tested] += np.logaddexp.reduce(ratios) - math.log(len(PURITIES))
    return replace(candidates, log_odds=log_odds, pick_counts=0 * candidates.pick_counts)


def promote_candidates(
    candidates: Candidates, components: Components, embedding: Embedding
) -> tuple[Candidates, Components]:
    """Move the clusters that are almost surely defective to the components."""
    is_named = candidates.log_odds.max(axis=0) > NAMING_LOG_ODDS
    for index in np.flatnonzero(is_named):
        class_index = 1 + int(candidates.log_odds[:, index].argmax())
        direction = candidates.centroids[:, index]
        components = add_direction(components, embedding, class_index, direction)
    return select_columns(candidates, ~is_named), components
