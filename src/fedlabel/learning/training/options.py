"""The hyperparameters that a federation file may set."""

from collections.abc import Mapping
from typing import Annotated

import msgspec

from fedlabel.errors import InvalidInputError


class Options(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    learning_rate: Annotated[float, msgspec.Meta(ge=0.1, le=10)] = 1.0
    """Scales the gradient steps. Lower values are closer to class means and resist bad labels."""
    ramp_days: Annotated[float, msgspec.Meta(ge=0, le=365)] = 3.0
    """For this long, batches stay below their limit, since later picks are better ones."""


def parse_options(options: Mapping[str, float]) -> Options:
    try:
        return msgspec.convert(dict(options), Options)
    except msgspec.ValidationError as error:
        names = ", ".join(Options.__struct_fields__)
        raise InvalidInputError(f"invalid learner option: {error}; choose from {names}") from error
