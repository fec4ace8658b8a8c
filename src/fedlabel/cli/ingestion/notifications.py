"""The operating system's notifications for a few large directories. They are only hints.

A network share sends none for the writes of other hosts, and a full queue drops them.
"""

import contextlib
import os
from collections import deque

from watchdog import events
from watchdog.observers import Observer
from watchdog.observers.api import ObservedWatch

MAX_WATCHED_COUNT = 16
"""Each takes one of the 128 inotify instances that Linux gives a user by default."""
_MAX_QUEUED_COUNT = 65_536
_EVENT_TYPES: list[type[events.FileSystemEvent]] = [
    events.FileCreatedEvent,
    events.FileModifiedEvent,
    events.FileMovedEvent,
    events.DirCreatedEvent,
    events.DirMovedEvent,
]


class Notifications(events.FileSystemEventHandler):
    def __init__(self) -> None:
        self._paths: deque[str] = deque(maxlen=_MAX_QUEUED_COUNT)
        self._watches: dict[str, tuple[int, ObservedWatch]] = {}
        self._observer = Observer()
        self._observer.start()

    def close(self) -> None:
        self._observer.stop()
        self._observer.join()

    def on_any_event(self, event: events.FileSystemEvent) -> None:
        self._paths.append(os.fsdecode(event.dest_path or event.src_path))

    def watch_directory(self, path: str, inode: int) -> None:
        """Replace the least recently requested directory, or an earlier one at `path`."""
        if path in self._watches and self._watches[path][0] == inode:
            self._watches[path] = self._watches.pop(path)
            return
        if path in self._watches or len(self._watches) == MAX_WATCHED_COUNT:
            replaced_path = path if path in self._watches else next(iter(self._watches))
            self._observer.unschedule(self._watches.pop(replaced_path)[1])
        with contextlib.suppress(OSError):
            watch = self._observer.schedule(self, path, event_filter=_EVENT_TYPES)
            self._watches[path] = inode, watch

    def take_paths(self) -> set[str]:
        """Return the entries that were created or modified since the last call."""
        return {self._paths.popleft() for _ in range(len(self._paths))}
