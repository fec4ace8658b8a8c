"""The manifest: which segments form each shard, and which workers hold them.

It is a checkpoint and a delta in the site store. A segment is part of the pool only while the
manifest lists it, so every upload, merge and move takes effect with one compare-and-swap.
"""

import asyncio
import secrets
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from datetime import datetime
from typing import Any, NamedTuple, Self

import msgspec
import numpy as np
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from fedlabel.core import codec
from fedlabel.errors import ConflictError, FormatError, UnavailableError
from fedlabel.services.worker.erased_units import list_erased_units
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.store.interface import ABSENT, MAX_TRANSACTION_BYTES, Item, Store

Precondition = Callable[[], Awaitable[Mapping[str, int]]]
"""Raises to refuse a change, or returns further revisions that its commit must compare."""

Transaction = tuple[Mapping[str, int], Mapping[str, bytes]]
"""The arguments of `Store.commit`."""
Attachment = Callable[[], Awaitable[Transaction]]
"""Returns further comparisons and writes, which commit atomically with a change."""

KEY_PREFIX = "pool/"
MANIFEST_KEY = f"{KEY_PREFIX}manifest"
REVISION_KEY = f"{KEY_PREFIX}revision"
"""Holds the `_Delta`. Every change writes it, so that a poll reads only this key."""
MAX_DELTA_BYTES = 4096
"""A page of the store. A larger delta becomes a new checkpoint."""
MAX_MANIFEST_BYTES = MAX_TRANSACTION_BYTES - 2 * MAX_DELTA_BYTES
REPLICA_COUNT = 2
RECENT_UPLOAD_COUNT = 32
_UPLOAD_NONCE_BITS = 31
"""The higher bits of an upload id identify its `ManifestStore`."""
EPOCH_WINDOW = 2
"""A file written in epoch e can enter the manifest only before epoch e + EPOCH_WINDOW."""


class SegmentEntry(msgspec.Struct, frozen=True, array_like=True):
    epoch: int
    digest: bytes
    byte_count: int
    row_count: int
    hash_count: int
    """Fingerprints and expired units."""
    min_unit_sequence: int
    max_unit_sequence: int
    half: int | None = None
    """During a split, the half of the shard's hash range (0 or 1) that contains the segment."""
    expired_count: int = 0
    """Releases before 0.3.0 did not record it."""


class Shard(msgspec.Struct, frozen=True, array_like=True):
    replicas: tuple[str, ...]
    """Worker names. There are more than `REPLICA_COUNT` while the shard moves."""
    segments: tuple[SegmentEntry, ...] = ()


