"""A site server's record of every reply that it sends to a coordinator, as JSON lines."""

import contextlib
import hashlib
import logging
import time
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import Literal

import msgspec

from fedlabel.core import codec
from fedlabel.errors import ConflictError
from fedlabel.services.protocol.messages import Reply, Status

OUTBOUND_LOG_NAME = "outbound.jsonl"
_LAST_VECTOR_NAME = "last-vector.json"
_MAX_FILE_BYTES = 64 * 1024**2
_ROTATED_FILE_COUNT = 15


class OutboundRecord(msgspec.Struct, frozen=True):
    time: float
    kind: Literal["vector", "acknowledgement"]
    status: Status
    next_index: int
    """A vector answers log entry `next_index - 1`."""
    byte_count: int
    vector_digest: str
    """SHA-256 of the masked vector's bytes. A retry repeats it."""
    format_version: Literal[1] = 1


class OutboundLog:
    """A write error is reported on standard error and stops no round: the store has each vector."""

    def __init__(self, data_directory: Path) -> None:
        self._last_vector_file = data_directory / _LAST_VECTOR_NAME
        self._handler = RotatingFileHandler(
            data_directory / OUTBOUND_LOG_NAME,
            maxBytes=_MAX_FILE_BYTES,
            backupCount=_ROTATED_FILE_COUNT,
            delay=True,
        )

    def append_reply(self, reply: Reply) -> None:
        record = OutboundRecord(
            time=round(time.time(), 3),
            kind="vector" if reply.vector.size else "acknowledgement",
            status=reply.status,
            next_index=reply.next_index,
            byte_count=len(codec.encode(reply)),
            vector_digest=hashlib.sha256(reply.vector.tobytes()).hexdigest(),
        )
        if reply.vector.size:
            self._check_single_vector(record)
        self._handler.handle(logging.makeLogRecord({"msg": msgspec.json.encode(record).decode()}))

    def _check_single_vector(self, record: OutboundRecord) -> None:
        """Refuse a second vector under one mask, even if the site store has lost the first."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            last = msgspec.json.decode(self._last_vector_file.read_bytes(), type=OutboundRecord)
            if last.next_index == record.next_index and last.vector_digest != record.vector_digest:
                raise ConflictError(
                    f"another vector was sent for entry {record.next_index - 1}, so the site store "
                    "has regressed; run `fedlabel restore`"
                )
        with contextlib.suppress(OSError):
            # Unlike truncation, deleting the file first does not make ext4 flush it on close.
            self._last_vector_file.unlink(missing_ok=True)
            self._last_vector_file.write_bytes(msgspec.json.encode(record))
