"""Converts the learner state of releases 0.1.0 and 0.2.0.

All members must get identical bytes, so this uses only elementwise arithmetic. It keeps the
embedding and the published classifier. The first round installs them as it would a new embedding.
"""

import functools

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.interface import LearnerSettings, LearnerState
from fedlabel.learning.model.codebook import create_codebook
from fedlabel.learning.model.components import Components, create_components
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.sections import join_columns, read_section, write_sections
from fedlabel.learning.training.encoder_fitting import EncoderFit
from fedlabel.learning.training.optimizer import create_schedule

_GRADIENT_PHASE = 2
_RETAINED_VERSION_COUNT = 100
_MIN_CONFIRMED_STRENGTH = 0.2


def convert_learner_state(
    old: LearnerState, settings: LearnerSettings, version: int, assigned_estimate: float
) -> LearnerState:
    arrays = {
        name.replace("Encoder.embedding.", "Embedding.").replace("Survey.", "EncoderFit."): array
        for name, array in old.items()
    }
    if old.get("Schedule.phase") == _GRADIENT_PHASE:  # Labels have paid for the opened steps.
        arrays |= {f"Components.{name}": old[f"Epoch.{name}"] for name in ("weights", "biases")}
    embedding = read_section(arrays, Embedding)
    first_round_index = int(arrays["EncoderFit.first_round_index"])
    fit = EncoderFit(
        embedding,
        create_codebook(embedding.direction_count),
        np.zeros((0, 2)),
        np.zeros_like(embedding.centers),
        unit_count=float(arrays["EncoderFit.unit_count"]) * (first_round_index > 0),
        first_round_index=first_round_index,
        age_days=-settings.unit_lifetime_days,  # The next fit adds the codebook.
    )
    schedule = replace(
        create_schedule(),
        ages=np.ones(min(version, _RETAINED_VERSION_COUNT), np.float32),
        version=version,
        label_count=float(assigned_estimate),
    )
    return write_sections(embedding, _convert_components(arrays, embedding), fit, schedule)


def _convert_components(old: LearnerState, embedding: Embedding) -> Components:
    classes, weights, biases, information = (
        old[f"Components.{name}"].copy() for name in ("classes", "weights", "biases", "information")
    )
    size = embedding.direction_count
    confidences = information / (information + 4 * size + 60)
    squared_norms = functools.reduce(np.add, weights * weights)
    strengths = np.minimum(confidences, squared_norms / round(392 * (size / 64) ** 0.66))
    if "Schedule.phase" not in old:  # Release 0.2.0 applied these terms when it published.
        is_additional = np.tril(classes[:, None] == classes, -1).any(axis=1)
        weights[-1] += 5 * (1 - confidences) * ~is_additional
        biases -= 3 * (1 - strengths) * np.square(1 - strengths) * is_additional
    components = replace(
        create_components(embedding, classes),
        weights=weights,
        biases=biases,
        is_confirmed=strengths > _MIN_CONFIRMED_STRENGTH,
        logit_stds=np.maximum(np.sqrt(squared_norms / (size + 16.0)), 1, dtype=np.float64),
        confidences=strengths,
        precisions=information,
        label_counts=np.sqrt(information),
    )
    missing_classes = np.setdiff1d(classes, classes[~components.is_confirmed])
    return join_columns(components, create_components(embedding, missing_classes))
