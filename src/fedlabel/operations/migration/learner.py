"""Converts the learner state of release 0.1.0."""

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.interface import LearnerSettings, LearnerState
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.training.components import (
    Components,
    compute_norm_weights,
)
from fedlabel.learning.training.encoder_fitting import EncoderFit
from fedlabel.learning.training.schedule import Schedule
from fedlabel.learning.training.state import read_section, write_sections

_GRADIENT_PHASE = 2


def convert_learner_state(
    old: LearnerState, settings: LearnerSettings, version: int, assigned_estimate: float
) -> LearnerState:
    """Keep the embedding and the components, and so the classifier. Start all else anew.

    All members must get identical bytes, so this uses no linear algebra. The first round installs
    the embedding as it would a new one, and reduces it if it is too wide.
    """
    arrays = {name.replace("Encoder.embedding.", "Embedding."): old[name] for name in old}
    arrays["Components.epoch_counts"] = np.zeros_like(old["Components.idle_epochs"])
    if old["Schedule.phase"] == _GRADIENT_PHASE:  # Labels have paid for the epoch's opened steps.
        arrays |= {f"Components.{name}": old[f"Epoch.{name}"] for name in ("weights", "biases")}
    embedding, components = read_section(arrays, Embedding), read_section(arrays, Components)
    weights = components.weights.copy()
    weights[-1] -= compute_norm_weights(components, embedding.direction_count)
    first_round_index = int(old["Survey.first_round_index"])
    fit = EncoderFit(
        embedding,
        np.zeros((0, 2)),
        np.zeros_like(embedding.centers),
        unit_count=float(old["Survey.unit_count"]) * (first_round_index > 0),
        first_round_index=first_round_index,
    )
    schedule = Schedule(
        version=version,
        trained_estimate=float(assigned_estimate),
        has_next_encoder=True,
        encoder_round_index=0,
    )
    return write_sections(embedding, replace(components, weights=weights), fit, schedule)
