"""An advisory lock on a worker, with which site servers avoid conflicting uploads.

Safety depends only on the manifest's compare-and-swap, so a lost or expired lock costs a retry.
"""

import asyncio

ACQUIRE_PATH = "/v1/upload-lock/acquire"
RELEASE_PATH = "/v1/upload-lock/release"
LEASE_SECONDS = 0.3


class UploadLock:
    """Grants leases in the order of their requests. A holder is a random number."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._lease: tuple[int, asyncio.TimerHandle] | None = None

    async def acquire_lease(self, holder: int) -> None:
        await self._lock.acquire()
        self._lease = holder, asyncio.get_running_loop().call_later(LEASE_SECONDS, self._end_lease)

    async def release_lease(self, holder: int) -> None:
        if self._lease and self._lease[0] == holder:
            self._lease[1].cancel()
            self._end_lease()

    def _end_lease(self) -> None:
        self._lease = None
        self._lock.release()
