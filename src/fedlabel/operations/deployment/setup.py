"""Creates the directory of a deployed organization."""

from pathlib import Path

from msgspec.structs import replace

from fedlabel.core.federation import Member
from fedlabel.operations.cluster.spec import Service
from fedlabel.operations.deployment.credentials import CLIENT_FILE_NAME
from fedlabel.operations.deployment.organization import (
    Organization,
    create_masking_key,
    describe_coordinator,
    get_server_urls,
)
from fedlabel.operations.deployment.systemd import write_environment_file, write_units
from fedlabel.operations.deployment.topology import Topology
from fedlabel.storage.node.config import NodeConfig, generate_token
from fedlabel.storage.node.files import write_private_json, write_toml


def write_client_file(organization: Organization, operator_token: str) -> Path:
    urls = get_server_urls(organization.read_configs())
    path = organization.directory / CLIENT_FILE_NAME
    with organization.act_as_owner():
        write_private_json(path, Service(urls, operator_token, ca_file=organization.ca_file.name))
    return path


def _create_organization(
    organization: Organization,
    topology: Topology,
    image_directory: Path | None = None,
    image_buckets: tuple[str, ...] = (),
) -> list[NodeConfig]:
    token = generate_token()
    configs = [
        replace(config, image_directory=image_directory, image_buckets=image_buckets)
        for config in organization.plan_nodes(topology, token)
    ]
    organization.create_authority(topology.node_prefix)
    organization.create_nodes(configs)
    write_client_file(organization, token)
    write_environment_file(organization)
    write_units(organization)
    return configs


def create_site(
    organization: Organization,
    topology: Topology,
    member: Member,
    image_directory: Path | None,
    image_buckets: tuple[str, ...] = (),
) -> Path:
    """Return the public file that holds `member` with the site's new public keys."""
    configs = _create_organization(organization, topology, image_directory, image_buckets)
    member = replace(
        member,
        masking_key=create_masking_key(configs),
        ca_certificate=organization.load_authority().create_pin(),
    )
    path = organization.get_public_file(member.name)
    write_toml(path, member)
    organization.complete_creation()
    return path


def create_coordinator(organization: Organization, topology: Topology) -> Path:
    """Return the public file that holds the coordinator's section of the federation file."""
    path = organization.get_public_file(None)
    settings = describe_coordinator(_create_organization(organization, topology))
    write_toml(path, replace(settings, ca_certificate=organization.load_authority().create_pin()))
    organization.complete_creation()
    return path
