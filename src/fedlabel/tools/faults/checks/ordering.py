"""Real-time order of operations."""

from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

from fedlabel.tools.faults.history import Operation

Read = TypeVar("Read", bound=Operation)


def find_regressions(
    reads: Sequence[Read], get_value: Callable[[Read], float]
) -> Iterator[tuple[Read, Read]]:
    """Yield `(earlier, later)` where `later` began after `earlier` ended, with a lower value."""
    unfinished = sorted(reads, key=lambda read: -read.end_time)
    highest: Read | None = None
    for read in sorted(reads, key=lambda read: read.start_time):
        while unfinished and unfinished[-1].end_time < read.start_time:
            finished = unfinished.pop()
            highest = max(highest or finished, finished, key=get_value)
        if highest and get_value(read) < get_value(highest):
            yield highest, read
