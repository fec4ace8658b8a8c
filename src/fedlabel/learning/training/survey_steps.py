"""The steps of a survey that follow the range search. Each refines the encoder from one sum."""

from enum import StrEnum, auto

import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.model.codebook import measure_frames
from fedlabel.learning.model.embedding import compress_features, whiten_compressed
from fedlabel.learning.model.encoder import Encoder
from fedlabel.learning.training import clustering, whitening
from fedlabel.learning.training.scaling import compute_histogram_vectors


class SurveyStep(StrEnum):
    VARIANCE = auto()
    COVARIANCE = auto()
    FINAL_COVARIANCE = auto()
    NORM = auto()
    CENTROIDS = auto()
    FINAL_CENTROIDS = auto()
    CELL_WIDTHS = auto()
    NOVELTY_BULK = auto()
    NOVELTY_TAIL = auto()


STEP_SHARES = (
    (SurveyStep.VARIANCE, 0.05),
    (SurveyStep.COVARIANCE, 0.08),
    (SurveyStep.COVARIANCE, 0.14),
    (SurveyStep.FINAL_COVARIANCE, 0.26),
    (SurveyStep.NORM, 0.02),
    (SurveyStep.CENTROIDS, 0.06),
    (SurveyStep.CENTROIDS, 0.07),
    (SurveyStep.CENTROIDS, 0.08),
    (SurveyStep.FINAL_CENTROIDS, 0.09),
    (SurveyStep.CELL_WIDTHS, 0.04),
    (SurveyStep.NOVELTY_BULK, 0.02),
    (SurveyStep.NOVELTY_TAIL, 0.09),
)
"""The steps in order, with their shares of the budget that the range search leaves."""


def compute_step_vectors(step: SurveyStep, encoder: Encoder, raw: np.ndarray) -> list[OuterProduct]:
    """Return a vector of norm at most 1 for each row of `raw`."""
    embedding, codebook = encoder.embedding, encoder.codebook
    whitened = whiten_compressed(embedding, compress_features(embedding, raw))
    match step:
        case SurveyStep.VARIANCE:
            return [OuterProduct(np.ones((len(raw), 1)), whitening.compute_diagonal_rows(whitened))]
        case SurveyStep.COVARIANCE | SurveyStep.FINAL_COVARIANCE:
            rows = whitening.append_weight_column(whitened)
            return [OuterProduct(rows, rows)]
        case SurveyStep.NORM:
            return [OuterProduct(np.ones((len(raw), 1)), whitening.compute_norm_rows(whitened))]
        case SurveyStep.CENTROIDS | SurveyStep.FINAL_CENTROIDS:
            return [clustering.compute_centroid_vectors(codebook, whitened)]
        case SurveyStep.CELL_WIDTHS:
            return [clustering.compute_width_vectors(codebook, whitened)]
        case SurveyStep.NOVELTY_BULK:
            edges = clustering.BULK_EDGES
        case SurveyStep.NOVELTY_TAIL:
            edges = clustering.get_tail_edges(codebook)
    return compute_histogram_vectors(edges, measure_frames(codebook, whitened))


def apply_step_sum(step: SurveyStep, encoder: Encoder, total: np.ndarray) -> Encoder:
    """`total` is in noise standard deviations."""
    embedding, codebook = encoder.embedding, encoder.codebook
    match step:
        case SurveyStep.VARIANCE:
            embedding = whitening.standardize_embedding(embedding, total)
        case SurveyStep.COVARIANCE:
            embedding = whitening.whiten_embedding(embedding, total)
        case SurveyStep.FINAL_COVARIANCE:
            embedding = whitening.restore_variance(whitening.whiten_embedding(embedding, total))
        case SurveyStep.NORM:
            embedding = whitening.rescale_embedding(embedding, total)
            codebook = clustering.initialize_centroids(codebook)
        case SurveyStep.CENTROIDS:
            codebook = clustering.update_centroids(codebook, total)
        case SurveyStep.FINAL_CENTROIDS:
            codebook = clustering.update_centroids(codebook, clustering.shrink_centroid_sums(total))
        case SurveyStep.CELL_WIDTHS:
            codebook = clustering.update_cell_offsets(codebook, total)
        case SurveyStep.NOVELTY_BULK:
            codebook = clustering.update_knots(codebook, total)
        case SurveyStep.NOVELTY_TAIL:
            codebook = clustering.update_knot_novelties(codebook, total)
    return Encoder(embedding, codebook)
