"""The state of each backup location of a site. The record is also that location's lock."""

from datetime import UTC, datetime

import msgspec

from fedlabel.core import codec
from fedlabel.storage.store.interface import Store, iterate_items

BACKUP_PREFIX = "backups/"
_MAX_CONTINUOUS_AGE_SECONDS = 30


class BackupRecord(msgspec.Struct, frozen=True):
    location: str
    saved_at: float | None = None
    snapshot_at: float | None = None
    is_continuous: bool = False
    """A continuous backup runs, or has ended without being stopped."""
    error: str | None = None
    writer_id: str = ""
    """Set by the process that writes to `location`, which then keeps rewriting this record."""


class BackupStatus(msgspec.Struct, frozen=True):
    """A backup holds the labels up to `saved_at`, and all else up to `snapshot_at`."""

    location: str
    saved_at: datetime
    snapshot_at: datetime
    age_seconds: float
    is_continuous: bool
    error: str | None


async def read_backup_status(store: Store, now: float) -> BackupStatus | None:
    """Describe the newest continuous backup, or else the newest one."""
    items = iterate_items(store, BACKUP_PREFIX)
    statuses = [
        BackupStatus(
            record.location,
            datetime.fromtimestamp(record.saved_at, UTC),
            datetime.fromtimestamp(record.snapshot_at, UTC),
            max(0.0, now - record.saved_at),
            record.is_continuous,
            record.error,
        )
        for record in [codec.decode(item.value, BackupRecord) async for item in items]
        if record.saved_at is not None and record.snapshot_at is not None
    ]
    return max(statuses, key=lambda item: (item.is_continuous, item.saved_at), default=None)


def list_backup_warnings(status: BackupStatus | None) -> list[str]:
    if not (status and status.is_continuous):
        return []
    if not status.error and status.age_seconds <= _MAX_CONTINUOUS_AGE_SECONDS:
        return []
    return [
        f"The continuous backup to {status.location} lacks the labels since "
        f"{status.saved_at:%Y-%m-%d %H:%M:%S} UTC, and the frames since "
        f"{status.snapshot_at:%Y-%m-%d %H:%M} UTC. Labeling continues. The cause: "
        f"{status.error or '`backup --continuous` is not running, or its storage is slow'}."
    ]
