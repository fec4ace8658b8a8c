"""Request bodies, read within size and time limits."""

import asyncio
import contextlib
import secrets
import shutil
import zlib
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import NamedTuple

from aiohttp import web
from aiohttp.http import HttpProcessingError

from fedlabel.errors import InvalidInputError, TooLargeError, UnavailableError
from fedlabel.services.web.concurrency import PriorityGate
from fedlabel.services.web.problems import (
    CSV_TYPE,
    JSON_TYPE,
    MAX_SMALL_UPLOAD_BYTES,
    MAX_UPLOAD_QUEUE_SECONDS,
    PARQUET_TYPE,
    RateLimitError,
    UnsupportedMediaTypeError,
)

MAX_JSON_BYTES = 16 * 1024
MAX_ACTIVE_UPLOAD_COUNT = 4
MAX_UPLOAD_COUNT = 64
"""Active and queued uploads at one replica."""
MAX_SMALL_UPLOAD_COUNT = 512
"""Small uploads stay in memory and never queue behind large ones."""
MAX_SMALL_CONTENT_BYTES = 1024**2
_MAX_CONTENT_BYTES = 512 * 1024**2
"""Of the small bodies in memory, which count as the largest small one, and of the large ones."""
_CHUNK_TIMEOUT_SECONDS = 30
_MAX_DECOMPRESSED_CHUNK_BYTES = 1 << 18
_WINDOW_BITS = {"gzip": 31, "x-gzip": 31, "deflate": 15}
"""The `wbits` of zlib for each Content-Encoding."""
_MAX_PAUSE_SECONDS = 0.02
"""For each chunk of a large upload, so that experts' requests cannot starve it."""


async def _receive_chunks(request: web.Request) -> AsyncIterator[bytes]:
    while True:
        try:
            async with asyncio.timeout(_CHUNK_TIMEOUT_SECONDS):
                chunk = await request.content.readany()
        except OSError as error:
            raise UnavailableError("the request body stopped before its end") from error
        except (HttpProcessingError, web.RequestPayloadError) as error:
            raise InvalidInputError("the request body has an invalid encoding") from error
        if not chunk:
            return
        yield chunk


async def _decompress_chunks(chunks: AsyncIterator[bytes], encoding: str) -> AsyncIterator[bytes]:
    """aiohttp's own decompression accepts a gzip stream that lacks its end and its checksum."""
    if encoding not in _WINDOW_BITS:
        raise UnsupportedMediaTypeError(f"Content-Encoding is {encoding[:40]!r}; use gzip or none")
    decompressor = zlib.decompressobj(_WINDOW_BITS[encoding])
    async for data in chunks:
        while data:
            if decompressor.eof:  # A gzip file may have several members.
                decompressor = zlib.decompressobj(_WINDOW_BITS[encoding])
            try:
                chunk = decompressor.decompress(data, _MAX_DECOMPRESSED_CHUNK_BYTES)
            except zlib.error as error:
                raise InvalidInputError(f"the request body is not {encoding}: {error}") from error
            data = decompressor.unused_data if decompressor.eof else decompressor.unconsumed_tail
            yield chunk
            await asyncio.sleep(0)  # One received chunk can hold thousands of members.
    if not decompressor.eof:
        raise InvalidInputError(f"the request body's {encoding} stream is truncated; resend it")


def _check_size(byte_count: int, max_bytes: int) -> None:
    if byte_count > max_bytes:
        raise TooLargeError(f"the request body exceeds the limit of {max_bytes:,} bytes")


async def _limit_chunks(chunks: AsyncIterator[bytes], max_bytes: int) -> AsyncIterator[bytes]:
    byte_count = 0
    async for chunk in chunks:
        _check_size(byte_count := byte_count + len(chunk), max_bytes)
        yield chunk


def _iterate_chunks(request: web.Request, max_bytes: int) -> AsyncIterator[bytes]:
    _check_size(request.content_length or 0, max_bytes)
    chunks = _limit_chunks(_receive_chunks(request), max_bytes)
    encoding = request.headers.get("Content-Encoding", "").lower()
    if encoding in ("", "identity") or not request.body_exists:
        return chunks
    return _limit_chunks(_decompress_chunks(chunks, encoding), max_bytes)


async def read_body(request: web.Request, max_bytes: int) -> bytes:
    return b"".join([chunk async for chunk in _iterate_chunks(request, max_bytes)])


class SpooledBody(NamedTuple):
    """The content of a small body, or the path that `transfer` writes and unlinks if it fails."""

    source: Path | bytes
    byte_count: int | None
    """The final size, if the headers give it."""
    transfer: asyncio.Task[None] | None = None

    async def wait_for_file(self) -> Path | bytes:
        if self.transfer is not None:
            await self.transfer
        return self.source


