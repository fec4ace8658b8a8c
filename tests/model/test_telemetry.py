"""ONNX Runtime's telemetry stores a session file and a device id, which show that it is on."""

import os
import subprocess
import sys


def test_inference_starts_no_telemetry(tmp_path):
    environment = {"PATH": os.environ["PATH"], "HOME": str(tmp_path), "TMPDIR": str(tmp_path)}
    command = [sys.executable, "-c", "import fedlabel.learning.model.onnx_inference"]
    subprocess.run(command, env=environment, check=True)
    assert not list(tmp_path.iterdir())
