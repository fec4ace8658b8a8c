import numpy as np

from fedlabel.learning.training import naming
from fedlabel.learning.training.components import create_components
from fedlabel.learning.training.encoder_fitting import create_encoder_fit


def test_gradient_along_a_tested_centroid_names_only_that_cluster():
    embedding, identity = create_encoder_fit(64).draft, np.eye(64, dtype=np.float32)
    log_odds = np.full((2, 20), naming.PRIOR_LOG_ODDS)
    candidates = naming.Candidates(identity[:, :20], np.full(20, 0.7), log_odds, np.full(20, 7.0))
    gradients = np.random.default_rng(0).normal(0, 1.13, (64, 2))
    gradients[5, 1] = 7
    candidates = naming.update_log_odds(candidates, identity, gradients, 1.0)
    components = create_components(embedding, np.array([1, 2]))
    candidates, components = naming.promote_candidates(candidates, components, embedding)
    assert len(candidates.radii) == 19
    assert np.median(candidates.log_odds) < naming.PRIOR_LOG_ODDS - 1
    assert np.argwhere(components.weights[:64]).tolist() == [[5, 1]]
