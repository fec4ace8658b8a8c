"""Keeps a worker's files equal to its assignment: repair, scrubbing and garbage collection."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import Sequence
from pathlib import Path

import aiohttp

from fedlabel.core import codec
from fedlabel.errors import FedlabelError, NotFoundError
from fedlabel.learning.model.scorer import Scorer
from fedlabel.services.web.concurrency import map_concurrently, run_periodically
from fedlabel.services.worker.messages import SCORER_PATH, Assignment, Heartbeat, WorkerReport
from fedlabel.services.worker.server.background_encoding import BackgroundEncoder
from fedlabel.services.worker.server.logged_storage import LoggedStorage
from fedlabel.services.worker.storage import is_fenced, parse_file_name
from fedlabel.services.worker.transport import download_body, get_segment_url_path, send_request
from fedlabel.storage.pool.cache import CACHE_DIRECTORY_NAME, EncodedCache

RECONCILE_INTERVAL_SECONDS = 1.0
REPAIR_TRANSFER_COUNT = 4
SCRUB_INTERVAL_SECONDS = 600.0
MAINTAINER_TIMEOUT_SECONDS = 5.0
SCRUB_BYTES_PER_SECOND = 8_000_000
DELETED_BYTES_PER_SECOND = 1_000_000_000
"""A file system that discards many freed blocks at once delays every sync on its disk."""

_logger = logging.getLogger(__name__)


class Replica:
    def __init__(self, data_directory: Path, session: aiohttp.ClientSession) -> None:
        cache_directory = data_directory / CACHE_DIRECTORY_NAME
        self.storage = LoggedStorage(data_directory)
        self.cache = EncodedCache(cache_directory)
        self.encoder = BackgroundEncoder(self.storage, self.cache, cache_directory)
        self._session = session
        self._assignment: Assignment | None = None
        self._fencing_token = secrets.randbits(63)
        self._heartbeat_times: dict[str, float] = {}
        self._previously_listed: set[str] = set()

    def handle_heartbeat(self, heartbeat: Heartbeat) -> WorkerReport:
        """Adopt the assignment unless it may be older than the current one.

        The token changes with every assignment and restart. A matching token therefore proves that
        the manifest was read after both, so a paused site server cannot cause a deletion.
        """
        assignment = heartbeat.assignment
        if heartbeat.fencing_token == self._fencing_token and assignment != self._assignment:
            self._assignment = assignment
            self._fencing_token = secrets.randbits(63)
        missing = frozenset(
            name for name in assignment.list_file_names() if not self.storage.is_verified(name)
        )
        adopted_shards = (
            {shard.index for shard in self._assignment.shards} if self._assignment else ()
        )
        return WorkerReport(
            fencing_token=self._fencing_token,
            maintainer=self._elect_maintainer(heartbeat.server_name),
            complete_shards=frozenset(
                shard.index
                for shard in assignment.shards
                if shard.index in adopted_shards and missing.isdisjoint(shard.file_names)
            ),
            missing_file_names=missing,
            is_writable=self.storage.is_writable,
            free_bytes=self.storage.get_free_bytes(),
            corrupt_segment_count=self.storage.corrupt_count,
            unencoded_segment_count=len(self.encoder.list_pending_names(assignment)),
        )

    async def run_maintenance(self) -> None:
        await asyncio.gather(
            run_periodically("repair", self.reconcile_files, RECONCILE_INTERVAL_SECONDS),
            run_periodically("encoding", self.encode_files, RECONCILE_INTERVAL_SECONDS),
            run_periodically("scrubbing", self.scrub_files, SCRUB_INTERVAL_SECONDS),
        )

    async def reconcile_files(self) -> None:
        """Delete garbage, then copy every missing or corrupt file from another replica."""
        assignment = self._assignment
        if assignment is None:
            return
        await asyncio.to_thread(self._collect_garbage, assignment)
        missing = await asyncio.to_thread(self._find_missing, assignment)
        failed_urls: set[str] = set()

        async def repair_file(file: tuple[str, Sequence[str]]) -> None:
            name, peer_urls = file
            if not failed_urls or assignment is self._assignment:
                for url in sorted(peer_urls, key=failed_urls.__contains__):
                    if await self._copy_file(name, url):
                        return
                    failed_urls.add(url)

        files = [
            (name, shard.peer_urls)
            for shard in assignment.shards
            for name in missing.intersection(shard.file_names)
        ]
        await map_concurrently(repair_file, files, REPAIR_TRANSFER_COUNT)

    async def encode_files(self) -> None:
        """Encode new segments and second replicas before a round or a failover needs them."""
        await self.encoder.encode_files(self._assignment)

    async def scrub_files(self) -> None:
        """Recompute all checksums at a limited rate, to find corruption that `stat` cannot show."""
        for name in self._assignment.list_file_names() if self._assignment else []:
            with contextlib.suppress(NotFoundError):
                byte_count = (await asyncio.to_thread(self.storage.verify, name)).byte_count
                await asyncio.sleep(byte_count / SCRUB_BYTES_PER_SECOND)

    def _elect_maintainer(self, server_name: str) -> str:
        now = time.monotonic()
        self._heartbeat_times[server_name] = now
        return min(
            name
            for name, heartbeat_time in self._heartbeat_times.items()
            if now - heartbeat_time < MAINTAINER_TIMEOUT_SECONDS
        )

    def _collect_garbage(self, assignment: Assignment) -> None:
        """Delete files that have left the manifest, or that can no longer enter it."""
        listed = set(assignment.list_file_names())
        unlisted = set(self.storage.list_names(assignment.pool_id)) - listed
        garbage = {
            name
            for name in unlisted
            if name in self._previously_listed or is_fenced(name, assignment.epoch)
        }
        garbage.update(*map(self.storage.list_names, assignment.obsolete_pool_ids))
        # An upload that arrived after an erasure's last search is never listed.
        has_uncommitted = not self._previously_listed.issuperset(garbage)
        self.storage.delete_logged(garbage, is_purge_due=has_uncommitted)
        for name in garbage:
            time.sleep(self.storage.delete(name) / DELETED_BYTES_PER_SECOND)
        uncommitted = unlisted - garbage
        if garbage or listed != self._previously_listed:
            self.cache.retain({parse_file_name(name).digest for name in listed | uncommitted})
        self._previously_listed = listed

    def _find_missing(self, assignment: Assignment) -> set[str]:
        missing = set()
        for name in assignment.list_file_names():
            try:
                self.storage.open(name)
            except NotFoundError:
                missing.add(name)
        return missing

    async def _copy_file(self, name: str, peer_url: str) -> bool:
        try:
            data = await download_body(self._session, peer_url + get_segment_url_path(name))
            # Cache entries may have been computed from a corrupt copy.
            await asyncio.to_thread(self.encoder.discard_file, name)
            await asyncio.to_thread(self.storage.write, name, [data])
            if self.encoder.scorer is None:
                # A new worker has seen no scan, and its first one must not wait for the encoding.
                reply = await send_request(self._session, "GET", peer_url + SCORER_PATH)
                scorers = codec.decode(reply, list[Scorer])
                self.encoder.scorer = self.encoder.scorer or next(iter(scorers), None)
        except FedlabelError as error:
            _logger.debug("cannot copy segment %s: %s", name, error)
            return False
        return True
