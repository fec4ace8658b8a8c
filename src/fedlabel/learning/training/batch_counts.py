"""The first sum over a closed batch. It counts the new labels in all and by band."""

import math

import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.interface import LabelBatch, LearnerSettings, RoundContext
from fedlabel.learning.training import bands
from fedlabel.learning.training.knowledge import Knowledge

TOTAL_SHARE = 0.003
"""Of the training budget. The total only has to reveal imports, so its noise is 20 labels."""
_MIN_REMAINING_SHARE = 0.8
MAX_SHARE = (TOTAL_SHARE + 2 * max(bands.COUNT_SHARES)) / _MIN_REMAINING_SHARE
"""Of a label's remaining budget."""
_SIGNIFICANCE = 3.0


def _get_total_amplitude(settings: LearnerSettings) -> float:
    return math.sqrt(2 * TOTAL_SHARE * settings.training_rho)


def compute_count_vectors(
    knowledge: Knowledge, settings: LearnerSettings, batch: LabelBatch, counted_version: int
) -> list[OuterProduct]:
    frames = knowledge.analyze_frames(batch.features)
    # A corrected label returns with what its unit has left.
    is_new = (batch.versions > counted_version) & (
        batch.remaining_rho > _MIN_REMAINING_SHARE * settings.training_rho
    )
    classes = np.eye(settings.class_count)[batch.labels] * (is_new & frames.is_unexplained)[:, None]
    typicalities = bands.compute_typicalities(knowledge.bands, frames.points)
    return [
        OuterProduct(1.0 * is_new[:, None], _get_total_amplitude(settings) * is_new[:, None]),
        bands.compute_count_vectors(
            settings.training_rho, frames.band_indices, typicalities, classes
        ),
    ]


def apply_count_sum(
    knowledge: Knowledge, settings: LearnerSettings, context: RoundContext, total: np.ndarray
) -> tuple[Knowledge, float]:
    """Also return the estimated number of new labels."""
    min_count = (total[0] - _SIGNIFICANCE * settings.noise_std) / _get_total_amplitude(settings)
    label_count = float(max(context.new_label_estimate, min_count, 1))
    new_bands = bands.apply_count_sum(
        knowledge.bands, settings.training_rho, label_count, total[1:]
    )
    return knowledge._replace(bands=new_bands), label_count
