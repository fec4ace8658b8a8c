"""Private cross-site active learning. Python programs use `Client` and `Predictor`."""

import importlib
import os
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from fedlabel.client import Client
    from fedlabel.predictor import Predictor

# ONNX Runtime reads this when it is imported. By default, it sends usage events to its vendor.
os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")

__all__ = ["Client", "Predictor"]


def __getattr__(name: str) -> Any:
    """Import a class on first use, so that node processes do not load its libraries."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module(f"fedlabel.{name.lower()}"), name)
