"""Typed sections of the flat array dictionary that the protocol stores for a learner."""

import functools
from typing import Any, TypeVar, get_origin, get_type_hints

import msgspec
import numpy as np

from fedlabel.learning.interface import LearnerState

SectionT = TypeVar("SectionT", bound=msgspec.Struct)

_get_field_types = functools.cache(get_type_hints)


def _read_value(state: LearnerState, key: str, value_type: Any) -> Any:
    if value_type is np.ndarray:
        return state[key]
    if get_origin(value_type) is None and issubclass(value_type, msgspec.Struct):
        fields = _get_field_types(value_type).items()
        return value_type(*(_read_value(state, f"{key}.{name}", hint) for name, hint in fields))
    return value_type(state[key].tolist())


def _write_value(key: str, value: object) -> LearnerState:
    if not isinstance(value, msgspec.Struct):
        return {key: np.asarray(value, order="C")}
    arrays: LearnerState = {}
    for name, field in msgspec.structs.asdict(value).items():
        arrays |= _write_value(f"{key}.{name}", field)
    return arrays


def read_section(state: LearnerState, section_type: type[SectionT]) -> SectionT:
    """Build a struct of arrays, numbers, tuples and structs from the arrays named `Type.field`."""
    section: SectionT = _read_value(state, section_type.__name__, section_type)
    return section


def join_columns(first: SectionT, *others: SectionT) -> SectionT:
    """Concatenate structs of arrays along the last axis."""
    fields = zip(*map(msgspec.structs.astuple, (first, *others)), strict=True)
    return type(first)(*map(np.hstack, fields))


def select_columns(section: SectionT, indices: np.ndarray) -> SectionT:
    return type(section)(*(array[..., indices] for array in msgspec.structs.astuple(section)))


def write_sections(*sections: msgspec.Struct) -> LearnerState:
    """Return the arrays from which `read_section` restores each of `sections`."""
    arrays: LearnerState = {}
    for section in sections:
        arrays |= _write_value(type(section).__name__, section)
    return arrays
