"""The calendar of the cluster under test, which can run ahead of the system time.

Experts on call get 10 minutes to respond, so no scheduled batch closes sooner in real time.
"""

import json
import time
import tomllib
from pathlib import Path

SECONDS_PER_DAY = 86_400
ROUND_SECONDS = 1800
SHIFT_START_HOUR = 8
SHIFT_HOURS = 6


class Clock:
    def __init__(self, path):
        self.path, self.offset_seconds = path, 0.0

    def link_nodes(self, nodes):
        """Point the `clock_file` of each node's `node.toml` at `path`."""
        for node in nodes:
            config_file = Path(node["config_file"])
            if name := tomllib.loads(config_file.read_text()).get("clock_file"):
                (config_file.parent / name).symlink_to(self.path)

    def get_time(self):
        return time.time() + self.offset_seconds

    def get_date(self):
        return time.strftime("%F", time.gmtime(self.get_time()))

    def get_period_end(self, period_seconds):
        return (self.get_time() // period_seconds + 1) * period_seconds

    def get_next_shift_start(self):
        return self.get_period_end(SECONDS_PER_DAY) + 3600 * SHIFT_START_HOUR

    def is_after_shift(self):
        return self.get_time() % SECONDS_PER_DAY >= 3600 * (SHIFT_START_HOUR + SHIFT_HOURS)

    def advance_time(self, min_time):
        self.offset_seconds += max(0, min_time - self.get_time())
        temporary_path = self.path.with_suffix(".tmp")
        temporary_path.write_text(json.dumps({"offset_seconds": self.offset_seconds}))
        temporary_path.replace(self.path)
