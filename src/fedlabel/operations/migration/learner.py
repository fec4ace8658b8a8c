"""Converts the learner state of release 0.1.0."""

from fedlabel.learning.interface import LearnerSettings, LearnerState
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.training.learner import DefaultLearner
from fedlabel.learning.training.preconditioner import create_preconditioner
from fedlabel.learning.training.state import read_section, write_sections


def convert_learner_state(
    old: LearnerState, settings: LearnerSettings, version: int, assigned_estimate: float
) -> LearnerState:
    """Keep the embedding and the components, and so the classifier. Start all else anew."""
    arrays = {name.replace("Encoder.embedding.", "Embedding."): old[name] for name in old}
    kept = {name: arrays[name] for name in arrays if name.startswith(("Embedding.", "Components."))}
    preconditioner = create_preconditioner(read_section(kept, Embedding))
    return DefaultLearner(settings).update_state({}) | kept | write_sections(preconditioner)
