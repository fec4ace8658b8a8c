"""The files of a fault run: a local cluster in which each organization is operated on its own."""

import contextlib
import dataclasses
import sys
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedlabel.core.federation import DEFAULT_PRIVACY, Member, Shift, TimingSettings
from fedlabel.errors import InvalidInputError
from fedlabel.operations.cluster.builder import ClusterBuilder
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import ClusterSpec, SiteSpec, write_description
from fedlabel.operations.deployment.organization import Organization
from fedlabel.operations.deployment.setup import write_client_file
from fedlabel.services.site.rounds.outbound_log import OUTBOUND_LOG_NAME, OutboundRecord
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.files import write_file, write_toml
from fedlabel.tools.faults.frames import CLASSES, FEATURE_COUNT, get_site_weight
from fedlabel.tools.faults.history import SentMessage, SentReply
from fedlabel.tools.faults.network import PORT_FILE_NAME, move_listeners

_ROUND_SECONDS = 6 * 3600
"""Four rounds use up a day's budget: most rounds pick frames, and most days reach the limit."""
_MIN_DAILY_LABEL_BUDGET = 240
_MAX_DAILY_LABEL_BUDGET = 600
_DAILY_LABELS_PER_EXPERT = 5
"""A run with few experts gets a smaller budget, because its timeouts include their labeling."""
_JOINING_EXPERT_COUNT = 12
_FRAME_SECONDS = 0.2
"""The calendar runs at real speed while the experts label, and the fastest one needs less."""
ALL_DAY = {"shifts": (Shift(0, 24, 2),), "daily_label_capacity": 600}
"""What each site declares, except under the procedure `shifts`."""
ON_CALL_HOURLY_CAPACITY = 120
OPTIONAL_WAIT_HOURS = 1


def list_configs(cluster: LocalCluster, site: str | None) -> list[NodeConfig]:
    """Return the nodes of `site`, or of the coordinator if it is `None`."""
    return [config for config in cluster.configs.values() if config.site == site]


def get_server(cluster: LocalCluster, site: str | None) -> NodeConfig:
    return next(config for config in list_configs(cluster, site) if config.initial_tokens)


def get_organization(cluster: LocalCluster, site: str | None) -> Organization:
    return Organization(get_server(cluster, site).tls.ca_file.parent)


def _separate_organization(cluster: LocalCluster, site: str | None) -> None:
    """Give the organization its own federation file and client.json, as in a deployment."""
    organization = get_organization(cluster, site)
    write_file(organization.federation_file, cluster.federation_file.read_bytes())
    for config in list_configs(cluster, site):
        cluster.update_config(replace(config, federation_file=organization.federation_file))
    service = cluster.description.get_site(site) if site else cluster.description.coordinator
    write_client_file(organization, service.operator_token)


def _create_site_spec(
    name: str, expert_count: int, worker_count: int, hourly_capacity: int | None
) -> SiteSpec:
    frame_count = int(2e6 * get_site_weight(name))
    calendar = Member("", "", monthly_frame_count=frame_count, frame_seconds=_FRAME_SECONDS)
    calendar = replace(calendar, **ALL_DAY, hourly_label_capacity=hourly_capacity)
    return SiteSpec(name, worker_count, expert_count, calendar)


def open_cluster(
    directory: Path,
    site_count: int,
    expert_count: int,
    worker_count: int,
    manual_rounds: bool,
    max_hold_factor: float = 0,
    is_on_call: bool = False,
    optional_site_count: int = 0,
) -> LocalCluster:
    """Write a cluster of very uneven sites behind proxies, or open that of an earlier run."""
    if sys.platform != "linux":
        raise InvalidInputError(f"fault runs need Linux, not {sys.platform}")
    if (directory / PORT_FILE_NAME).exists():
        return LocalCluster(directory)
    if any(directory.glob("*")):  # Faults erase data.
        raise InvalidInputError(f"{directory} must be empty, or hold an earlier fault run")
    required_count, site_count = site_count, site_count + optional_site_count
    names = [f"site_{index}" for index in range(site_count)]
    weights = list(map(get_site_weight, names))
    spare_count = max(0, expert_count - 2 * site_count)
    counts = [2 + int(spare_count * weight / sum(weights)) for weight in weights]
    counts[0] += max(0, expert_count - sum(counts))
    hourly_capacity = ON_CALL_HOURLY_CAPACITY if is_on_call else None
    sites = [
        _create_site_spec(name, count, worker_count + (name == names[0]), hourly_capacity)
        for name, count in zip(names, counts, strict=True)
    ]
    for index, site in enumerate(sites[required_count:], required_count):
        calendar = replace(site.calendar, max_wait_hours=OPTIONAL_WAIT_HOURS)
        sites[index] = dataclasses.replace(site, calendar=calendar)
    scale = 3 if manual_rounds else 1  # Manual rounds can draw several times in a batch.
    timing = TimingSettings(_ROUND_SECONDS // scale, manual_rounds, max_hold_factor=max_hold_factor)
    budget = max(_MIN_DAILY_LABEL_BUDGET, _DAILY_LABELS_PER_EXPERT * expert_count)
    budget = scale * min(budget, _MAX_DAILY_LABEL_BUDGET)
    overrides = {"timing": timing, "daily_label_budget": budget}
    if optional_site_count:  # Three required sites then suffice.
        overrides["privacy"] = replace(DEFAULT_PRIVACY, max_colluder_count=1)
    cluster = LocalCluster.create(directory, ClusterSpec(CLASSES, FEATURE_COUNT, sites, overrides))
    for name in [None, *names]:
        _separate_organization(cluster, name)
    move_listeners(cluster)
    return cluster


def create_site(cluster: LocalCluster) -> str:
    """Write the files of a site that is not yet a member, and return its name."""
    index = len(list(cluster.directory.glob("site_*")))
    builder = ClusterBuilder(cluster.directory, ClusterSpec(CLASSES, FEATURE_COUNT))
    hourly_capacity = cluster.federation.members[0].hourly_label_capacity
    spec = _create_site_spec(f"site_{index}", _JOINING_EXPERT_COUNT, 2, hourly_capacity)
    member, description = builder.create_site(index, spec)
    sites = [*cluster.description.sites, description]
    write_description(cluster.directory, replace(cluster.description, sites=sites))
    cluster.reload_files()
    _separate_organization(cluster, spec.name)
    organization = get_organization(cluster, spec.name)
    write_toml(organization.get_public_file(spec.name), member)
    organization.complete_creation()
    return spec.name


def delete_site(cluster: LocalCluster, name: str) -> None:
    """Take a stopped site out of the cluster, and keep its logs."""
    directory = get_organization(cluster, name).directory
    (directory / "nodes").rename(directory / "former-nodes")
    sites = [site for site in cluster.description.sites if site.name != name]
    write_description(cluster.directory, replace(cluster.description, sites=sites))
    cluster.reload_files()


def read_replies(cluster: LocalCluster, site: str) -> Iterator[SentMessage | SentReply]:
    for config in list_configs(cluster, site):
        for path in config.data_directory.glob(f"{OUTBOUND_LOG_NAME}*"):
            for line in path.read_bytes().splitlines():
                with contextlib.suppress(msgspec.DecodeError):  # A power loss tears the last line.
                    record = msgspec.json.decode(line, type=OutboundRecord)
                    index, has_vector = record.next_index, record.kind == "vector"
                    yield SentReply(site, index, record.status, has_vector, record.byte_count)
                    if has_vector:
                        yield SentMessage(site, index - 1, record.vector_digest)
