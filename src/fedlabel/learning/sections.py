"""Typed sections of the flat array dictionary that the protocol stores for a learner."""

import functools
import operator
from collections.abc import Callable
from typing import Any, TypeVar, cast, get_origin

import msgspec
import numpy as np

from fedlabel.learning.interface import LearnerState

SectionT = TypeVar("SectionT", bound=msgspec.Struct)


@functools.cache
def _create_reader(
    key: str, value_type: Any, default: Any = msgspec.NODEFAULT
) -> Callable[[LearnerState], Any]:
    """`default` applies to a scalar field that is newer than the release that wrote the state."""
    if value_type is np.ndarray:
        return operator.itemgetter(key)
    if get_origin(value_type) is None and issubclass(value_type, msgspec.Struct):
        fields = msgspec.structs.fields(value_type)
        readers = [_create_reader(f"{key}.{item.name}", item.type, item.default) for item in fields]
        return lambda state: value_type(*[read_field(state) for read_field in readers])
    if default is msgspec.NODEFAULT:
        return lambda state: value_type(state[key].tolist())
    return lambda state: value_type(state[key].tolist()) if key in state else default


def _write_value(key: str, value: object) -> LearnerState:
    if not isinstance(value, msgspec.Struct):
        return {key: np.asarray(value, order="C")}
    arrays: LearnerState = {}
    for name, field in msgspec.structs.asdict(value).items():
        arrays |= _write_value(f"{key}.{name}", field)
    return arrays


def read_section(state: LearnerState, section_type: type[SectionT]) -> SectionT:
    """Build a struct of arrays, numbers, tuples and structs from the arrays named `Type.field`."""
    section: SectionT = _create_reader(section_type.__name__, cast(Any, section_type))(state)
    return section


def has_section(state: LearnerState, section_type: type[msgspec.Struct]) -> bool:
    return any(key.startswith(f"{section_type.__name__}.") for key in state)


def _map_arrays(function: Callable[..., np.ndarray], *sections: SectionT) -> SectionT:
    """Call `function` for each array field, with that array of each of `sections`."""
    fields = zip(*map(msgspec.structs.astuple, sections), strict=True)
    return type(sections[0])(
        *(
            function(*f) if isinstance(f[0], np.ndarray) else _map_arrays(function, *f)
            for f in fields
        )
    )


def select_rows(section: SectionT, rows: np.ndarray) -> SectionT:
    """Index the first axis of a struct of arrays."""
    return _map_arrays(lambda array: array[rows], section)


def join_rows(*sections: SectionT) -> SectionT:
    """Concatenate structs of arrays along the first axis."""
    return _map_arrays(lambda *arrays: np.concatenate(arrays), *sections)


def join_columns(first: SectionT, *others: SectionT) -> SectionT:
    """Concatenate structs of arrays along the last axis."""
    return _map_arrays(lambda *arrays: np.hstack(arrays), first, *others)


def select_columns(mask: np.ndarray, selected: SectionT, others: SectionT) -> SectionT:
    """Take the last axis of a struct of arrays from `selected` where `mask` is true."""
    return _map_arrays(lambda *arrays: np.where(mask, arrays[0], arrays[1]), selected, others)


def write_sections(*sections: msgspec.Struct) -> LearnerState:
    """Return the arrays from which `read_section` restores each of `sections`."""
    arrays: LearnerState = {}
    for section in sections:
        arrays |= _write_value(type(section).__name__, section)
    return arrays
