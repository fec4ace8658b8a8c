"""Turns any number of occurrences into a bounded number of events, and loses no count."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from fedlabel.services.web.concurrency import TokenBucket
from fedlabel.storage.store.security_log import Event

REPEAT_SECONDS = 600.0
"""After the first of equal occurrences, the others become one event this often."""
EVENTS_PER_DAY = 720
BURST_EVENT_COUNT = 200
MAX_SOURCE_COUNT = 100
"""Further occurrences are counted without their address and action."""


@dataclass
class _Counter:
    event: Event | None = None
    """The first occurrence since the last event, with the totals of the later ones."""
    due_time: float = -math.inf


def _get_key(event: Event) -> tuple[object, ...]:
    source = event.actor, event.role, event.address, event.forwarded_for
    return *source, event.action, event.outcome, event.status


def _add_occurrence(total: Event, event: Event) -> Event:
    """Keep the equal details, and add up the counts."""
    details = {
        name: int(value) + int(event.details[name]) if name.endswith("_count") else value
        for name, value in total.details.items()
        if name in event.details and (name.endswith("_count") or value == event.details[name])
    }
    return replace(total, count=total.count + 1, details=details)


class EventCounters:
    def __init__(self) -> None:
        self._counters: dict[tuple[object, ...], _Counter] = {}
        self._budget = TokenBucket(EVENTS_PER_DAY / 86_400, "events", BURST_EVENT_COUNT)

    def count_event(self, event: Event) -> bool:
        """Return whether `event` is the first of its kind, and so is due at once."""
        if _get_key(event) not in self._counters and len(self._counters) >= MAX_SOURCE_COUNT:
            event = replace(event, action="other", address=None, forwarded_for=None, details={})
        is_first = _get_key(event) not in self._counters
        counter = self._counters.setdefault(_get_key(event), _Counter())
        counter.event = _add_occurrence(counter.event, event) if counter.event else event
        return is_first

    def take_due_events(self, monotonic_time: float) -> Iterator[Event]:
        for key, counter in list(self._counters.items()):
            if counter.due_time > monotonic_time:
                continue
            if counter.event is None:
                del self._counters[key]
            elif self._budget.try_take_token():
                del self._counters[key]  # Its next event waits behind those of the other keys.
                self._counters[key] = _Counter(due_time=monotonic_time + REPEAT_SECONDS)
                yield counter.event

    def list_remaining_events(self) -> list[Event]:
        return [counter.event for counter in self._counters.values() if counter.event]
