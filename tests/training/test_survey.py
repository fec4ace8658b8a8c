import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.learning.model.codebook import compute_novelty
from fedlabel.learning.model.embedding import compress_features, whiten_compressed
from fedlabel.learning.model.encoder import Encoder
from fedlabel.learning.training.state import read_section
from tests.support.central_run import CentralRun


def run_survey(features: np.ndarray) -> tuple[Encoder, np.ndarray]:
    """Return the learned encoder and the whitened pool."""
    run = CentralRun(features.astype(np.float32), np.arange(len(features)) % 2)
    run.run_round(len(features), 0)
    encoder = read_section(run.state, Encoder)
    embedding = encoder.embedding
    return encoder, whiten_compressed(embedding, compress_features(embedding, features))


@settings(derandomize=True, max_examples=20, deadline=None)
@given(st.floats(-9, 9), st.floats(-1e4, 1e4))
def test_features_of_any_magnitude_and_offset_are_standardized(log_scale, offset):
    features = np.random.default_rng(0).normal(size=(10_000, 4))
    features[:30] *= 1e6
    features[:, 0] = (features[:, 0] + offset) * 10**log_scale
    whitened = run_survey(features)[1][30:]
    np.testing.assert_allclose(whitened.mean(axis=0), 0, atol=0.1)
    np.testing.assert_allclose(whitened.std(axis=0), 0.57, atol=0.15)


def test_correlated_features_are_decorrelated():
    rng = np.random.default_rng(0)
    features = rng.normal(size=(30_000, 8)) + 3 * rng.normal(size=(30_000, 1))
    correlations = np.corrcoef(run_survey(features)[1].T) - np.eye(8)
    assert np.abs(correlations).max() < 0.3


def test_constant_features_do_not_dominate():
    features = np.random.default_rng(0).normal(size=(10_000, 6))
    features[:, :3] = [0, 7, -1e12]
    energies = np.mean(run_survey(features)[1] ** 2, axis=0)
    assert energies[:3].max() < 0.2 * energies[3:].min()


def test_novelty_estimates_the_tail_fraction():
    encoder, whitened = run_survey(np.random.default_rng(0).standard_t(6, size=(100_000, 16)))
    novelty = compute_novelty(encoder.codebook, whitened)
    for fraction in (0.01, 0.003):
        assert 0.5 < np.mean(novelty > -np.log(fraction)) / fraction < 2
