"""Edits of the classes in a federation file, and of its suspended sites."""

from msgspec.structs import replace

from fedlabel.core.federation import Federation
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


def set_suspension(federation: Federation, name: str, *, is_suspended: bool) -> Federation:
    federation.get_member(name)
    if (name in federation.suspended_sites) == is_suspended:
        raise InvalidInputError(
            f"site {name!r} is {'already' if is_suspended else 'not'} suspended"
        )
    return replace(
        federation, suspended_sites=tuple(sorted({*federation.suspended_sites} ^ {name}))
    )
