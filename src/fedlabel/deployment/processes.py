"""Starts and stops node processes on this machine."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec

from fedlabel.deployment import fork_server
from fedlabel.deployment.fork_server import DetachRequest, NodeRequest, StartRequest
from fedlabel.deployment.runner import START_ORDER
from fedlabel.errors import UnavailableError
from fedlabel.node.config import STORE_ROLES, NodeConfig
from fedlabel.node.pid_file import find_pid
from fedlabel.store.install import find_etcd

_TERMINATE_TIMEOUT_SECONDS = 5.0
_KILL_TIMEOUT_SECONDS = 60.0
_POLL_INTERVAL_SECONDS = 0.02


def get_log_file(config: NodeConfig) -> Path:
    return config.config_file.with_name("node.log")


class NodeLauncher:
    """Owns a fork server. Its nodes die with this process, even on SIGKILL, unless detached."""

    def __init__(self, *, use_log_files: bool) -> None:
        self._use_log_files = use_log_files
        self._process: subprocess.Popen[bytes] | None = None
        self._lock = threading.Lock()

    def _send_request(self, request: StartRequest | DetachRequest) -> None:
        if self._process is None:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", fork_server.__name__],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                start_new_session=True,
            )
        assert self._process.stdin is not None and self._process.stdout is not None
        self._process.stdin.write(msgspec.json.encode(request) + b"\n")
        self._process.stdin.flush()
        if not self._process.stdout.readline():
            raise UnavailableError(f"the fork server exited with status {self._process.wait()}")

    def start_nodes(self, configs: Iterable[NodeConfig]) -> list[str]:
        """Start those of `configs` that are not running, and return their names."""
        with self._lock:
            stopped = [config for config in configs if find_pid(config.config_file) is None]
            stopped.sort(key=lambda config: START_ORDER.index(config.role))
            if any(config.role in STORE_ROLES for config in stopped):
                find_etcd()  # Installs it once, where the user sees progress and errors.
            nodes = [
                NodeRequest(
                    config.role,
                    str(config.config_file),
                    str(get_log_file(config)) if self._use_log_files else None,
                )
                for config in stopped
            ]
            if nodes:
                self._send_request(StartRequest(nodes))
            return [config.name for config in stopped]

    def detach(self) -> None:
        """Let the nodes outlive this process."""
        with self._lock:
            if self._process is not None:
                self._send_request(DetachRequest())
                self._process = None

    def close(self) -> None:
        """Kill the nodes that this launcher started, and wait until they have exited."""
        with self._lock:
            if self._process is not None:
                self._process.communicate()
                self._process = None


def _find_pids(configs: list[NodeConfig]) -> list[int]:
    return [pid for config in configs if (pid := find_pid(config.config_file)) is not None]


def _wait_for_exit(configs: list[NodeConfig], timeout_seconds: float) -> list[int]:
    """Return the pids that are still running after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while (pids := _find_pids(configs)) and time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_SECONDS)
    return pids


def kill_nodes(configs: list[NodeConfig]) -> None:
    """Send SIGKILL to the nodes and their children, and wait until the nodes have exited."""
    for pid in _find_pids(configs):
        fork_server.signal_process_group(pid, signal.SIGKILL)
    if pids := _wait_for_exit(configs, _KILL_TIMEOUT_SECONDS):
        raise UnavailableError(f"processes {pids} did not exit after SIGKILL")


def stop_nodes(configs: list[NodeConfig]) -> None:
    """Terminate the nodes, stores last, and kill those that do not exit in time."""
    for is_store in (False, True):
        group = [config for config in configs if (config.role in STORE_ROLES) == is_store]
        for pid in _find_pids(group):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
            fork_server.signal_process_group(pid, signal.SIGCONT)
        _wait_for_exit(group, _TERMINATE_TIMEOUT_SECONDS)
        kill_nodes(group)
