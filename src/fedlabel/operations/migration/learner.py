"""Converts the default learner's arrays. The old classifier becomes the prior of the new means."""

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.interface import LearnerSettings, LearnerState
from fedlabel.learning.learner import DefaultLearner
from fedlabel.learning.model.codebook import create_codebook
from fedlabel.learning.model.components import Components, create_components
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.sections import join_columns, read_section, write_sections
from fedlabel.learning.training.encoder_fitting import EncoderFit
from fedlabel.learning.training.optimizer import create_schedule

_GRADIENT_PHASE = 2
_RETAINED_VERSION_COUNT = 100
_MIN_CONFIRMED_STRENGTH = 0.2
_NARROW_DIRECTION_COUNT = 64
"""With fewer, class means are worse than the old gradient steps. See journal/migration.md."""


def convert_learner_state(
    old: LearnerState, settings: LearnerSettings, version: int
) -> LearnerState:
    old = {name.replace("Survey.", "EncoderFit."): array for name, array in old.items()}
    # Labels have paid for the opened steps of an interrupted epoch.
    if old.get("Schedule.is_epoch_running") or old.get("Schedule.phase") == _GRADIENT_PHASE:
        old |= {f"Components.{name}": old[f"Epoch.{name}"] for name in ("weights", "biases")}
    embedding, components = convert_classifier(old)
    missing_classes = np.setdiff1d(components.classes, components.classes[~components.is_confirmed])
    components = join_columns(components, create_components(embedding, missing_classes))
    first_round_index = int(old["EncoderFit.first_round_index"])
    fit = EncoderFit(
        embedding,
        create_codebook(embedding.direction_count),
        np.zeros((0, 2)),
        np.zeros_like(embedding.centers),
        unit_count=float(old["EncoderFit.unit_count"]) * (first_round_index > 0),
        first_round_index=first_round_index,
    )
    ages = np.ones(min(version, _RETAINED_VERSION_COUNT), np.float32)
    schedule = replace(create_schedule(), ages=ages, version=version)
    state = write_sections(embedding, components, fit, schedule)
    state |= DefaultLearner(settings).update_state(state)  # It installs `fit.draft`.
    # The old weights are sums of gradient steps, so further steps must start small.
    state["Statistics.gradients.precisions"] = components.precisions
    # Units have paid for a running or announced fit of release 0.2.0, so it continues.
    fit = read_section(state | old if "EncoderFit.rho_left" in old else state, EncoderFit)
    fit = replace(
        fit,
        codebook=create_codebook(fit.draft.direction_count),
        age_days=-float(settings.unit_lifetime_days),  # The next fit adds the codebook.
        is_pending=bool(old.get("Schedule.has_next_encoder")),
    )
    return state | write_sections(fit)


def convert_classifier(old: LearnerState) -> tuple[Embedding, Components]:
    """Return the classifier that the old release exported. The constants are those of 0.2.0."""
    arrays = {name.replace("Encoder.embedding.", "Embedding."): old[name] for name in old}
    embedding = read_section(arrays, Embedding)
    classes, weights, biases, information = (
        old[f"Components.{name}"].copy() for name in ("classes", "weights", "biases", "information")
    )
    size, norms = embedding.direction_count, np.linalg.norm(weights, axis=0)
    confidences = information / (information + 4 * size + 60)
    strengths = np.minimum(confidences, (norms / (19.8 * (size / 64) ** 0.33)) ** 2)
    if "Schedule.phase" not in old:  # Release 0.2.0 applied these terms when it published.
        is_additional = np.tril(classes[:, None] == classes, -1).any(axis=1)
        weights[-1] += 5 * (1 - confidences) * ~is_additional
        biases -= 3 * (1 - strengths) ** 3 * is_additional
    is_confirmed = strengths > _MIN_CONFIRMED_STRENGTH
    return embedding, replace(
        create_components(embedding, classes),
        weights=weights,
        biases=biases,
        is_confirmed=is_confirmed,
        logit_stds=np.maximum(norms / np.sqrt(size + 16), 1, dtype=np.float64),
        confidences=strengths,
        precisions=information * np.maximum(1, is_confirmed * _NARROW_DIRECTION_COUNT / size) ** 2,
        label_counts=np.sqrt(information),
    )