async def _write_body(request: web.Request, max_bytes: int, path: Path, gate: PriorityGate) -> None:
    try:
        with _translate_os_error(), path.open("ab") as file:
            async for chunk in _iterate_chunks(request, max_bytes):
                await asyncio.to_thread(file.write, chunk)
                await gate.wait_until_idle(_MAX_PAUSE_SECONDS)
    except Exception:
        await asyncio.to_thread(path.unlink)
        raise


@contextlib.contextmanager
def _translate_os_error() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"cannot spool the upload: {error.strerror}") from error


def _get_file_size(request: web.Request) -> int | None:
    """Return the size of a file body, if the headers give it."""
    if request.content_type == JSON_TYPE or request.content_type.startswith("multipart/"):
        raise UnsupportedMediaTypeError(
            f"Content-Type is {request.content_type}; "
            f"send the file itself as the body, as {PARQUET_TYPE} or {CSV_TYPE}"
        )
    return None if "Content-Encoding" in request.headers else request.content_length


class UploadSpool:
    """Writes large file bodies to disk, so that memory use does not depend on their size."""

    def __init__(self, directory: Path) -> None:
        shutil.rmtree(directory, ignore_errors=True)
        self._directory = directory
        self._semaphore = asyncio.Semaphore(MAX_ACTIVE_UPLOAD_COUNT)
        self._upload_counts = Counter[bool]()
        """Keyed by whether the upload is small."""
        self._content_bytes = Counter[bool]()
        """Keyed by whether the body is small."""
        self.gate = PriorityGate()

    @contextlib.asynccontextmanager
    async def receive_content(self, request: web.Request, max_bytes: int) -> AsyncIterator[bytes]:
        """Hold a file body in memory. Large uploads pause for a small one."""
        byte_count = min(_get_file_size(request) or max_bytes, max_bytes)
        byte_count = max(byte_count, MAX_SMALL_CONTENT_BYTES)
        is_small = byte_count == MAX_SMALL_CONTENT_BYTES
        if self._content_bytes[is_small] + byte_count > _MAX_CONTENT_BYTES:
            raise RateLimitError("too many concurrent requests with a file")
        self._content_bytes[is_small] += byte_count
        try:
            with self.gate.prioritize_request() if is_small else contextlib.nullcontext():
                yield await read_body(request, max_bytes)
        finally:
            self._content_bytes[is_small] -= byte_count

    @contextlib.asynccontextmanager
    async def receive_file(
        self, request: web.Request, max_bytes: int, *, admits_small: bool
    ) -> AsyncIterator[SpooledBody]:
        """The block ends with the transfer, whose error replaces any that the block raised.

        With `admits_small`, a small body skips the queue, so the block must bound its own memory.
        """
        byte_count = _get_file_size(request)
        is_small = admits_small and byte_count is not None and byte_count <= MAX_SMALL_UPLOAD_BYTES
        max_count = MAX_SMALL_UPLOAD_COUNT if is_small else MAX_UPLOAD_COUNT
        if self._upload_counts[is_small] >= max_count:
            raise RateLimitError(f"more than {max_count} concurrent uploads")
        self._upload_counts[is_small] += 1
        try:
            if is_small:
                yield SpooledBody(await read_body(request, max_bytes), byte_count)
            else:
                async with self._spool_body(request, max_bytes) as (path, transfer):
                    yield SpooledBody(path, byte_count, transfer)
        finally:
            self._upload_counts[is_small] -= 1

    @contextlib.asynccontextmanager
    async def _spool_body(
        self, request: web.Request, max_bytes: int
    ) -> AsyncIterator[tuple[Path, asyncio.Task[None]]]:
        path = self._directory / secrets.token_hex(8)
        try:
            async with self._wait_in_queue():
                with _translate_os_error():
                    await asyncio.to_thread(self._create_file, path)
                transfer = asyncio.create_task(_write_body(request, max_bytes, path, self.gate))
                try:
                    yield path, transfer
                except asyncio.CancelledError:
                    transfer.cancel()
                    raise
                finally:
                    await transfer
        finally:
            await asyncio.to_thread(path.unlink, missing_ok=True)

    @contextlib.asynccontextmanager
    async def _wait_in_queue(self) -> AsyncIterator[None]:
        """Uploads become active in the order of their arrival."""
        try:
            async with asyncio.timeout(MAX_UPLOAD_QUEUE_SECONDS):
                await self._semaphore.acquire()
        except TimeoutError as error:
            raise RateLimitError(
                f"the upload has waited for {MAX_UPLOAD_QUEUE_SECONDS:.0f} s behind others; "
                "send fewer files at once"
            ) from error
        try:
            yield
        finally:
            self._semaphore.release()

    def _create_file(self, path: Path) -> None:
        self._directory.mkdir(mode=0o700, exist_ok=True)
        path.touch(mode=0o600)
