"""Loads learners and strategies from other packages through entry points."""

from collections.abc import Callable, Mapping
from importlib.metadata import entry_points
from typing import TypeVar

from fedlabel.errors import InvalidInputError
from fedlabel.learning.interface import LearnerSettings

T = TypeVar("T")
Factory = Callable[[LearnerSettings], T]


def find_factory(group: str, built_in: Mapping[str, Factory[T]], name: str) -> Factory[T]:
    """Look `name` up in `built_in` and then in `group`, so a package cannot replace a built-in."""
    if name in built_in:
        return built_in[name]
    installed = entry_points(group=group)
    if name not in installed.names:
        raise InvalidInputError(
            f"{name!r} is not one of the installed {group.removeprefix('fedlabel.')}; choose from "
            f"{', '.join(sorted({*built_in, *installed.names}))}, or install a package that "
            f"registers it in the entry point group {group!r}"
        )
    factory: Factory[T] = installed[name].load()
    return factory
