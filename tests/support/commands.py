"""Runs the `fedlabel` command as a user does, on sample files."""

import contextlib
import json
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from click.testing import CliRunner

from fedlabel.cli.main import root_command
from tests.support.cluster import CLASSES, FEATURE_COUNT

REPOSITORY = Path(__file__).parents[2]
FEDLABEL = (sys.executable, "-m", "fedlabel")


def run_command(*arguments, expected_status=0, program=FEDLABEL, **options):
    result = subprocess.run(
        [*program, *map(str, arguments)], capture_output=True, text=True, **options
    )
    assert result.returncode == expected_status, f"{arguments}: {result.stderr}{result.stdout}"
    assert "Traceback" not in result.stderr, result.stderr
    return result


def invoke_command(line):
    """Run a command in this process, which is faster. Its errors are raised."""
    result = CliRunner().invoke(root_command, line, catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def run_json_command(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)


@contextlib.contextmanager
def start_command(*arguments, log_file, program=FEDLABEL, **options):
    """Run a command in the background, and send it Ctrl-C at the end of the block."""
    with log_file.open("a") as log:
        process = subprocess.Popen(
            [*program, *map(str, arguments)],
            stdout=log,
            stderr=log,
            # A shell starts background jobs, and so their children, with SIGINT ignored.
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
            **options,
        )
    try:
        yield process
    finally:
        process.send_signal(signal.SIGINT)
        try:
            process.wait(60)
        finally:
            process.kill()


def create_labeled_table(row_count, seed):
    """Return frames in which class `i` shifts feature `i`. Each seed gives different frames."""
    generator = np.random.default_rng(seed)
    labels = generator.choice(len(CLASSES), row_count, p=[0.8, 0.1, 0.1])
    features = generator.normal(size=(row_count, FEATURE_COUNT))
    features[np.arange(row_count), labels] += 6 * (labels > 0)
    return pa.table(
        {"frame_id": [f"frame-{seed}-{index}" for index in range(row_count)]}
        | {f"f{index}": column for index, column in enumerate(features.T)}
        | {"label": np.array(CLASSES)[labels]}
    )


def write_frames(path, row_count, seed):
    path.parent.mkdir(parents=True, exist_ok=True)
    write = pyarrow.csv.write_csv if path.suffix == ".csv" else pyarrow.parquet.write_table
    write(create_labeled_table(row_count, seed).drop_columns("label"), path)
    return path


def kill_command(effect_index, *arguments):
    """Return whether the command reached its side effect `effect_index`, where it is killed."""
    program = [sys.executable, "-P", REPOSITORY / "src/fedlabel/tools/faults/killed_command.py"]
    result = subprocess.run(
        [*program, *map(str, (effect_index, *arguments))], capture_output=True, text=True
    )
    assert result.returncode in (0, -signal.SIGKILL), result.stderr
    return result.returncode != 0
