"""Tests candidate clusters with a few labels each, and turns the defective ones into components."""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.interface import LearnerSettings
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.training import components as component_tools
from fedlabel.learning.training.components import Components

BUDGET_SHARE = 0.55
PRIOR_LOG_ODDS = -4.0
NAMED_INFORMATION = 0.7
DUPLICATE_COSINE = 0.75
MAX_CANDIDATE_COUNT = 192
NAMED_WEIGHT_NORM = 16.0


class Candidates(msgspec.Struct, frozen=True):
    """One row for each cluster."""

    centroids: np.ndarray
    radii: np.ndarray
    log_odds: np.ndarray
    """That the cluster belongs to each defect class."""
    pick_counts: np.ndarray
    """The expected number of its picks in the open batch."""


def create_candidates(centroids: np.ndarray, radii: np.ndarray, class_count: int) -> Candidates:
    log_odds = np.tile(PRIOR_LOG_ODDS + 4 * (radii[:, None] - 0.4), class_count - 1)
    return Candidates(centroids, radii, log_odds, np.zeros(len(radii)))


def _select_rows(candidates: Candidates, indices: np.ndarray) -> Candidates:
    return Candidates(*(array[indices] for array in msgspec.structs.astuple(candidates)))


def merge_candidates(old: Candidates, new: Candidates) -> Candidates:
    """Add those of `new` that resemble no old or better one, and forget the oldest."""
    new = _select_rows(new, np.argsort(-new.radii, kind="stable"))
    parts = zip(*map(msgspec.structs.astuple, (old, new)), strict=True)
    merged = Candidates(*map(np.concatenate, parts))
    cosines = np.tril(merged.centroids.astype(np.float64) @ merged.centroids.T, -1)
    indices = np.flatnonzero(cosines.max(axis=1) < DUPLICATE_COSINE)
    return _select_rows(merged, indices[-MAX_CANDIDATE_COUNT:])


def _get_amplitude(settings: LearnerSettings) -> float:
    return math.sqrt(2 * BUDGET_SHARE * settings.training_rho)


def compute_naming_vectors(
    candidates: Candidates, settings: LearnerSettings, points: np.ndarray, classes: np.ndarray
) -> OuterProduct:
    """`classes` has an indicator row for each new label, and a zero row for each other."""
    tested = np.flatnonzero(candidates.pick_counts)
    excess = np.pad(
        points @ candidates.centroids[tested].T - candidates.radii[tested], ((0, 0), (1, 0))
    )
    cells = np.eye(len(tested) + 1)[excess.argmax(axis=1), 1:]
    return OuterProduct(_get_amplitude(settings) * cells, classes[:, 1:])


def apply_naming_sum(
    candidates: Candidates,
    components: Components,
    embedding: Embedding,
    settings: LearnerSettings,
    total: np.ndarray,
) -> tuple[Candidates, Components]:
    tested = np.flatnonzero(candidates.pick_counts)
    observed = total.reshape(len(tested), settings.class_count - 1, 1) / settings.noise_std
    signal = _get_amplitude(settings) / settings.noise_std
    counts = candidates.pick_counts[tested, None, None] * np.array([0.4, 1.0])
    variances = 1 + signal**2 * counts * (1 + 0.1 * counts)
    ratios = (observed**2 - (observed - signal * counts) ** 2 / variances - np.log(variances)) / 2
    ratios = np.where(observed > 0, ratios, np.minimum(ratios, -2))
    log_odds = candidates.log_odds.copy()
    log_odds[tested] += np.logaddexp.reduce(ratios, axis=2) - math.log(2)
    is_named = log_odds.max(axis=1) > 0
    named = component_tools.create_components(embedding, 1 + log_odds[is_named].argmax(axis=1))
    size = embedding.direction_count
    named.weights[:size] = (
        NAMED_WEIGHT_NORM * (size / 64) ** 0.33 * candidates.centroids[is_named].T
    )
    named.biases[:] = component_tools.compute_prior_biases(named.weights, embedding)[0]
    named.information[:] = NAMED_INFORMATION * component_tools.get_prior_information(size)
    is_weak = component_tools.compute_confidences(components, size) < 0.3
    is_replaced = is_weak & np.isin(components.classes, named.classes)
    kept = component_tools.select_components(components, ~is_replaced)
    candidates = replace(candidates, log_odds=log_odds, pick_counts=0 * candidates.pick_counts)
    candidates = _select_rows(candidates, ~is_named)
    return candidates, component_tools.join_components(kept, named)
