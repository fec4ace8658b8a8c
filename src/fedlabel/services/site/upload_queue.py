"""Commits the small files that arrive during one commit together in the next, or refuses them."""

import asyncio
import collections
import functools
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple, NoReturn

import msgspec

from fedlabel.services.web.accounts import Account
from fedlabel.services.web.problems import RateLimitError, UnauthorizedError
from fedlabel.services.worker.client.ingestion import MAX_SMALL_BATCH_ROW_COUNT
from fedlabel.storage.tables.feature_order import FeatureOrder
from fedlabel.storage.tables.frames import FrameBatch, IngestResult
from fedlabel.storage.tables.small_files import DecodedFile, decode_file, parse_joined_files

MAX_PARSE_SECONDS = 0.1
"""CPU time for the files of one group. It bounds the wait of the first of them."""
MAX_QUEUE_SECONDS = 0.3
"""Under overload, a file that has waited longer is refused."""
OVERLOAD_MESSAGE = "uploads arrive faster than this server stores them; retry"
MAX_FULL_GROUP_COUNT = 3
"""This many consecutive groups that leave files in the queue are an overload, and not a burst."""


class Sender(msgspec.Struct, frozen=True):
    account: Account
    omitted_count: int
    """The invalid rows that it removed from the file."""


GroupWriter = Callable[[list[FrameBatch], list[Sender]], Awaitable[list[IngestResult]]]
"""Commits batches atomically, or raises `UnauthorizedError` if an account was revoked."""


class SmallFile(NamedTuple):
    content: bytes
    order: FeatureOrder
    sender: Sender
    arrival_time: float


class _QueuedFile(NamedTuple):
    file: SmallFile
    result: asyncio.Future[IngestResult | None]


class UploadQueue:
    """Parses on the event loop between two commits. A thread would compete for the GIL."""

    def __init__(self, write_group: GroupWriter, feature_count: int) -> None:
        self._write_group = write_group
        self._feature_count = feature_count
        self._files: collections.deque[_QueuedFile] = collections.deque()
        self._has_files = asyncio.Event()
        self._full_group_count = 0

    async def ingest_file(self, file: SmallFile) -> IngestResult | None:
        """Return `None`, and store nothing, unless `file` is one chunk with few rows."""
        queued = _QueuedFile(file, asyncio.Future())
        self._files.append(queued)
        self._has_files.set()
        return await queued.result

    async def run_commits(self) -> NoReturn:
        while True:
            await self._has_files.wait()
            if self._full_group_count >= MAX_FULL_GROUP_COUNT:
                self._refuse_old_files()
            group = _validate_files(self._decode_files())
            self._full_group_count += 1
            if not self._files:
                self._has_files.clear()
                self._full_group_count = 0
            if group:
                await self._commit_group(group)
            await asyncio.sleep(0)  # The replies are sent before the next group is decoded.

    def _refuse_old_files(self) -> None:
        min_arrival_time = time.monotonic() - MAX_QUEUE_SECONDS
        while len(self._files) > 1 and self._files[0].file.arrival_time < min_arrival_time:
            self._files.popleft().result.set_exception(RateLimitError(OVERLOAD_MESSAGE))

    def _decode_files(self) -> list[tuple[_QueuedFile, DecodedFile]]:
        """Set the result of each file that is unreadable or large, and return the others."""
        group, deadline = [], time.thread_time() + MAX_PARSE_SECONDS
        create_rule = functools.cache(FeatureOrder.create_rule)
        while self._files:
            file, result = queued = self._files.popleft()
            try:
                rule, max_row_count = create_rule(file.order), MAX_SMALL_BATCH_ROW_COUNT
                if decoded := decode_file(file.content, self._feature_count, rule, max_row_count):
                    group.append((queued, decoded))
                else:
                    result.set_result(None)
            except Exception as error:
                result.set_exception(error)
            if time.thread_time() >= deadline:
                break
        return group

    async def _commit_group(self, group: Sequence[tuple[_QueuedFile, FrameBatch]]) -> None:
        senders = [queued.file.sender for queued, _ in group]
        try:
            results = await self._write_group([batch for _, batch in group], senders)
        except Exception as error:
            accounts = {sender.account for sender in senders}
            if isinstance(error, UnauthorizedError) and len(accounts) > 1:
                for account in accounts:
                    own = [item for item in group if item[0].file.sender.account == account]
                    await self._commit_group(own)
                return
            for queued, _ in group:
                queued.result.set_exception(error)
            return
        for (queued, _), result in zip(group, results, strict=True):
            queued.result.set_result(result)


def _validate_files(
    group: Sequence[tuple[_QueuedFile, DecodedFile]],
) -> list[tuple[_QueuedFile, FrameBatch]]:
    """Set the error of each invalid file, and return the others."""
    valid = []
    joined = parse_joined_files([decoded for _, decoded in group])
    for index, (queued, decoded) in enumerate(group):
        try:
            batch = joined[index] if index in joined else decoded.parse_rows()
            valid.append((queued, queued.file.order.align_batch(batch)))
        except Exception as error:
            queued.result.set_exception(error)
    return valid
