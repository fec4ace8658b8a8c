"""The security events of commands, which may run while the store is down.

They go into a file in the organization's directory, from which its servers import them.
"""

import contextlib
import logging
import os
from pathlib import Path

import msgspec

from fedlabel.storage.node.files import sync_directory, write_file
from fedlabel.storage.store.security_log import RETENTION, Event

FILE_NAME = "commands.jsonl"
_MAX_FILE_BYTES = 4 * 1024**2
_KEPT_EVENT_COUNT = 2000

logger = logging.getLogger(__name__)


def read_command_events(path: Path) -> list[Event]:
    """Return the last event of each run. A torn or damaged line must not hide the others."""
    events = {}
    with contextlib.suppress(FileNotFoundError):
        for number, line in enumerate(path.read_bytes().splitlines(), 1):
            try:
                event = msgspec.json.decode(line, type=Event)
                events[event.id] = event
            except (msgspec.DecodeError, UnicodeError) as error:
                logger.warning("skipping line %d of %s: %s", number, path, error)
    return list(events.values())


def append_command_event(path: Path, event: Event) -> None:
    """Durably append `event`, and drop expired ones. The caller locks the directory."""
    events = read_command_events(path)
    kept = [item for item in events if item.time > event.time - RETENTION]
    if len(kept) < len(events) or (events and path.stat().st_size > _MAX_FILE_BYTES):
        write_file(path, msgspec.json.Encoder().encode_lines(kept[-_KEPT_EVENT_COUNT:]))
    with path.open("a+b") as file:
        last_byte = os.pread(file.fileno(), 1, max(0, file.tell() - 1))
        file.write(b"\n" * (last_byte not in b"\n") + msgspec.json.encode(event) + b"\n")
        file.flush()
        os.fsync(file.fileno())
    sync_directory(path.parent)
