"""Records everything that the coordinator sends and receives, as JSON lines."""

import time
from collections.abc import Callable

import msgspec
import numpy as np

from fedlabel.core.messages import Reply, Request, SiteLink

TRANSCRIPT_FORMAT_VERSION = 3


def _convert_numpy(value: np.ndarray) -> object:
    return value.tolist()


_ENCODER = msgspec.json.Encoder(enc_hook=_convert_numpy)


class RecordingLink:
    """A `SiteLink` that writes one line for each log entry and one for each reply.

    `write_line` receives one JSON document without a line terminator. Learner arrays and models are
    omitted, because they follow from the opened sums, and so are the signatures.
    """

    def __init__(self, link: SiteLink, write_line: Callable[[str], object]) -> None:
        self._link = link
        self._write_line = write_line
        self._next_index = 0

    async def call(self, site_name: str, request: Request) -> Reply:
        for entry in (proposal.entry for proposal in request.proposals):
            if entry.index >= self._next_index:
                self._next_index = entry.index + 1
                fields = msgspec.structs.asdict(entry)
                self._write_event(
                    "entry", fields | {"learner_changes": list(entry.learner_changes)}
                )
        start_time = time.monotonic()
        reply = await self._link.call(site_name, request)
        context = {
            "site": site_name,
            "request": request.__struct_config__.tag,
            "reply_seconds": round(time.monotonic() - start_time, 6),
        }
        omitted = {"signature": None, "model": None}
        self._write_event("reply", context | msgspec.structs.asdict(reply) | omitted)
        return reply

    def _write_event(self, kind: str, fields: dict[str, object]) -> None:
        event = {"format_version": TRANSCRIPT_FORMAT_VERSION, "kind": kind, **fields}
        self._write_line(_ENCODER.encode(event).decode())
