"""Telling a pool that is too small for an encoder fit from an empty one."""

import pytest

from tests.support.protocol import create_alliance


@pytest.mark.parametrize("seed", [17, 29, 51])
async def test_noise_of_an_empty_pool_starts_no_batch(seed):
    """With these seeds, one coarse count of the calibration exceeds three standard deviations."""
    summary = await create_alliance(frame_count=0, seed=seed).run_next_round()
    assert (summary.model_version, summary.releases_picks) == (None, False)


@pytest.mark.parametrize("seed", range(3))
async def test_pool_of_99_frames_gets_picks_in_its_first_round(seed):
    summary = await create_alliance(frame_count=33, seed=seed).run_next_round()
    assert (summary.model_version, summary.releases_picks) == (1, True)
