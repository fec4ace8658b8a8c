"""What the coordinator and a site send to each other."""

from typing import Literal, Protocol

import msgspec
import numpy as np

from fedlabel.services.protocol.entries import Entry
from fedlabel.services.protocol.state import PublicState


class StepRequest(msgspec.Struct, frozen=True, tag="step"):
    """Asks for the site's masked vector for the step that `entry` plans."""

    entry: Entry


class SyncRequest(msgspec.Struct, frozen=True, tag="sync"):
    """Brings a site to the head of the log, between rounds. It never draws noise."""

    head_digest: bytes
    entries: list[Entry] = []
    federation_digest: bytes = b""
    """In a roll call: the federation that the next round would use."""
    public_state: PublicState | None = None
    """For a site that is joining or was restored from a backup."""


Request = StepRequest | SyncRequest

Refusal = Literal["diverged_log", "unapproved_federation", "invalid_model", "invalid_plan"]
Status = Literal["ok", "behind", "restored", "unavailable"] | Refusal


class Reply(msgspec.Struct, frozen=True):
    """The only message that a site sends in a round. No field holds free text."""

    status: Status
    next_index: int
    time: int
    vector: np.ndarray = np.zeros(0, np.uint64)
    """Masked and noised. The plan alone determines its length."""


class SiteLink(Protocol):
    async def call(self, site_name: str, request: Request) -> Reply:
        """Deliver `request` to a server of the site, or raise `UnavailableError`."""
