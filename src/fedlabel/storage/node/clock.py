"""Calendar time, injected so that simulations and fault tests can control it.

Timeouts never use these clocks; they use the event loop's monotonic time.
"""

import time
from collections.abc import Callable
from pathlib import Path

import msgspec

Clock = Callable[[], float]
"""Returns Unix time in seconds."""


class ClockSetting(msgspec.Struct, frozen=True):
    """The content of a clock file."""

    fixed_time: float | None = None
    offset_seconds: float = 0.0


def write_clock_file(path: Path, setting: ClockSetting) -> None:
    """Atomically change the time of every node that reads `path`."""
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_bytes(msgspec.json.encode(setting))
    temporary_path.replace(path)


def create_clock(path: Path | None) -> Clock:
    """Return a clock that follows the file at `path`, or system time if there is none."""
    if path is None:
        return time.time

    def read_time() -> float:
        try:
            setting = msgspec.json.decode(path.read_bytes(), type=ClockSetting)
        except FileNotFoundError:
            return time.time()
        base_time = time.time() if setting.fixed_time is None else setting.fixed_time
        return base_time + setting.offset_seconds

    return read_time
