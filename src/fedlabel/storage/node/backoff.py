"""Delays between the restarts of a process that keeps exiting."""

import time

STABLE_SECONDS = 30.0
"""A process that ran for this long is restarted without delay."""
_MIN_DELAY_SECONDS = 0.2
_MAX_DELAY_SECONDS = 15.0


class RestartBackoff:
    """Doubles the minimum interval between starts."""

    def __init__(self) -> None:
        self._start_time = -float("inf")
        self._delay_seconds = _MIN_DELAY_SECONDS

    def record_start(self) -> None:
        previous_start_time, self._start_time = self._start_time, time.monotonic()
        was_stable = self._start_time - previous_start_time > STABLE_SECONDS
        doubled_seconds = min(2 * self._delay_seconds, _MAX_DELAY_SECONDS)
        self._delay_seconds = _MIN_DELAY_SECONDS if was_stable else doubled_seconds

    def get_remaining_seconds(self) -> float:
        return max(0.0, self._start_time + self._delay_seconds - time.monotonic())
