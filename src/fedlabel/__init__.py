"""Private cross-site active learning. Python programs use `fedlabel.Client`."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from fedlabel.client import Client

__all__ = ["Client"]


def __getattr__(name: str) -> "type[Client]":
    """Import `Client` on first use, so that node processes do not load an HTTP client library."""
    if name != "Client":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from fedlabel.client import Client

    return Client
