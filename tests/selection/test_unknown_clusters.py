"""Picks from a cluster of outliers that no confirmed component explains."""

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.model.components import Components
from fedlabel.learning.model.embedding import Embedding, embed_features
from fedlabel.learning.sections import read_section, write_sections
from fedlabel.learning.selection.public_model import PoolSummary
from tests.selection.test_picks import SMALL_LIMITS
from tests.support.defect_data import draw_defects
from tests.support.learner_run import LearnerRun


def test_unknown_cluster_gets_picks_while_a_candidate_points_at_it():
    features, labels = draw_defects(9000, 8, class_count=2, defect_rate=0.05, severity=10)
    run = LearnerRun(features, labels)
    run.run_round(SMALL_LIMITS)
    embedding, components, pool = (
        read_section(run.state, section) for section in (Embedding, Components, PoolSummary)
    )
    direction = embed_features(embedding, features[labels > 0]).mean(axis=0)[:8]
    direction /= np.linalg.norm(direction)
    weights = np.pad(5 * direction, (0, embedding.output_count - 8))[:, None]
    run.state |= write_sections(
        replace(components, weights=weights, confidences=np.array([0.8])),
        replace(pool, cluster_direction=direction, cluster_rate=0.5),
    )
    assert labels[run.run_round(SMALL_LIMITS, is_training_round=False)].sum() > 5
