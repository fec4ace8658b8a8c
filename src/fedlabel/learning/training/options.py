"""The hyperparameters that a federation file may set."""

from collections.abc import Mapping
from typing import Annotated

import msgspec

from fedlabel.errors import InvalidInputError


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    first_batch_share: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.2
    """Of the permitted picks. Labels are worth more once a model chooses them. 1 fills all."""


def parse_options(options: Mapping[str, float]) -> Options:
    try:
        return msgspec.convert(dict(options), Options)
    except msgspec.ValidationError as error:
        names = ", ".join(Options.__struct_fields__)
        raise InvalidInputError(f"invalid learner option: {error}; choose from {names}") from error
