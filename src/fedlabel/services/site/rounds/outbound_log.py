"""A site server's record of every reply that it sends to a coordinator, as JSON lines."""

import hashlib
import os
import time
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import Literal

import msgspec

from fedlabel.core import codec
from fedlabel.core.messages import Reply, Request, Status, StepRequest
from fedlabel.core.replies import MaskGuard
from fedlabel.storage.node.files import sync_directory, write_file

OUTBOUND_LOG_NAME = "outbound.jsonl"
_GUARD_FILE_NAME = "mask-guard.bin"
_MAX_FILE_BYTES = 64 * 1024**2
_MAX_LINE_BYTES = 4096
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
    """A reply is not sent unless its record and its `MaskGuard` are durable."""

    def __init__(self, data_directory: Path) -> None:
        self._guard_file = data_directory / _GUARD_FILE_NAME
        self._guard = MaskGuard()
        if self._guard_file.exists():
            self._guard = codec.decode(self._guard_file.read_bytes(), MaskGuard)
        self._path = data_directory / OUTBOUND_LOG_NAME
        self._rotation = RotatingFileHandler(
            self._path, backupCount=_ROTATED_FILE_COUNT, delay=True
        )

    def append_reply(self, request: Request, reply: Reply) -> None:
        if reply.vector.size:
            assert isinstance(request, StepRequest)
            guard = self._guard.add_vector(request.proposal.digest, reply.vector)
            if guard is not self._guard:
                write_file(self._guard_file, codec.encode(guard))
                self._guard = guard
        record = OutboundRecord(
            time=round(time.time(), 3),
            kind="vector" if reply.vector.size else "acknowledgement",
            status=reply.status,
            next_index=reply.next_index,
            byte_count=len(codec.encode(reply)),
            vector_digest=hashlib.sha256(reply.vector.tobytes()).hexdigest(),
        )
        self._append_line(msgspec.json.encode(record) + b"\n")

    def _append_line(self, line: bytes) -> None:
        with self._path.open("a+b") as file:
            # A full disk or a power loss can leave an incomplete line, whose reply was not sent.
            start = file.seek(max(0, file.tell() - _MAX_LINE_BYTES))
            byte_count = file.truncate(start + file.read().rfind(b"\n") + 1)
            file.write(line)
            file.flush()
            os.fsync(file.fileno())
        if byte_count == 0:
            sync_directory(self._path.parent)
        if byte_count >= _MAX_FILE_BYTES:
            self._rotation.doRollover()
