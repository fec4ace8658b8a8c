"""A federation whose nodes are processes on this machine, bound to loopback."""

import contextlib
import fcntl
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from fedlabel.client import Client
from fedlabel.core.federation import Federation
from fedlabel.operations.cluster.builder import CA_FILE_NAME, FEDERATION_FILE_NAME, ClusterBuilder
from fedlabel.operations.cluster.readiness import wait_for_servers, wait_until_healthy
from fedlabel.operations.cluster.spec import ClusterSpec as ClusterSpec
from fedlabel.operations.cluster.spec import NodeDescription, read_description, write_description
from fedlabel.operations.cluster.spec import SiteSpec as SiteSpec
from fedlabel.operations.deployment.fork_server import signal_process_group
from fedlabel.operations.deployment.processes import (
    NodeLauncher,
    get_log_file,
    kill_nodes,
    stop_nodes,
)
from fedlabel.storage.node.clock import ClockSetting, write_clock_file
from fedlabel.storage.node.config import NodeConfig, Role, read_node_config, write_node_config
from fedlabel.storage.node.federation_file import read_federation
from fedlabel.storage.node.files import write_file
from fedlabel.storage.node.pid_file import find_pid


class LocalCluster:
    """An existing cluster directory. A `with` block starts all nodes and stops them at its end.

    Nodes die with the process that started them, except after `start_detached`. In every
    method, `names=None` selects all nodes.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self.ca_file = self.directory / CA_FILE_NAME
        self.federation_file = self.directory / FEDERATION_FILE_NAME
        self.readiness_problems: list[str] = []
        """Why running servers were not ready at the end of the last wait for all nodes."""
        self._launcher = NodeLauncher(use_log_files=True)
        self.reload_files()

    def reload_files(self) -> None:
        """Follow the nodes that commands have added or removed."""
        self.description = read_description(self.directory)
        configs = map(read_node_config, sorted(self.directory.glob("*/nodes/*/node.toml")))
        self.configs = {config.name: config for config in configs}

    @classmethod
    def create(cls, directory: Path, spec: ClusterSpec) -> Self:
        """Write keys, tokens and configurations, without starting any node."""
        ClusterBuilder(directory, spec).write_files()
        cluster = cls(directory)
        cluster._update_description()
        return cluster

    def __enter__(self) -> Self:
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    @property
    def federation(self) -> Federation:
        return read_federation(self.federation_file, allow_site_quota=True)

    def find_nodes(self, role: Role | None = None, site: str | None = None) -> list[str]:
        """Return the names of the nodes that match every given argument."""
        return [
            config.name
            for config in self.configs.values()
            if role in (None, config.role) and site in (None, config.site)
        ]

    def get_pid(self, name: str) -> int | None:
        return find_pid(self.configs[name].config_file)

    def start(self, names: Iterable[str] | None = None, *, wait: bool = True) -> list[str]:
        """Start the selected nodes that are not running, and return their names."""
        configs = self._select_configs(names)
        with self._change_processes():
            started_names = self._launcher.start_nodes(configs)
        if wait:
            self.wait_until_ready(config.name for config in configs)
        return started_names

    def wait_until_ready(self, names: Iterable[str] | None = None) -> None:
        configs = self._select_configs(names)
        wait_until_healthy(configs)
        if len(configs) == len(self.configs):
            self.readiness_problems = wait_for_servers(configs)

    def start_detached(self) -> list[str]:
        """Like `start`, but the new nodes outlive this process. After a failure, none is left."""
        try:
            started_names = self.start()
            self._launcher.detach()
        except BaseException:
            with self._change_processes():
                self._launcher.close()
            raise
        return started_names

    def stop(self, names: Iterable[str] | None = None) -> None:
        """Terminate the selected nodes and keep their data."""
        with self._change_processes():
            stop_nodes(self._select_configs(names))
            if names is None:
                self._launcher.close()

    def kill(self, names: Iterable[str] | None = None) -> None:
        """Send SIGKILL to the selected nodes, and wait until they have exited."""
        with self._change_processes():
            kill_nodes(self._select_configs(names))

    def send_signal(self, name: str, signal_number: int) -> None:
        """Signal a node and its etcd child, for example with SIGSTOP or SIGCONT."""
        if (pid := self.get_pid(name)) is not None:
            signal_process_group(pid, signal_number)

    def update_config(self, config: NodeConfig) -> None:
        """Replace a node's configuration. All but `workers` takes effect at its next start."""
        write_node_config(config)
        self.configs[config.name] = config

    def set_clock(self, setting: ClockSetting, names: Iterable[str] | None = None) -> None:
        for config in self._select_configs(names):
            if config.clock_file is not None:
                write_clock_file(config.clock_file, setting)

    def create_site_client(self, name: str, expert_index: int | None = None) -> Client:
        """Return a client with the token of one expert, or else with the operator's."""
        site = self.description.get_site(name)
        token = site.operator_token if expert_index is None else site.expert_tokens[expert_index]
        return Client(site.urls, token, self.ca_file)

    def create_coordinator_client(self) -> Client:
        coordinator = self.description.coordinator
        return Client(coordinator.urls, coordinator.operator_token, self.ca_file)

    def _select_configs(self, names: Iterable[str] | None) -> list[NodeConfig]:
        return [self.configs[name] for name in (self.configs if names is None else names)]

    @contextlib.contextmanager
    def _change_processes(self) -> Iterator[None]:
        """Exclude other threads and commands, and then record the new pids in `cluster.json`."""
        with (self.directory / "cluster.lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            try:
                yield
            finally:
                self._update_description()

    def _update_description(self) -> None:
        nodes = [
            NodeDescription(
                name=config.name,
                role=config.role,
                site=config.site,
                pid=find_pid(config.config_file),
                data_directory=str(config.data_directory),
                config_file=str(config.config_file),
                log_file=str(get_log_file(config)),
            )
            for config in self.configs.values()
        ]
        # Other commands may have replaced a token or an authority since the files were read.
        ca_files = dict.fromkeys(config.tls.ca_file for config in self.configs.values())
        ca_files |= dict.fromkeys(sorted(self.directory.glob("*/worker-ca.pem")))
        write_file(self.ca_file, b"".join(path.read_bytes() for path in ca_files))
        stored = read_description(self.directory)
        self.description = replace(stored, ca_file=str(self.ca_file), nodes=nodes)
        write_description(self.directory, self.description)
