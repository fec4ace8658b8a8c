"""Runs the script that prints the worked round of docs/architecture.md, on a smaller scenario."""

import re
import sys

import pytest

from tests.support.commands import REPOSITORY, invoke_command, run_command


def parse_table(text):
    """Return the values by quantity, without the name of the site."""
    rows = re.findall(r"^\| (.+?) \| (.+) \|$", text, re.MULTILINE)
    return {re.sub(r"site_\d+", "SITE", name): value for name, value in rows}


def test_script_prints_the_rows_of_the_manual_and_a_consistent_sum(tmp_path):
    invoke_command(
        f"scenario generate {tmp_path / 'scenario'} --profile rationed --rounds 48 --sites 3 "
        "--experts 60 --units 10000 --test-units 100 --feature-count 8 --clip-length 1"
    )
    program = [sys.executable, REPOSITORY / "examples/worked_round.py"]
    table = parse_table(run_command(tmp_path / "scenario", program=program).stdout)
    page = (REPOSITORY / "docs/architecture.md").read_text()
    assert list(table) == list(parse_table(page.split("## A worked round")[1].split("\n## ")[0]))
    assert table["Opened barrier"] == "0"
    true_value, noise, opened = map(float, re.findall(r"-?\d+\.\d+", table["Its largest element"]))
    assert true_value + noise == pytest.approx(opened, abs=0.016)
