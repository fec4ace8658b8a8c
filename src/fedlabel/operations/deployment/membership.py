"""How an organization reviews and installs a federation file."""

import asyncio
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedlabel.core.federation import FIXED_SETTINGS, Federation, Member
from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.operations.deployment.organization import Organization
from fedlabel.services.coordinator.driver import open_alliance_log
from fedlabel.services.site.pending_classes import reorder_classes
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.storage.node.config import NodeConfig, Role
from fedlabel.storage.node.federation_file import read_federation
from fedlabel.storage.node.files import write_file
from fedlabel.storage.node.masking_keys import read_masking_keys
from fedlabel.storage.node.tls import read_public_key
from fedlabel.storage.store.etcd import open_store


def describe_changes(previous: Federation, current: Federation) -> list[str]:
    previous_members = {member.name: member for member in previous.members}
    changes = [f"site {name} leaves" for name in previous_members if name not in current.site_names]
    for member in current.members:
        if member.name not in previous_members:
            changes.append(f"site {member.name} joins")
        else:
            changes += _compare_fields(
                f"site {member.name}: ", previous_members[member.name], member
            )
    return changes + _compare_fields("", replace(previous, members=current.members), current)


def _compare_fields(prefix: str, previous: msgspec.Struct, current: msgspec.Struct) -> list[str]:
    changes = []
    for name in current.__struct_fields__:
        old_value, new_value = getattr(previous, name), getattr(current, name)
        if isinstance(new_value, msgspec.Struct) and old_value is not None:
            changes += _compare_fields(f"{prefix}{name}.", old_value, new_value)
        elif old_value != new_value:
            values = "" if name == "ca_certificate" else f" from {old_value} to {new_value}"
            changes.append(f"{prefix}{name} changes{values}")
    return changes


def _check_own_keys(organization: Organization, federation: Federation) -> None:
    configs = organization.read_configs()
    site = configs[0].site
    if site not in (None, *federation.site_names) and organization.federation_file.exists():
        return  # The site is leaving.
    entry = federation.coordinator if site is None else federation.get_member(site)
    is_own = read_public_key(entry.ca_certificate) == read_public_key(
        organization.ca_file.read_text()
    )
    if isinstance(entry, Member):
        key_file = next(config.masking_key_file for config in configs if config.masking_key_file)
        is_own &= entry.masking_key == read_masking_keys(key_file)[0].public_key
    if not is_own:
        raise InvalidInputError(
            f"the file pins other keys for {site or 'the coordinator'} than those in "
            f"{organization.directory}"
        )


async def _reorder_classes(config: NodeConfig, previous: Federation, new: Federation) -> None:
    async with open_store(config) as store:
        if config.site is None:
            public = await open_alliance_log(store).refresh()
        else:
            state = await open_site_log(store).refresh()
            public = state.public
            if state.restore:
                raise ConflictError("a restored site must rejoin before it can reorder classes")
        fixed_classes = public.federation.classes if public.federation else previous.classes[:1]
        if not new.starts_with_classes(fixed_classes):
            raise InvalidInputError(f"the classes {list(fixed_classes)} must keep their order")
        if config.site is not None:
            await reorder_classes(store, public, previous, new)


def install_federation(
    organization: Organization, path: Path, reorders_classes: bool = False
) -> list[str]:
    """Make `path` the organization's federation file, and return its changes to the previous.

    With `reorders_classes`, the classes that no round has used may change their indexes.
    """
    federation = read_federation(path)
    _check_own_keys(organization, federation)
    # The organizations of a local cluster share one file.
    installed_file, changes = organization.read_configs()[0].federation_file, []
    if installed_file.exists():
        previous = read_federation(installed_file)
        changes = describe_changes(previous, federation)
        has_data = any(config.data_directory.exists() for config in organization.read_configs())
        compared = previous.copy_classes(federation) if reorders_classes else previous
        # A directory without data may be a copy of one whose nodes run on another host.
        if not federation.can_replace(compared):
            advice = "" if has_data else f". If no node has ever started, delete {installed_file}"
            raise InvalidInputError(
                f"{', '.join(FIXED_SETTINGS)} and any feature_names or extractor are fixed once "
                "the nodes have started, and classes can only be appended or renamed, "
                f"but in {path}: {'; '.join(changes)}. With --reorder-classes, classes that no "
                f"round has used can change their order{advice}"
            )
        if reorders_classes:
            if installed_file != organization.federation_file:
                raise InvalidInputError("a local cluster's classes cannot be reordered")
            configs = organization.read_configs()
            config = next(
                item for item in configs if item.role in (Role.SITE_SERVER, Role.COORDINATOR)
            )
            asyncio.run(_reorder_classes(config, previous, federation))
    content = path.read_bytes()
    with organization.act_as_owner():
        write_file(installed_file, content)
    return changes
