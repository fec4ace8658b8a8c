"""Routes all traffic of a local cluster through proxies, and changes their rules."""

import contextlib
import subprocess
import sys
import threading
from collections.abc import Iterable, Iterator

import msgspec
from msgspec.structs import replace

from fedlabel.errors import UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.storage.node.files import write_file
from fedlabel.tools.faults import proxy
from fedlabel.tools.faults.proxy import Rule, Setting

PORT_FILE_NAME = "proxies.json"
_LISTENER_FIELDS = ("listen_address", "peer_listen_address", "control_listen_address")


def move_listeners(cluster: LocalCluster) -> None:
    """Make the nodes of a new cluster listen on other ports, so that proxies can take theirs."""
    free_ports = allocate_ports()
    target_ports: dict[str, dict[int, int]] = {name: {} for name in cluster.configs}
    for name, config in list(cluster.configs.items()):
        for field in _LISTENER_FIELDS:
            if address := getattr(config, field):
                port = target_ports[name][address.port] = next(free_ports)
                config = replace(config, **{field: replace(address, port=port)})
        cluster.update_config(config)
    write_file(cluster.directory / PORT_FILE_NAME, msgspec.json.encode(target_ports))


class Network:
    """One proxy process for each organization. All methods are thread-safe."""

    def __init__(self, cluster: LocalCluster) -> None:
        data = (cluster.directory / PORT_FILE_NAME).read_bytes()
        self._target_ports = msgspec.json.decode(data, type=dict[str, dict[int, int]])
        self._cluster = cluster
        self._processes: list[subprocess.Popen[bytes]] = []
        self._rules: list[Rule] = []
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def run_proxies(self) -> Iterator[None]:
        mappings: dict[str | None, dict[int, int]] = {}
        for name, config in self._cluster.configs.items():
            mappings.setdefault(config.site, {}).update(self._target_ports[name])
        command, pipe = [sys.executable, "-P", "-m", proxy.__name__], subprocess.PIPE
        try:
            self._processes.extend(
                subprocess.Popen(command, stdin=pipe, stdout=pipe, start_new_session=True)
                for _ in mappings
            )
            for process, mapping in zip(self._processes, mappings.values(), strict=True):
                _send_line(process, mapping)
            yield
        finally:
            for process in self._processes:
                process.kill()
                process.communicate()

    def list_ports(self, node_names: Iterable[str]) -> frozenset[int]:
        """Return the ports at which other processes reach `node_names`."""
        return frozenset(port for name in node_names for port in self._target_ports[name])

    @contextlib.contextmanager
    def apply_rules(self, *rules: Rule, discards_held_data: bool = False) -> Iterator[None]:
        with self._lock:
            self._rules += rules
            self._send_setting(False)
        try:
            yield
        finally:
            with self._lock:
                for rule in rules:
                    self._rules.remove(rule)
                self._send_setting(discards_held_data)

    def _send_setting(self, discards_held_data: bool) -> None:
        for process in self._processes:
            _send_line(process, Setting(tuple(self._rules), discards_held_data))


def _send_line(process: subprocess.Popen[bytes], message: object) -> None:
    assert process.stdin is not None and process.stdout is not None
    process.stdin.write(msgspec.json.encode(message) + b"\n")
    process.stdin.flush()
    if not process.stdout.readline():
        raise UnavailableError(f"a proxy process exited with status {process.wait()}")
