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
import psutil

from fedlabel.errors import UnavailableError
from fedlabel.operations.deployment import fork_server
from fedlabel.operations.deployment.fork_server import NodeRequest
from fedlabel.operations.deployment.runner import START_ORDER
from fedlabel.storage.node.config import STORE_ROLES, NodeConfig
from fedlabel.storage.node.pid_file import find_pid
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.store_server.install import find_etcd

_TERMINATE_TIMEOUT_SECONDS = 5.0
_KILL_TIMEOUT_SECONDS = 60.0
_POLL_INTERVAL_SECONDS = 0.02


def get_log_file(config: NodeConfig) -> Path:
    return config.config_file.with_name("node.log")


class HelperProcess(subprocess.Popen[bytes]):
    """Runs a module that reads one JSON request per line, and acknowledges each with a line."""

    def __init__(self, module_name: str) -> None:
        self._module_name = module_name
        command, pipe = [sys.executable, "-P", "-m", module_name], subprocess.PIPE
        # Arrow sizes its thread pool by OMP_NUM_THREADS, and otherwise ignores a CPU quota.
        environment = {"OMP_NUM_THREADS": str(count_usable_cpus()), **os.environ}
        environment |= {"OPENBLAS_NUM_THREADS": "1"}
        super().__init__(command, stdin=pipe, stdout=pipe, env=environment, start_new_session=True)

    def send_request(self, request: object) -> None:
        assert self.stdin is not None and self.stdout is not None
        self.stdin.write(msgspec.json.encode(request) + b"\n")
        self.stdin.flush()
        if not self.stdout.readline():
            raise UnavailableError(f"{self._module_name} exited with status {self.wait()}")


class NodeLauncher:
    """Owns a fork server. Its nodes die with this process, even on SIGKILL, unless detached."""

    def __init__(self, *, use_log_files: bool) -> None:
        self._use_log_files = use_log_files
        self._process: HelperProcess | None = None
        self._lock = threading.Lock()

    def _send_request(self, request: fork_server.Request) -> None:
        self._process = self._process or HelperProcess(fork_server.__name__)
        self._process.send_request(request)

    def start_nodes(self, configs: Iterable[NodeConfig]) -> list[str]:
        """Start those of `configs` that are not running, and return their names."""
        with self._lock:
            stopped = [config for config in configs if find_pid(config.config_file) is None]
            stopped.sort(key=lambda config: START_ORDER.index(config.role))
            if any(config.role in STORE_ROLES for config in stopped):
                find_etcd()  # Only this process can show the progress and errors of an install.
            nodes = [
                NodeRequest(
                    config.role,
                    str(config.config_file),
                    str(get_log_file(config)) if self._use_log_files else None,
                )
                for config in stopped
            ]
            if nodes:
                self._send_request(nodes)
            return [config.name for config in stopped]

    def detach(self) -> None:
        """Let the nodes outlive this process."""
        with self._lock:
            if self._process is not None:
                self._send_request("detach")
                self._process = None

    def close(self) -> None:
        """Kill the nodes that this launcher started, and wait until they have exited."""
        with self._lock:
            if self._process is not None:
                self._process.communicate()
                self._process = None


def _find_processes(configs: list[NodeConfig]) -> list[psutil.Process]:
    """Return the running nodes and their etcd children."""
    processes = []
    for config in configs:
        if (pid := find_pid(config.config_file)) is not None:
            with contextlib.suppress(psutil.NoSuchProcess):
                processes.append(psutil.Process(pid))
                if config.role in STORE_ROLES:
                    processes += processes[-1].children()
    return processes


def _has_exited(process: psutil.Process) -> bool:
    """A dying node loses its pid file lock before its ports, which close with its last thread."""
    try:
        is_zombie = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
    except psutil.NoSuchProcess:
        return True
    return is_zombie or not process.is_running()


def _signal_and_wait(
    processes: list[psutil.Process], signal_number: int, timeout_seconds: float
) -> list[psutil.Process]:
    """Return the processes that are still running after `timeout_seconds`."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)
            process.resume()
    deadline = time.monotonic() + timeout_seconds
    while True:
        processes = [process for process in processes if not _has_exited(process)]
        if not processes or time.monotonic() > deadline:
            return processes
        time.sleep(_POLL_INTERVAL_SECONDS)


def _kill_processes(processes: list[psutil.Process]) -> None:
    if remaining := _signal_and_wait(processes, signal.SIGKILL, _KILL_TIMEOUT_SECONDS):
        pids = [process.pid for process in remaining]
        raise UnavailableError(f"processes {pids} did not exit after SIGKILL")


def kill_nodes(configs: list[NodeConfig]) -> None:
    """Send SIGKILL to the nodes and their children, and wait until they have exited."""
    _kill_processes(_find_processes(configs))


def stop_nodes(configs: list[NodeConfig]) -> None:
    """Terminate the nodes, stores last, and kill those that do not exit in time."""
    for is_store in (False, True):
        group = [config for config in configs if (config.role in STORE_ROLES) == is_store]
        processes = _find_processes(group)
        _kill_processes(_signal_and_wait(processes, signal.SIGTERM, _TERMINATE_TIMEOUT_SECONDS))
