import json

from click.testing import CliRunner

from benchmarks.traffic import main
from fedlabel.core import sum_proofs


def measure_first_round(site_count):
    arguments = f"--sites {site_count} --feature-count 8 --frames 12000 --rounds 1"
    result = json.loads(CliRunner().invoke(main, arguments, catch_exceptions=False).stdout)
    assert result["has_version"]
    assert result["requests"]["Prepare"] == result["requests"]["Commit"] == site_count
    return result["request_mb"] / result["reply_mb"]


def test_requests_grow_like_the_replies_with_verifiers(monkeypatch):
    monkeypatch.setattr(sum_proofs, "MIN_SAVED_BYTES", 1)
    assert measure_first_round(16) < 1.5 * measure_first_round(4)
