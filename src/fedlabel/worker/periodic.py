"""Background work that outlives its failures."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import NoReturn

from fedlabel.errors import UnavailableError

_logger = logging.getLogger(__name__)


async def run_logged(operation: Callable[[], Awaitable[object]]) -> None:
    """Await `operation`, and log its exception instead of raising it."""
    try:
        await operation()
    except UnavailableError as error:
        _logger.warning("pool maintenance is delayed: %s", error)
    except Exception:
        _logger.exception("pool maintenance failed")


async def run_periodically(
    operation: Callable[[], Awaitable[object]], interval_seconds: float
) -> NoReturn:
    while True:
        await run_logged(operation)
        await asyncio.sleep(interval_seconds)