class Manifest(msgspec.Struct, frozen=True):
    pool_id: str
    """Random. Workers never delete files of another pool, so an emptied store destroys nothing."""
    shards: tuple[Shard, ...]
    sequence: int = 0
    min_sequence: int = 0
    """The frames of units below this sequence may be deleted."""
    epoch: int = 0
    """Fences writers against garbage collection. See `EPOCH_WINDOW`."""
    is_splitting: bool = False
    recent_upload_ids: tuple[int, ...] = ()
    """The last of each writer, so that no other hides a commit whose reply was lost."""
    """Lets a writer recognize its own commit after a lost reply."""
    waiting_server: str | None = None
    """A site server that lost a race for a sequence. Others let it commit the next upload."""
    obsolete_pool_ids: tuple[str, ...] = ()
    """Pools that a restore has replaced. Their files are garbage."""
    suspended_at: float | None = msgspec.field(default=None, name="min_captured_at")
    """The Unix time of a restore that may have lost hashes. While it is set, no unit is added."""
    last_upload_at: datetime | None = None
    """The time up to which the last restore recovered every upload, if it knew one."""
    erasure_count: int = 0
    """Fences uploads that were prepared before an erasure."""
    staged_pool_ids: tuple[str, ...] = ()
    """Pools that a restore began to write, and did not commit. Their files are copies."""
    shared_sequence: int = 0
    """The obsolete pools gave the sequences up to it to the same uploads. It is 0 if unknown."""

    def describe_suspension(self) -> str | None:
        if self.suspended_at is None:
            return None
        time = self.last_upload_at
        return (
            "uploads and imports are suspended, because this site was restored and cannot "
            "recognize the frames that it lost; the operator must run `fedlabel resume-uploads` "
            "with every file that the site has received "
            + (f"since {time:%Y-%m-%d %H:%M} UTC" if time else "so far")
        )

    def check_not_suspended(self) -> None:
        if message := self.describe_suspension():
            raise ConflictError(message)

    @property
    def shard_count(self) -> int:
        return len(self.shards)

    def get_file_name(self, entry: SegmentEntry) -> str:
        return f"{self.pool_id}-{entry.epoch}-{entry.digest.hex()}"

    def list_file_names(self, entries: Iterable[SegmentEntry]) -> list[str]:
        return [self.get_file_name(entry) for entry in entries]

    def locate_files(self) -> dict[str, tuple[str, ...]]:
        """Return the replicas of every listed file."""
        return {
            name: shard.replicas
            for shard in self.shards
            for name in self.list_file_names(shard.segments)
        }

    def count_frames(self) -> int:
        return sum(entry.row_count for shard in self.shards for entry in shard.segments)

    def count_fingerprints(self) -> list[int]:
        """Return the count of each shard. It never falls, because no fingerprint is deleted."""
        return [
            sum(entry.hash_count - entry.expired_count for entry in shard.segments)
            for shard in self.shards
        ]

    def get_shard(self, index: int, shard_count: int) -> Shard:
        """Return segments that cover range `index` of `shard_count`, before or after a split."""
        start = index * self.shard_count // shard_count
        parts = self.shards[start : start + max(1, self.shard_count // shard_count)]
        return Shard(parts[0].replicas, tuple(entry for part in parts for entry in part.segments))

    def has_same_shards(self, other: "Manifest") -> bool:
        """Return whether a shard index means the same hash range of the same pool in both."""
        return (self.pool_id, self.shard_count) == (other.pool_id, other.shard_count)

    def accepts_epoch(self, epoch: int) -> bool:
        return self.epoch < epoch + EPOCH_WINDOW

    def replace_segments(
        self, index: int, removed: Sequence[SegmentEntry], added: Sequence[SegmentEntry]
    ) -> "Manifest":
        shards = list(self.shards)
        retained = [entry for entry in shards[index].segments if entry not in removed]
        shards[index] = replace(shards[index], segments=(*retained, *added))
        return replace(self, shards=tuple(shards))

    def add_upload(
        self, entries: Mapping[int, Sequence[SegmentEntry]], upload_id: int
    ) -> "Manifest":
        """Append `entries`, keyed by shard index, as the next sequence."""
        other_ids = [
            id_ for id_ in self.recent_upload_ids if (id_ ^ upload_id) >> _UPLOAD_NONCE_BITS
        ]
        return replace(
            self,
            shards=tuple(
                replace(shard, segments=(*shard.segments, *entries.get(index, ())))
                for index, shard in enumerate(self.shards)
            ),
            sequence=self.sequence + 1,
            recent_upload_ids=(*other_ids, upload_id)[-RECENT_UPLOAD_COUNT:],
        )


def describe_segment(segment: Segment, epoch: int, half: int | None = None) -> SegmentEntry:
    return SegmentEntry(
        epoch,
        bytes.fromhex(segment.digest),
        segment.byte_count,
        segment.row_count,
        len(segment.fingerprints) + len(segment.expired.units),
        segment.min_unit_sequence,
        segment.max_unit_sequence,
        half,
        len(segment.expired.units),
    )


def place_shards(worker_hosts: Mapping[str, str], shard_count: int) -> tuple[Shard, ...]:
    """Return empty shards, each on two hosts if there are several.

    The second replicas of one worker's shards are spread over different workers.
    """
    names = list(worker_hosts)
    if not names:
        raise UnavailableError("the site has no workers; list at least one in the node config")
    shards, loads = [], Counter[str]()
    for index in range(shard_count):
        first = names[index % len(names)]
        start = (index + 1 + index // len(names) % max(1, len(names) - 1)) % len(names)
        others = [name for name in names[start:] + names[:start] if name != first]
        remote = [name for name in others if worker_hosts[name] != worker_hosts[first]]
        second = sorted(remote or others, key=loads.__getitem__)[:1]
        loads.update(second)
        shards.append(Shard((first, *second)))
    return tuple(shards)


def create_manifest(worker_hosts: Mapping[str, str]) -> Manifest:
    """Return an empty pool. A worker scans each of its shards in one thread."""
    shards_per_worker = 4 if len(worker_hosts) <= 16 else 2
    shards = place_shards(worker_hosts, shards_per_worker * len(worker_hosts))
    return Manifest(secrets.token_hex(4), shards)


class _Delta(msgspec.Struct, frozen=True, array_like=True):
    """The changes since the checkpoint, if they only append segments and advance the epoch."""

    checkpoint_digest: int
    sequence: int
    epoch: int
    recent_upload_ids: tuple[int, ...]
    waiting_server: str | None
    added_segments: list[tuple[int, tuple[SegmentEntry, ...]]]
    """Each with its shard index."""

    @classmethod
    def from_manifests(cls, checkpoint: Manifest, digest: int, manifest: Manifest) -> Self:
        """The result is valid only if `apply_changes(checkpoint)` equals `manifest`."""
        pairs = zip(checkpoint.shards, manifest.shards, strict=False)
        added = [
            (index, new.segments[len(old.segments) :])
            for index, (old, new) in enumerate(pairs)
            if len(new.segments) > len(old.segments)
        ]
        upload_ids, server = manifest.recent_upload_ids, manifest.waiting_server
        return cls(digest, manifest.sequence, manifest.epoch, upload_ids, server, added)

    def apply_changes(self, checkpoint: Manifest) -> Manifest:
        return replace(
            checkpoint.add_upload(dict(self.added_segments), 0),
            sequence=self.sequence,
            epoch=self.epoch,
            recent_upload_ids=self.recent_upload_ids,
            waiting_server=self.waiting_server,
        )


class _Version(NamedTuple):
    manifest: Manifest
    revision: int
    """Of `REVISION_KEY`."""
    checkpoint: Manifest
    checkpoint_digest: int | None
    """`None` if no delta may follow the checkpoint."""


def _decode_version(checkpoint_item: Item, delta_item: Item | None) -> _Version:
    """A checkpoint is wrapped in a tuple, so that a release without deltas cannot read it.

    Such a release would have the workers delete the segments that only the delta lists.
    """
    stored_type: Any = Manifest | tuple[Manifest]
    stored = codec.decode(checkpoint_item.value, stored_type)
    if isinstance(stored, Manifest):
        return _Version(stored, delta_item.revision if delta_item else ABSENT, stored, None)
    if delta_item is None:
        raise FormatError(f"the store has {MANIFEST_KEY} without {REVISION_KEY}")
    delta, digest = codec.decode(delta_item.value, _Delta), xxh3_64_intdigest(checkpoint_item.value)
    if delta.checkpoint_digest != digest:
        raise FormatError(f"{REVISION_KEY} belongs to another checkpoint than {MANIFEST_KEY}")
    return _Version(delta.apply_changes(stored[0]), delta_item.revision, stored[0], digest)


def _encode_delta(manifest: Manifest, base: _Version) -> dict[str, bytes] | None:
    if base.checkpoint_digest is None:
        return None
    delta = _Delta.from_manifests(base.checkpoint, base.checkpoint_digest, manifest)
    value = codec.encode(delta)
    is_valid = len(value) <= MAX_DELTA_BYTES and delta.apply_changes(base.checkpoint) == manifest
    return {REVISION_KEY: value} if is_valid else None


def _encode_checkpoint(manifest: Manifest) -> dict[str, bytes]:
    value = codec.encode((manifest,))
    if len(value) > MAX_MANIFEST_BYTES:
        raise UnavailableError(
            f"the pool manifest would exceed {MAX_MANIFEST_BYTES} bytes; "
            "retry after compaction, and upload fewer, larger files"
        )
    delta = _Delta.from_manifests(manifest, xxh3_64_intdigest(value), manifest)
    return {MANIFEST_KEY: value, REVISION_KEY: codec.encode(delta)}


async def read_stored_manifest(store: Store) -> Manifest | None:
    checkpoint_item, delta_item = await store.get_many([MANIFEST_KEY, REVISION_KEY])
    return _decode_version(checkpoint_item, delta_item).manifest if checkpoint_item else None


class ManifestStore:
    """Reads and changes the manifest, and creates it on first use."""

    def __init__(self, store: Store, get_worker_hosts: Callable[[], Mapping[str, str]]) -> None:
        self._store = store
        self._get_worker_hosts = get_worker_hosts
        self._cached: _Version | None = None
        self._writer_id = secrets.randbits(32)
        self._update_lock = asyncio.Lock()
        self._erased_units: dict[int, np.ndarray] = {}

    async def read(self) -> Manifest:
        """Return the current manifest. The read is linearizable."""
        return (await self._read_version()).manifest

    async def read_at_least(self, sequence: int) -> Manifest:
        """Return a manifest that includes upload `sequence`, without a store read if possible."""
        if self._cached is not None and self._cached.manifest.sequence >= sequence:
            return self._cached.manifest
        return await self.read()

    async def read_erased_units(self, manifest: Manifest) -> np.ndarray:
        """Return at least the units whose erasure precedes `manifest`."""
        if manifest.erasure_count not in self._erased_units:
            self._erased_units = {manifest.erasure_count: await list_erased_units(self._store)}
        return self._erased_units[manifest.erasure_count]

    async def fence_erased_units(self) -> np.ndarray:
        """Return the erased units. No upload that commits afterwards has a frame of them."""
        units = await list_erased_units(self._store)
        await self.update(
            lambda current: replace(current, erasure_count=max(current.erasure_count, len(units)))
        )
        return units

    def create_upload_id(self) -> int:
        return self._writer_id << _UPLOAD_NONCE_BITS | secrets.randbits(_UPLOAD_NONCE_BITS)

    async def update(
        self,
        change: Callable[[Manifest], Manifest],
        precondition: Precondition | None = None,
        attachment: Attachment | None = None,
    ) -> Manifest:
        """Store `change(current)` and return it.

        `change` runs again after a conflict, possibly on its own result, so it must be idempotent.
        It returns its argument to write nothing. `attachment` applies only to a new sequence.
        """
        async with self._update_lock:
            # An upload has just read the manifest, and its commit fails if that is outdated.
            cached = self._cached if attachment else None
            if cached and change(cached.manifest).sequence == cached.manifest.sequence:
                cached = None
            while True:
                current, cached = cached or await self._read_version(), None
                changed = change(current.manifest)
                expected = {**await precondition()} if precondition else {}
                if changed == current.manifest:
                    return changed
                writes: Mapping[str, bytes] = {}
                if attachment and changed.sequence > current.manifest.sequence:
                    comparisons, writes = await attachment()
                    expected |= comparisons
                if await self._commit(changed, current, expected, writes):
                    return changed

    async def _read_version(self) -> _Version:
        if (cached := self._cached) and (item := await self._store.get(REVISION_KEY)):
            if item.revision == cached.revision:
                return cached
            if cached.checkpoint_digest is not None:
                delta = codec.decode(item.value, _Delta)
                if delta.checkpoint_digest == cached.checkpoint_digest:
                    manifest = delta.apply_changes(cached.checkpoint)
                    self._cached = cached._replace(manifest=manifest, revision=item.revision)
                    return self._cached
        while True:
            checkpoint_item, delta_item = await self._store.get_many([MANIFEST_KEY, REVISION_KEY])
            if checkpoint_item:
                self._cached = _decode_version(checkpoint_item, delta_item)
                return self._cached
            manifest = create_manifest(self._get_worker_hosts())
            await self._store.commit({MANIFEST_KEY: ABSENT}, _encode_checkpoint(manifest))

    async def _commit(
        self,
        manifest: Manifest,
        base: _Version,
        expected: Mapping[str, int],
        further_writes: Mapping[str, bytes],
    ) -> bool:
        writes = _encode_delta(manifest, base) or _encode_checkpoint(manifest)
        revision = await self._store.commit(
            {**expected, REVISION_KEY: base.revision}, {**further_writes, **writes}
        )
        if revision is None:
            return False
        if MANIFEST_KEY in writes:
            digest = xxh3_64_intdigest(writes[MANIFEST_KEY])
            base = base._replace(checkpoint=manifest, checkpoint_digest=digest)
        self._cached = base._replace(manifest=manifest, revision=revision)
        return True
