"""The accelerated calendar of a cluster under test."""

import contextlib
import threading
import time
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.storage.node.clock import ClockSetting, write_clock_file
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.files import write_file

_START_TIME = datetime(2030, 12, 31, 12, tzinfo=UTC).timestamp()
_SPEED_FACTOR = 1200


class ClusterClocks:
    """A day lasts 72 s. The calendar starts with the first run, also in a resumed one."""

    def __init__(self, cluster: LocalCluster) -> None:
        start_file = cluster.directory / "calendar-start"
        if not start_file.exists():
            write_file(start_file, str(time.time()).encode())
        self._cluster = cluster
        self._time = _START_TIME
        self._update_time = float(start_file.read_text())
        self._offsets: dict[str, float] = {}
        self._lock = threading.Lock()
        self.advance_time()

    def get_time(self) -> float:
        return self._time

    def advance_time(self, min_time: float = 0.0) -> None:
        with self._lock:
            last_update_time, self._update_time = self._update_time, time.time()
            elapsed_seconds = (self._update_time - last_update_time) * _SPEED_FACTOR
            self._time = max(self._time + elapsed_seconds, min_time)
            for config in list(self._cluster.configs.values()):
                if config.clock_file and config.role in (Role.COORDINATOR, Role.SITE_SERVER):
                    setting = ClockSetting(self._time, self._offsets.get(config.name, 0.0))
                    with contextlib.suppress(FileNotFoundError):  # The site has just been removed.
                        write_clock_file(config.clock_file, setting)

    def skip_to_next_day(self) -> None:
        self.advance_time((self._time // SECONDS_PER_DAY + 1) * SECONDS_PER_DAY)

    def skip_to_next_year(self) -> None:
        year = datetime.fromtimestamp(self._time, UTC).year
        self.advance_time(datetime(year + 1, 1, 1, tzinfo=UTC).timestamp())

    @contextlib.contextmanager
    def skew_clocks(self, node_names: Sequence[str], offset_seconds: float) -> Iterator[None]:
        self._offsets = dict.fromkeys(node_names, offset_seconds)
        try:
            yield
        finally:
            self._offsets = {}
