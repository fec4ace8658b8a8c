"""Copies the ledger to the workers before a reply leaves. See journal/ledger-replica.md.

It is best effort, because rounds must continue without workers. A restored site checks a replica
against the alliance's log before it relies on it.
"""

import asyncio
import contextlib
import threading
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Opening, list_queries
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.messages import Proposal
from fedlabel.core.snapshots import compute_accounting_digest
from fedlabel.core.state import PublicState, apply_action, apply_results
from fedlabel.errors import UnavailableError
from fedlabel.learning.planner import plan_abort
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.services.web.concurrency import CoalescedRead
from fedlabel.services.worker.client.links import WorkerLinks
from fedlabel.services.worker.ledger_replica import (
    LEDGER_READ_PATH,
    LEDGER_WRITE_PATH,
    LedgerFiles,
    LedgerReplica,
)
from fedlabel.services.worker.manifest import ManifestStore
from fedlabel.storage.store.interface import Store

_MAX_WORKER_COUNT = 4
_MAX_FILE_COUNT = 128
_WAIT_SECONDS = 3.0
_LABEL_WAIT_SECONDS = 0.08
"""A label step's changes grow with imports, so a longer wait would show in the reply's time."""
_WRITE_TIMEOUT_SECONDS = 30.0


def get_label_bounds(public: PublicState) -> tuple[int, int]:
    return public.label_charge_bound, public.label_decay_bound


def _get_wait_seconds(public: PublicState) -> float:
    reads_labels = any(isinstance(item, LabelQuery) for item in list_queries(public.pending_query))
    is_held = reads_labels and public.get_federation().timing.has_planned_holds
    return _LABEL_WAIT_SECONDS if is_held else _WAIT_SECONDS


def _compute_closed_digest(public: PublicState) -> bytes:
    """Return the digest of `public` after the abort that a restore causes in an open round."""
    if public.round is None:
        return public.digest
    abort = Proposal(codec.encode(plan_abort(public)))
    aborted = apply_action(apply_results(public, abort.entry), abort.entry, abort.digest)
    return compute_accounting_digest(aborted)


def create_replica(state: SiteState, opening: Opening | None = None) -> LedgerReplica:
    position = state.public.next_index, (opening or state.public).round_index
    digest = _compute_closed_digest(state.public) if state.can_attest else b""
    return LedgerReplica(
        state.ledger,
        position,
        get_label_bounds(state.public),
        state_digest=digest,
        has_label_cutoff=bool(state.public.round and state.public.round.has_label_step),
    )


def _read_local_replicas(data_directory: Path) -> list[LedgerReplica]:
    """Return nothing after an error or a timeout: a worker with a failed disk must be removable."""
    replicas: list[LedgerReplica] = []

    def read_replicas() -> None:
        with contextlib.suppress(OSError):
            replicas.extend(LedgerFiles(data_directory).read_replicas())

    # A blocked thread of an executor would keep the process from exiting.
    thread = threading.Thread(target=read_replicas, daemon=True)
    thread.start()
    thread.join(_WRITE_TIMEOUT_SECONDS)
    return replicas.copy()


async def transfer_replica(links: WorkerLinks, removed_worker: str, data_directory: Path) -> None:
    """Copy the newest readable replica to the listed workers. Raise if none of them stores it.

    `removed_worker` may be down, so its `data_directory` on this host is read too.
    """
    workers = links.list_worker_names()
    replicas = await asyncio.to_thread(_read_local_replicas, data_directory)
    for worker in {removed_worker, *workers}:
        with contextlib.suppress(UnavailableError):
            replicas += await links.call(
                worker, LEDGER_READ_PATH, None, list[LedgerReplica], _WRITE_TIMEOUT_SECONDS
            )
    if not replicas:
        return
    newest = max(replicas, key=lambda replica: replica.position)
    writes = [
        links.call(worker, LEDGER_WRITE_PATH, newest, int, _WRITE_TIMEOUT_SECONDS)
        for worker in workers[:_MAX_WORKER_COUNT]
    ]
    results = await asyncio.gather(*writes, return_exceptions=True)
    if not any(isinstance(result, int) for result in results):
        raise UnavailableError(f"no remaining worker stored the ledger replica: {results[0]}")


class LedgerReplicator:
    def __init__(self, store: Store, links: WorkerLinks) -> None:
        self._links = links
        self._manifests = ManifestStore(store, links.get_worker_hosts)
        self._latest = create_replica(SiteState())
        self._writers: dict[str, CoalescedRead[None]] = {}
        self._stored: dict[str, tuple[LedgerReplica, int]] = {}
        """What each worker has acknowledged, and its number of files."""

    async def replicate_ledger(self, state: SiteState, opening: Opening | None) -> None:
        """Return once one worker has stored the ledger of `state`, or none can in time."""
        manifest = await self._manifests.read_at_least(state.ledger.pins.get_last_sequence())
        if manifest.suspended_at is not None:  # `resume-uploads` may have followed the cached one.
            manifest = await self._manifests.read()
        replica = replace(
            create_replica(state, opening),
            pool_id=manifest.pool_id,
            sequence=manifest.sequence,
            fingerprint_counts=manifest.count_fingerprints(),
            shared_sequence=manifest.shared_sequence,
            are_uploads_suspended=manifest.suspended_at is not None,
        )
        self._latest = max(replica, self._latest, key=lambda item: item.position)
        writes = [
            self._writers.setdefault(name, CoalescedRead(partial(self._write, name))).start_read()
            for name in self._links.list_worker_names()[:_MAX_WORKER_COUNT]
        ]
        for write in asyncio.as_completed(writes, timeout=_get_wait_seconds(state.public)):
            with contextlib.suppress(TimeoutError, UnavailableError):
                await write
                return

    async def _write(self, worker: str) -> None:
        replica, (base, file_count) = self._latest, self._stored.get(worker, (None, 0))
        if base and base.position == replica.position:
            return
        send = partial(self._links.call, worker, LEDGER_WRITE_PATH)
        if base:
            changes = await asyncio.to_thread(replica.extract_changes, base)
            file_count = await send(changes, int, _WRITE_TIMEOUT_SECONDS)
        # The limits differ, so that another worker can answer while one receives a whole ledger.
        if not 0 < file_count < _MAX_FILE_COUNT + 9 * list(self._writers).index(worker):
            file_count = await send(replica, int, _WRITE_TIMEOUT_SECONDS)
        self._stored[worker] = replica, file_count
