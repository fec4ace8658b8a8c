"""Private cross-site active learning. Python programs use `Client` and `Predictor`."""

import importlib
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from fedlabel.client import Client
    from fedlabel.predictor import Predictor

__all__ = ["Client", "Predictor"]


def __getattr__(name: str) -> Any:
    """Import a class on first use, so that node processes do not load its libraries."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"fedlabel.{name.lower()}"), name)
