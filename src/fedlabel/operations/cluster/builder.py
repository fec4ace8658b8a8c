"""Writes the directory of a local cluster: one organization directory for each party."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from fedlabel.core.federation import DEFAULT_PRIVACY, Federation, Member
from fedlabel.learning.settings import validate_settings
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.operations.cluster.spec import (
    ClusterDescription,
    ClusterSpec,
    Service,
    SiteDescription,
    SiteSpec,
    write_description,
)
from fedlabel.operations.deployment.organization import (
    Organization,
    create_masking_key,
    describe_coordinator,
    get_server_urls,
)
from fedlabel.operations.deployment.topology import COORDINATOR_PREFIX, LOOPBACK_HOST, Topology
from fedlabel.storage.node.config import NodeConfig, Role, generate_token
from fedlabel.storage.node.federation_file import write_federation

CA_FILE_NAME = "ca.pem"
FEDERATION_FILE_NAME = "federation.toml"


def _create_federation(spec: ClusterSpec, members: Sequence[Member]) -> Federation:
    fields: dict[str, Any] = {"privacy": DEFAULT_PRIVACY, **spec.federation_overrides}
    return Federation(tuple(spec.classes), spec.feature_count, tuple(members), **fields)


def _create_member(site: SiteSpec, masking_key: str, ca_certificate: str) -> Member:
    return replace(
        site.calendar,
        name=site.name,
        masking_key=masking_key,
        ca_certificate=ca_certificate,
        expert_count=site.expert_count,
    )


class ClusterBuilder:
    def __init__(
        self, directory: Path, spec: ClusterSpec, ports: Iterator[int] | None = None
    ) -> None:
        # Placeholder keys allow validation of `spec` before the first file is written.
        members = [_create_member(site, site.name, "") for site in spec.sites]
        validate_settings(_create_federation(spec, members))
        self._directory = directory.resolve()
        self._spec = spec
        self._ports = ports or allocate_ports()
        self._organizations: list[Organization] = []

    def _add_local_settings(self, config: NodeConfig) -> NodeConfig:
        has_transcript = self._spec.record_transcript and config.role == Role.COORDINATOR
        transcript_file = config.config_file.with_name("transcript.jsonl")
        return replace(
            config,
            federation_file=self._directory / FEDERATION_FILE_NAME,
            clock_file=config.config_file.with_name("clock.json"),
            feature_order_file=self._directory / "feature-order.bin",
            transcript_file=transcript_file if has_transcript else None,
            image_directory=self._spec.image_directory if config.role == Role.SITE_SERVER else None,
            image_buckets=self._spec.image_buckets if config.role == Role.SITE_SERVER else (),
            is_local_cluster=True,
        )

    def _create_organization(
        self, topology: Topology, operator_token: str, expert_tokens: Sequence[str] = ()
    ) -> list[NodeConfig]:
        organization = Organization(self._directory / topology.node_prefix)
        configs = [
            self._add_local_settings(config)
            for config in organization.plan_nodes(topology, operator_token, expert_tokens)
        ]
        organization.create_authority(topology.node_prefix)
        organization.create_nodes(configs)
        self._organizations.append(organization)
        return configs

    def create_site(self, index: int, site: SiteSpec) -> tuple[Member, SiteDescription]:
        operator_token = generate_token()
        expert_tokens = [generate_token() for _ in range(site.expert_count)]
        # A scenario's site name is arbitrary text, so paths and node names use the index.
        topology = Topology(
            f"site_{index}", site.name, [LOOPBACK_HOST], self._ports, site.worker_count
        )
        configs = self._create_organization(topology, operator_token, expert_tokens)
        return (
            _create_member(site, create_masking_key(configs), configs[0].tls.ca_file.read_text()),
            SiteDescription(site.name, get_server_urls(configs), operator_token, expert_tokens),
        )

    def write_files(self) -> None:
        operator_token = generate_token()
        topology = Topology(COORDINATOR_PREFIX, None, [LOOPBACK_HOST], self._ports)
        configs = self._create_organization(topology, operator_token)
        coordinator = describe_coordinator(configs)
        sites = [self.create_site(index, site) for index, site in enumerate(self._spec.sites)]
        members = [member for member, _ in sites]
        federation = replace(_create_federation(self._spec, members), coordinator=coordinator)
        write_federation(self._directory / FEDERATION_FILE_NAME, federation)
        description = ClusterDescription(
            ca_file=str(self._directory / CA_FILE_NAME),
            coordinator=Service(get_server_urls(configs), operator_token),
            sites=[site for _, site in sites],
            nodes=[],
        )
        write_description(self._directory, description)
        for organization in self._organizations:
            organization.complete_creation()
