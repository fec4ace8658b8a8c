"""Edits of the classes, the members and the keys in a federation file."""

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from fedlabel.core.federation import CoordinatorSettings, Federation, Member
from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.chunk import normalize_name


def _check_new_name(federation: Federation, name: str, renamed_class: str | None = None) -> None:
    """A file may spell a class by a former name, in any case, so all of them must stay distinct."""
    if not name.strip() or name != name.strip():
        raise InvalidInputError(f"the class name {name!r} is empty, or starts or ends with a space")
    owners = federation.former_class_names | {current: current for current in federation.classes}
    for used_name, owner in owners.items():
        if normalize_name(used_name) == normalize_name(name) and owner != renamed_class:
            raise InvalidInputError(f"in files, the name {name!r} already means class {owner!r}")


def add_class(federation: Federation, name: str) -> Federation:
    _check_new_name(federation, name)
    return replace(federation, classes=(*federation.classes, name))


def rename_class(federation: Federation, old_name: str, new_name: str) -> Federation:
    if old_name not in federation.classes:
        raise InvalidInputError(f"{old_name!r} is not one of {list(federation.classes)}")
    _check_new_name(federation, new_name, old_name)

    def rename(name: str) -> str:
        return new_name if name == old_name else name

    former_names = federation.former_class_names | {old_name: new_name}
    former_names.pop(new_name, None)
    return replace(
        federation,
        classes=tuple(map(rename, federation.classes)),
        former_class_names={former: rename(name) for former, name in former_names.items()},
    )


def _omit_name(names: tuple[str, ...] | UnsetType, name: str) -> tuple[str, ...]:
    return tuple(item for item in names or () if item != name)


def suspend_member(federation: Federation, name: str, *, is_unreachable: bool) -> Federation:
    """A site that fails before its last round can be suspended again, as unreachable."""
    federation.get_member(name)
    unreachable_sites = federation.unreachable_sites or ()
    if name in (unreachable_sites if is_unreachable else federation.suspended_sites):
        raise InvalidInputError(f"site {name!r} is already suspended")
    return replace(
        federation,
        suspended_sites=tuple(sorted({*federation.suspended_sites, name})),
        unreachable_sites=tuple(sorted([*unreachable_sites, *[name] * is_unreachable])) or UNSET,
    )


def resume_member(federation: Federation, name: str) -> Federation:
    federation.get_member(name)
    if name not in federation.suspended_sites:
        raise InvalidInputError(f"site {name!r} is not suspended")
    return replace(
        federation,
        suspended_sites=_omit_name(federation.suspended_sites, name),
        unreachable_sites=_omit_name(federation.unreachable_sites, name) or UNSET,
    )


def add_member(federation: Federation, member: Member) -> Federation:
    if member.name in federation.site_names + federation.evicted_sites:
        raise InvalidInputError(f"the federation already has or had a site named {member.name!r}")
    return replace(federation, members=(*federation.members, member))


def remove_member(
    federation: Federation, name: str, *, is_evicted: bool, was_removed: bool = False
) -> Federation:
    """`was_removed` evicts a site that missed its last round, and that the file no longer lists."""
    if is_evicted:
        if not was_removed and name not in federation.site_names + federation.evicted_sites:
            raise InvalidInputError(
                f"site {name!r} is not a member; choose one of {', '.join(federation.site_names)}, "
                "or add --already-removed for a site that an earlier file removed"
            )
        evicted_sites = tuple(dict.fromkeys([*federation.evicted_sites, name]))
    else:
        federation.get_member(name)
        evicted_sites = federation.evicted_sites
    members = tuple(member for member in federation.members if member.name != name)
    return replace(
        federation,
        members=members,
        evicted_sites=evicted_sites,
        suspended_sites=_omit_name(federation.suspended_sites, name),
        unreachable_sites=_omit_name(federation.unreachable_sites, name) or UNSET,
    )


def update_keys(federation: Federation, entry: Member | CoordinatorSettings) -> Federation:
    """Pin the keys in `entry`, and keep the other settings of its organization."""
    if isinstance(entry, CoordinatorSettings):
        coordinator = replace(federation.coordinator, ca_certificate=entry.ca_certificate)
        return replace(federation, coordinator=coordinator)
    previous = federation.get_member(entry.name)
    updated = replace(previous, masking_key=entry.masking_key, ca_certificate=entry.ca_certificate)
    members = tuple(updated if member is previous else member for member in federation.members)
    return replace(federation, members=members)
