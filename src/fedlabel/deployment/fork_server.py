"""A single-threaded parent that imports each role once and forks the nodes, which share its pages.

It reads one JSON request per line from standard input and acknowledges each on standard output.
End of input means that its owner has exited, and then it kills the nodes unless it was detached.
It exits after its last node. See journal/local-cluster.md.
"""

import contextlib
import gc
import os
import select
import signal
import sys
import traceback
from pathlib import Path
from typing import NoReturn

import msgspec

from fedlabel.deployment.runner import load_entry_point, run_node
from fedlabel.node.config import Role, read_node_config
from fedlabel.node.pid_file import lock_pid_file

_REAP_INTERVAL_SECONDS = 0.05


class NodeRequest(msgspec.Struct, frozen=True):
    role: Role
    config_file: str
    log_file: str | None
    """`None` inherits standard error."""


class StartRequest(msgspec.Struct, frozen=True, tag=True):
    nodes: list[NodeRequest]


class DetachRequest(msgspec.Struct, frozen=True, tag=True):
    pass


def signal_process_group(pid: int, signal_number: int) -> None:
    """Signal the node `pid` and its children, if any is left."""
    with contextlib.suppress(ProcessLookupError):
        os.killpg(pid, signal_number)


def _run_child(node: NodeRequest, started_descriptor: int) -> NoReturn:
    exit_status = 1
    try:
        os.setsid()
        os.dup2(os.open(os.devnull, os.O_RDONLY), sys.stdin.fileno())
        if node.log_file is not None:
            flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
            os.dup2(os.open(node.log_file, flags, 0o600), sys.stderr.fileno())
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
        lock_pid_file(Path(node.config_file))
        os.close(started_descriptor)
        exit_status = run_node(read_node_config(Path(node.config_file)))
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(exit_status)


def _fork_nodes(nodes: list[NodeRequest], pids: set[int]) -> None:
    """Add the new pids to `pids`, and return when each child has locked its pid file or exited."""
    read_descriptor, write_descriptor = os.pipe()
    for node in nodes:
        load_entry_point(node.role)
        # The collector writes to every object that it visits, which would unshare the pages.
        gc.freeze()
        pid = os.fork()
        if pid == 0:
            os.close(read_descriptor)
            _run_child(node, write_descriptor)
        pids.add(pid)
    os.close(write_descriptor)
    os.read(read_descriptor, 1)
    os.close(read_descriptor)


def _reap_children(pids: set[int], wait_options: int) -> None:
    while pids and (pid := os.waitpid(-1, wait_options)[0]):
        pids.discard(pid)
        signal_process_group(pid, signal.SIGKILL)


def _serve_requests(pids: set[int]) -> bool:
    """Return whether the owner detached before it exited."""
    while True:
        _reap_children(pids, os.WNOHANG)
        if not select.select([sys.stdin], [], [], _REAP_INTERVAL_SECONDS)[0]:
            continue
        line = sys.stdin.readline()
        if not line:
            return False
        request = msgspec.json.decode(line, type=StartRequest | DetachRequest)
        if isinstance(request, DetachRequest):
            # A caller that captures the owner's standard error waits until every copy is closed.
            os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stderr.fileno())
            os.write(sys.stdout.fileno(), b"\n")
            return True
        _fork_nodes(request.nodes, pids)
        os.write(sys.stdout.fileno(), b"\n")


def main() -> None:
    pids: set[int] = set()
    is_detached = False
    try:
        with contextlib.suppress(BrokenPipeError):  # The owner exited during a request.
            is_detached = _serve_requests(pids)
    finally:
        if not is_detached:
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
        _reap_children(pids, 0)


if __name__ == "__main__":
    main()
