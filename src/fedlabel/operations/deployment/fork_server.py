"""A single-threaded parent that imports each role once and forks the nodes, which share its pages.

It reads one JSON request per line from standard input and acknowledges each on standard output.
End of input means that its owner has exited, and then it kills the nodes unless it was detached.
Detached nodes are killed when their directory is deleted. See journal/local-cluster.md.
"""

import contextlib
import gc
import os
import select
import signal
import sys
import time
import traceback
from pathlib import Path
from typing import Literal, NoReturn

import msgspec

from fedlabel.operations.deployment.runner import load_entry_point, run_node
from fedlabel.storage.node.config import Role, read_node_config
from fedlabel.storage.node.pid_file import lock_pid_file

_REAP_INTERVAL_SECONDS = 0.05

Children = dict[int, Path]
"""The configuration file of each running node, by pid."""


class NodeRequest(msgspec.Struct, frozen=True):
    role: Role
    config_file: str
    log_file: str | None
    """`None` inherits standard error."""


Request = list[NodeRequest] | Literal["detach"]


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


def _fork_nodes(nodes: list[NodeRequest], children: Children) -> None:
    """Add the nodes to `children`, and return when each has locked its pid file or exited."""
    read_descriptor, write_descriptor = os.pipe()
    for node in nodes:
        load_entry_point(node.role)
        # The collector writes to every object that it visits, which would unshare the pages.
        gc.freeze()
        pid = os.fork()
        if pid == 0:
            os.close(read_descriptor)
            _run_child(node, write_descriptor)
        children[pid] = Path(node.config_file)
    os.close(write_descriptor)
    os.read(read_descriptor, 1)
    os.close(read_descriptor)


def _reap_children(children: Children, wait_options: int) -> None:
    while children and (pid := os.waitpid(-1, wait_options)[0]):
        children.pop(pid, None)
        signal_process_group(pid, signal.SIGKILL)


def _serve_requests(children: Children) -> bool:
    """Return whether the owner detached before it exited."""
    while True:
        _reap_children(children, os.WNOHANG)
        if not select.select([sys.stdin], [], [], _REAP_INTERVAL_SECONDS)[0]:
            continue
        line = sys.stdin.readline()
        if not line:
            return False
        request = msgspec.json.decode(line, type=Request)
        if request == "detach":
            # A caller that captures the owner's standard error waits until every copy is closed.
            os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stderr.fileno())
            os.write(sys.stdout.fileno(), b"\n")
            return True
        _fork_nodes(request, children)
        os.write(sys.stdout.fileno(), b"\n")


def _monitor_detached_nodes(children: Children) -> None:
    """Return when the nodes have exited, or when no command can find them any more."""
    while any(config_file.exists() for config_file in children.values()):
        time.sleep(_REAP_INTERVAL_SECONDS)
        _reap_children(children, os.WNOHANG)


def main() -> None:
    children: Children = {}
    try:
        with contextlib.suppress(BrokenPipeError):  # The owner exited during a request.
            if _serve_requests(children):
                _monitor_detached_nodes(children)
    finally:
        for pid in children:
            os.kill(pid, signal.SIGKILL)
        _reap_children(children, 0)


if __name__ == "__main__":
    main()
