"""A pipeline stage: an iterator that runs one item ahead of its consumer."""

from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")


def prefetch_items(items: Iterable[T]) -> Iterator[T]:
    """Yield `items`, none of which is `None`, while a thread computes the next one."""
    iterator, executor = iter(items), ThreadPoolExecutor(1, "prefetch")
    try:
        future = executor.submit(next, iterator, None)
        while (item := future.result()) is not None:
            future = executor.submit(next, iterator, None)
            yield item
    finally:
        executor.shutdown(wait=False)
