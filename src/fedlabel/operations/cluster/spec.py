"""The parameters of a new local cluster, and the `cluster.json` that describes it."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

import msgspec

from fedlabel.core.federation import Member
from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.files import read_json, write_private_json

DEFAULT_SITE_COUNT = 9
DEFAULT_WORKER_COUNT = 2
DEFAULT_EXPERT_COUNT = 120


@dataclass(frozen=True)
class SiteSpec:
    name: str
    worker_count: int = DEFAULT_WORKER_COUNT
    expert_count: int = 1
    calendar: Member = Member("", "")  # noqa: RUF009 (immutable)
    """What the site declares, apart from its name, keys and expert count."""


def create_site_specs(
    site_count: int = DEFAULT_SITE_COUNT,
    worker_count: int = DEFAULT_WORKER_COUNT,
    total_expert_count: int = DEFAULT_EXPERT_COUNT,
) -> tuple[SiteSpec, ...]:
    """Return equal sites named `site_0`, `site_1` and so on."""
    expert_count, remainder = divmod(total_expert_count, site_count)
    return tuple(
        SiteSpec(f"site_{index}", worker_count, expert_count + (index < remainder))
        for index in range(site_count)
    )


@dataclass(frozen=True)
class ClusterSpec:
    classes: Sequence[str]
    feature_count: int
    sites: Sequence[SiteSpec] = field(default_factory=create_site_specs)
    federation_overrides: Mapping[str, Any] = field(default_factory=dict)
    """Fields of `Federation`, such as `{"timing": TimingSettings(manual_rounds=True)}`."""
    record_transcript: bool = False
    """Makes each coordinator append its messages to its `NodeConfig.transcript_file`."""
    image_directory: Path | None = None
    """The `NodeConfig.image_directory` of every site server."""
    image_buckets: tuple[str, ...] = ()


class Service(msgspec.Struct, omit_defaults=True):
    """The content of client.json, or one organization's part of cluster.json."""

    urls: list[str]
    operator_token: str
    ca_file: str = ""
    pending_operator_token: str = ""
    """The successor of `operator_token`, while the outcome of its replacement is unknown."""


class SiteDescription(msgspec.Struct, omit_defaults=True):
    name: str
    urls: list[str]
    operator_token: str
    expert_tokens: list[str]
    pending_operator_token: str = ""


class NodeDescription(msgspec.Struct, frozen=True):
    name: str
    role: Role
    site: str | None
    pid: int | None
    """`None` if the node was not running at the last start, stop or kill."""
    data_directory: str
    config_file: str
    log_file: str


class ClusterDescription(msgspec.Struct, frozen=True):
    ca_file: str
    """The authorities of all organizations, for clients."""
    coordinator: Service
    sites: list[SiteDescription]
    nodes: list[NodeDescription]
    format_version: Literal[1] = 1

    def get_site(self, name: str) -> SiteDescription:
        for site in self.sites:
            if site.name == name:
                return site
        site_names = ", ".join(site.name for site in self.sites)
        raise InvalidInputError(f"the cluster has no site {name!r}; choose one of {site_names}")


def get_description_file(directory: Path) -> Path:
    return directory / "cluster.json"


def read_description(directory: Path) -> ClusterDescription:
    try:
        return read_json(get_description_file(directory), ClusterDescription)
    except FileNotFoundError as error:
        raise InvalidInputError(
            f"{directory} holds no cluster; create one with `fedlabel cluster up --directory DIR "
            "--classes A,B --feature-count N`"
        ) from error


def write_description(directory: Path, description: ClusterDescription) -> None:
    write_private_json(get_description_file(directory), description)
