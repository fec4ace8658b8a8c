"""Replaces all keys of an organization, which revokes its certificates and its tokens."""

import secrets
from pathlib import Path

from msgspec.structs import replace

from fedlabel.core.federation import CoordinatorSettings, Member
from fedlabel.operations.cluster.spec import read_description, write_description
from fedlabel.operations.deployment.certificates import CertificateAuthority
from fedlabel.operations.deployment.organization import (
    Organization,
    create_masking_key,
    describe_coordinator,
)
from fedlabel.operations.deployment.setup import write_client_file
from fedlabel.storage.node.config import NodeConfig, generate_token, hash_token, write_node_config
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.node.files import PRIVATE_MODE, read_toml, write_file, write_toml


def _read_member(config: NodeConfig, public_file: Path) -> Member:
    """Prefer the installed federation's entry, which has the current staffing."""
    members = watch_federation(config)().members if config.federation_file.exists() else ()
    own_members = [member for member in members if member.name == config.site]
    return own_members[0] if own_members else read_toml(public_file, Member)


def _revoke_tokens(organization: Organization, servers: list[NodeConfig]) -> None:
    """Invalidate every account, and give the initial ones new tokens."""
    site, accounts, key_id = servers[0].site, servers[0].initial_tokens, secrets.token_hex(16)
    tokens = [generate_token() for _ in accounts]
    accounts = tuple(
        replace(account, token_hash=hash_token(token))
        for account, token in zip(accounts, tokens, strict=True)
    )
    for config in servers:
        write_node_config(replace(config, initial_tokens=accounts, key_id=key_id))
    write_client_file(organization, tokens[0])
    if servers[0].is_local_cluster:
        cluster = read_description(organization.directory.parent)
        if site:
            index = cluster.sites.index(old := cluster.get_site(site))
            cluster.sites[index] = replace(old, operator_token=tokens[0], expert_tokens=tokens[1:])
        else:
            coordinator = replace(cluster.coordinator, operator_token=tokens[0])
            cluster = replace(cluster, coordinator=coordinator)
        write_description(organization.directory.parent, cluster)


def rotate_keys(
    organization: Organization, keeps_tokens: bool
) -> tuple[Path, Member | CoordinatorSettings]:
    """Return the new public file and its content. After a kill, the command is run again."""
    with organization.lock_directory():
        configs = organization.read_configs()
        site = configs[0].site
        public_file = organization.get_public_file(site)
        entry: Member | CoordinatorSettings
        if site is None:
            entry = describe_coordinator(configs)
        else:
            member = _read_member(configs[0], public_file)
            entry = replace(member, masking_key=create_masking_key(configs))
        if not keeps_tokens:
            _revoke_tokens(organization, [config for config in configs if config.initial_tokens])
        authority = CertificateAuthority.generate(configs[0].name.removesuffix("-server-0"))
        entry = replace(entry, ca_certificate=authority.create_pin())
        write_file(organization.ca_key_file, authority.encode_key(), PRIVATE_MODE)
        write_toml(public_file, entry)
        organization.issue_identities(configs, authority)
        return public_file, entry
