"""Typed sections of the flat array dictionary that the protocol stores for a learner."""

from typing import TypeVar

import msgspec
import numpy as np

from fedlabel.training.interface import LearnerState

SectionT = TypeVar("SectionT", bound=msgspec.Struct)


def read_section(state: LearnerState, section_type: type[SectionT]) -> SectionT:
    """Build a struct from the arrays named `Type.field`. A 0-d array becomes a Python scalar."""
    arrays = [state[f"{section_type.__name__}.{name}"] for name in section_type.__struct_fields__]
    return section_type(*(array if array.ndim else array.item() for array in arrays))


def write_sections(*sections: msgspec.Struct) -> LearnerState:
    """Return the arrays from which `read_section` restores each of `sections`."""
    return {
        f"{type(section).__name__}.{name}": np.asarray(value)
        for section in sections
        for name, value in msgspec.structs.asdict(section).items()
    }
