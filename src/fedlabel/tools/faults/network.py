"""Routes all traffic of a local cluster through proxies, and changes their rules."""

import contextlib
import threading
from collections.abc import Collection, Iterable, Iterator

import msgspec
from msgspec.structs import replace

from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.operations.deployment.processes import HelperProcess
from fedlabel.storage.node.files import write_file
from fedlabel.tools.faults import proxy
from fedlabel.tools.faults.proxy import Rule, Setting

PORT_FILE_NAME = "proxies.json"
_LISTENER_FIELDS = ("listen_address", "peer_listen_address", "control_listen_address")


def _read_target_ports(cluster: LocalCluster) -> dict[str, dict[int, int]]:
    path = cluster.directory / PORT_FILE_NAME
    data = path.read_bytes() if path.exists() else b"{}"
    return msgspec.json.decode(data, type=dict[str, dict[int, int]])


def move_listeners(cluster: LocalCluster) -> None:
    """Make new nodes listen on other ports, so that proxies can take theirs."""
    free_ports, target_ports = allocate_ports(), _read_target_ports(cluster)
    for name in cluster.configs.keys() - target_ports.keys():
        config, target_ports[name] = cluster.configs[name], {}
        for field in _LISTENER_FIELDS:
            if address := getattr(config, field):
                port = target_ports[name][address.port] = next(free_ports)
                config = replace(config, **{field: replace(address, port=port)})
        cluster.update_config(config)
    write_file(cluster.directory / PORT_FILE_NAME, msgspec.json.encode(target_ports))


class Network:
    """One proxy process for each organization. All methods are thread-safe."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._target_ports = _read_target_ports(cluster)
        self._cluster = cluster
        self._processes: dict[str | None, HelperProcess] = {}
        self._closed_nodes: set[str] = set()
        self._rules: list[Rule] = []
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def run_proxies(self) -> Iterator[None]:
        try:
            self.update_listeners()
            yield
        finally:
            for site in list(self._processes):
                self._stop_proxy(site)

    def update_listeners(self) -> None:
        """Follow the cluster's current nodes, after `move_listeners`."""
        with self._lock:
            self._target_ports = _read_target_ports(self._cluster)
            self._send_setting(False)

    @contextlib.contextmanager
    def close_listeners(self, node_names: Collection[str]) -> Iterator[None]:
        """Refuse connections, as stopped nodes do. A proxy otherwise accepts and then closes."""
        self._closed_nodes.update(node_names)
        self.update_listeners()
        yield
        self._closed_nodes.difference_update(node_names)
        self.update_listeners()

    def list_ports(self, node_names: Iterable[str]) -> frozenset[int]:
        """Return the ports at which other processes reach `node_names`."""
        return frozenset(port for name in node_names for port in self._target_ports.get(name, ()))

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
        mappings: dict[str | None, dict[int, int]] = {}
        for name, config in self._cluster.configs.items():
            ports = {} if name in self._closed_nodes else self._target_ports.get(name, {})
            mappings.setdefault(config.site, {}).update(ports)
        for site in self._processes.keys() - mappings.keys():
            self._stop_proxy(site)
        for site in mappings.keys() - self._processes.keys():
            self._processes[site] = HelperProcess(proxy.__name__)
        for site, process in self._processes.items():
            process.send_request(Setting(mappings[site], tuple(self._rules), discards_held_data))

    def _stop_proxy(self, site: str | None) -> None:
        process = self._processes.pop(site)
        process.kill()
        process.communicate()
