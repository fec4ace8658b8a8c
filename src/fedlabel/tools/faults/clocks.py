"""The calendar of a cluster under test. It runs at real speed, and skips ahead on request."""

import contextlib
import threading
import time
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.storage.node.clock import ClockSetting, write_clock_file
from fedlabel.storage.node.files import write_file

_START_TIME = datetime(2030, 12, 31, 12, tzinfo=UTC).timestamp()


class ClusterClocks:
    def __init__(self, cluster: LocalCluster) -> None:
        self._resume_file = path = cluster.directory / "next-midnight"
        """Holds the time at which a resumed run continues."""
        self._resume_time = float(path.read_text()) if path.exists() else _START_TIME
        self._cluster = cluster
        self._offset_seconds = self._resume_time - time.time()
        self._skews: dict[str, float] = {}
        self._lock = threading.Lock()
        self.advance_time()

    def get_time(self) -> float:
        return time.time() + self._offset_seconds

    def get_period_end(self, period_seconds: int) -> float:
        return (self.get_time() // period_seconds + 1) * period_seconds

    def advance_time(self, min_time: float = 0.0) -> None:
        with self._lock:
            self._offset_seconds += max(0.0, min_time - self.get_time())
            if self.get_time() >= self._resume_time:
                self._resume_time = self.get_period_end(SECONDS_PER_DAY)
                write_file(self._resume_file, str(self._resume_time).encode())
            # The coordinators come last, because their clocks start a round.
            for config in reversed(list(self._cluster.configs.values())):
                if config.clock_file and config.initial_tokens:
                    offset_seconds = self._offset_seconds + self._skews.get(config.name, 0.0)
                    with contextlib.suppress(FileNotFoundError):  # The site has just been removed.
                        write_clock_file(config.clock_file, ClockSetting(None, offset_seconds))

    @contextlib.contextmanager
    def skew_clocks(self, node_names: Sequence[str], offset_seconds: float) -> Iterator[None]:
        self._skews |= dict.fromkeys(node_names, offset_seconds)
        self.advance_time()
        yield
        self._skews = {}
        self.advance_time()
