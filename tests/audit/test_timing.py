"""The evaluation of the timing audit, on constructed transcripts."""

import numpy as np
import pytest

from fedlabel.errors import InvalidInputError
from fedlabel.tools.audit import timing
from fedlabel.tools.benchmark.schedule import MIDNIGHT


@pytest.mark.parametrize(
    ("kind", "seconds", "expected"),
    [
        ("labels", (6.0, 6.45), 1),
        ("labels", (6.0, 6.02), 0),
        ("tail", (2.2, 1.1), -1),
        ("sample", (8.0, 8.39), 0),
    ],
)
def test_an_overrun_is_late_and_jitter_is_not(kind, seconds, expected):
    events = [{"kind": "entry", "index": 0, "time": MIDNIGHT, "action": {"query": {"type": kind}}}]
    events += [
        {"kind": "reply", "site": site, "next_index": 1, "time": MIDNIGHT, "reply_seconds": value}
        for site, value in zip(("site_0", "site_1"), seconds, strict=True)
    ]
    assert timing._count_late_replies(events, 1).sum() == expected


def test_trials_of_several_machines_are_evaluated_together(tmp_path):
    secrets = np.arange(8) % 2 == 0
    features = np.zeros((8, 6, 18))
    features[:, 3, 0] = np.where(secrets, 1, -1)
    np.savez(tmp_path / "timing-0.npz", features=features, secrets=secrets)
    with pytest.raises(InvalidInputError, match="has 8 trials"):
        timing.evaluate_trials(tmp_path)
    (tmp_path / "other").mkdir()
    np.savez(tmp_path / "other" / "timing-0.npz", features=features, secrets=secrets)
    result = timing.evaluate_trials(tmp_path)
    assert (result["labels"].estimate, result["trial_count"]) == (1, 16)
    assert (result["busy_site_late_count"], result["idle_site_late_count"]) == (16, 0)
