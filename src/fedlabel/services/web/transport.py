"""Synchronous HTTPS requests with failover over the replicas of one service."""

import contextlib
import functools
import io
import math
import re
import secrets
import ssl
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent import futures
from http import HTTPStatus
from pathlib import Path
from typing import BinaryIO, NamedTuple

import msgspec
import urllib3

from fedlabel.errors import EarlyClaimError, InvalidInputError, UnavailableError
from fedlabel.services.web.problems import (
    CSV_TYPE,
    JSON_TYPE,
    MAX_SMALL_UPLOAD_BYTES,
    MAX_UPLOAD_QUEUE_SECONDS,
    PARQUET_TYPE,
    REQUEST_ID_HEADER,
    REVISION_HEADER,
    StaleRevisionError,
    parse_error,
)
from fedlabel.storage.node.files import FileVersion, get_file_version

_CHUNK_BYTES = 1 << 20
_PARQUET_MAGIC = b"PAR1"
_PARQUET_TRAILER_BYTES = 8
_MIN_FOOTER_BYTES = 1 << 16
"""Arrow starts by reading this much from the end of a file."""
_MIN_FOOTER_FIRST_BYTES = 16 << 20
_MAX_IDLE_CONNECTIONS = 32
_MIN_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 0.25
_PROBE_INTERVAL_SECONDS = 0.5
_PROBE_TIMEOUT_SECONDS = 1.5
_MIN_PROCESSED_BYTES_PER_SECOND = 2_000_000
_BEARER_TOKEN_PATTERN = re.compile(r"[A-Za-z0-9._~+/=-]+")


class Body(NamedTuple):
    """A request body that can be sent more than once."""

    content_type: str
    byte_count: int
    open_content: Callable[[], bytes | Iterable[bytes]]
    footer_bytes: int = 0
    """The number of bytes that were moved from the end of the file to its start."""

    @classmethod
    def from_json(cls, document: object) -> "Body":
        data = msgspec.json.encode(document)
        return cls(JSON_TYPE, len(data), lambda: data)

    @property
    def processing_seconds(self) -> float:
        """The time that a server gets to parse and store an upload of this size."""
        return 30.0 + self.byte_count / _MIN_PROCESSED_BYTES_PER_SECOND

    @property
    def queue_seconds(self) -> float:
        """The time for which a healthy server may leave an upload of this size unread."""
        return MAX_UPLOAD_QUEUE_SECONDS if self.byte_count > MAX_SMALL_UPLOAD_BYTES else 0.0


class FileChangedError(InvalidInputError):
    """Interrupts a request before its body is complete, so that no cut-off value is stored."""


def create_file_body(
    source: str | Path | bytes,
    on_progress: Callable[[int], None] | None,
    *,
    footer_first: bool = False,
) -> Body:
    """Return a body that streams a Parquet or CSV file, given as a path or as its content."""

    def open_file() -> BinaryIO:
        try:
            return io.BytesIO(source) if isinstance(source, bytes) else Path(source).open("rb")
        except OSError as error:
            raise InvalidInputError(f"cannot read {source!s}: {error.strerror}") from error

    def get_version(file: BinaryIO) -> FileVersion | None:
        return None if isinstance(source, bytes) else get_file_version(file.fileno())

    def iterate_chunks() -> Iterator[bytes]:
        footer_start, sent_count = byte_count - footer_bytes, 0
        with open_file() as file:
            for start, end in (footer_start, byte_count), (0, footer_start):
                file.seek(start)
                while file.tell() < end:
                    chunk = file.read(min(_CHUNK_BYTES, end - file.tell()))
                    if not chunk or get_version(file) != version:
                        raise FileChangedError(
                            f"{source!s} changed during its upload; send it again once it is "
                            "complete"
                        )
                    sent_count += len(chunk)
                    if on_progress is not None:  # It can raise to keep `chunk` from being sent.
                        on_progress(sent_count)
                    yield chunk

    if not isinstance(source, bytes) and "=" in str(Path(source).absolute()):
        from fedlabel.storage.tables.source import check_group_partition  # It loads Arrow.

        check_group_partition(Path(source))
    with open_file() as file:
        version = get_version(file)
        is_parquet = file.read(len(_PARQUET_MAGIC)) == _PARQUET_MAGIC
        byte_count = file.seek(0, io.SEEK_END)
        moves_footer = footer_first and is_parquet and byte_count >= _MIN_FOOTER_FIRST_BYTES
        footer_bytes = min(_read_footer_size(file), byte_count) if moves_footer else 0
    return Body(PARQUET_TYPE if is_parquet else CSV_TYPE, byte_count, iterate_chunks, footer_bytes)


def _read_footer_size(file: BinaryIO) -> int:
    """A Parquet file ends with its metadata, the metadata's size in 4 bytes, and the magic."""
    file.seek(-_PARQUET_TRAILER_BYTES, io.SEEK_END)
    return max(_MIN_FOOTER_BYTES, int.from_bytes(file.read(4), "little") + _PARQUET_TRAILER_BYTES)


def _create_abortable_body(body: Body, aborted: threading.Event) -> Body:
    """Return a copy of `body` that raises instead of sending a chunk read after `aborted` is set.

    The error closes the connection, so that the server sees an incomplete body.
    """

    def iterate_chunks(chunks: Iterator[bytes]) -> Iterator[bytes]:
        while True:
            chunk = None if aborted.is_set() else next(chunks, None)
            if aborted.is_set():
                raise UnavailableError("the request was abandoned")
            if chunk is None:
                return
            yield chunk

    def open_content() -> bytes | Iterable[bytes]:
        content = body.open_content()
        return content if isinstance(content, bytes) else iterate_chunks(iter(content))

    return body._replace(open_content=open_content)


def _create_tls_context(ca_file: str | Path | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise InvalidInputError(f"cannot load ca_file {ca_file}: {error.strerror}") from error


def _describe_failure(error: BaseException) -> str:
    """Return the innermost cause, without urllib3's connection pool prefixes."""
    while error.__cause__ is not None:
        error = error.__cause__
    return getattr(error, "strerror", None) or str(error)


class _Request(NamedTuple):
    method: str
    path: str
    body: Body | None = None
    request_id: str | None = None
    revision: int | None = None
    queue_seconds: float = 0.0


_Sender = Callable[[str, _Request, float], bytes]


class _CertificateError(UnavailableError):
    """A replica's certificate failed verification. Another replica's may still be valid."""


class ReplicaTransport:
    """Sends each request to the replica that answered last, and then to the others in turn."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        ca_file: str | Path | None,
        retry_seconds: float,
        request_timeout_seconds: float,
        first_timeout_seconds: float = math.inf,
    ) -> None:
        """Given several `urls`, each first gets at most `first_timeout_seconds` to answer."""
        if not urls or not all(url.startswith("https://") for url in urls):
            raise InvalidInputError(f"urls must be one or more https:// URLs, not {list(urls)}")
        if not _BEARER_TOKEN_PATTERN.fullmatch(token):
            raise InvalidInputError("token is empty or contains characters that no token has")
        self._urls = [url.rstrip("/") for url in urls]
        self._authorization = f"Bearer {token}"
        self._retry_seconds = retry_seconds
        self._request_timeout_seconds = request_timeout_seconds
        self._first_timeout_seconds = first_timeout_seconds if len(urls) > 1 else math.inf
        self._preferred_index = 0
        self._revision = 0
        self._write_queue_lock = threading.Lock()
        self._last_write_end: threading.Event | None = None
        self._pools = urllib3.PoolManager(
            maxsize=_MAX_IDLE_CONNECTIONS, retries=False, ssl_context=_create_tls_context(ca_file)
        )

    def close(self) -> None:
        self._pools.clear()

    def send(
        self,
        method: str,
        path: str,
        body: Body | None = None,
        wait_seconds: float = 0.0,
        *,
        may_overwrite: bool = True,
        queue_seconds: float = 0.0,
    ) -> bytes:
        """Return the body of a successful response. `wait_seconds` extends the request timeout.

        `queue_seconds` extends it further while the replica passes health checks.
        A write that `may_overwrite` another names a revision, so that it cannot apply late.
        """
        request_id = None if method == "GET" else secrets.token_urlsafe(12)
        request = _Request(method, path, body, request_id, queue_seconds=queue_seconds)
        is_conditional = method != "GET" and may_overwrite
        is_queued = is_conditional and not wait_seconds
        with self._enqueue_write() if is_queued else contextlib.nullcontext():
            return self._send_with_retries(request, wait_seconds, is_conditional)

    @contextlib.contextmanager
    def _enqueue_write(self) -> Iterator[None]:
        """Wait up to `retry_seconds` for earlier writes, as each would get this one a 412.

        A lock is unfair, and would let some threads starve.
        """
        with self._write_queue_lock:
            previous_end, end = self._last_write_end, threading.Event()
            self._last_write_end = end
        try:
            if previous_end:
                previous_end.wait(min(self._retry_seconds, threading.TIMEOUT_MAX))
            yield
        finally:
            end.set()

    def _send_with_retries(
        self, request: _Request, wait_seconds: float, is_conditional: bool
    ) -> bytes:
        full_timeout_seconds = self._request_timeout_seconds + wait_seconds
        timeout_seconds = min(full_timeout_seconds, self._first_timeout_seconds)
        deadline = time.monotonic() + self._retry_seconds
        backoff_seconds = _MIN_BACKOFF_SECONDS
        is_monitored = request.queue_seconds or (wait_seconds and self._urls[1:])
        send_once: _Sender = self._send_monitored if is_monitored else self._send_once
        if is_conditional:
            send_once = functools.partial(self._send_conditionally, send_once)
        while True:
            failures: dict[str, UnavailableError] = {}
            first_index = self._preferred_index
            for url in self._urls[first_index:] + self._urls[:first_index]:
                self._preferred_index = self._urls.index(url)
                try:
                    return send_once(url, request, timeout_seconds)
                except EarlyClaimError:
                    raise  # Every replica would give the same answer.
                except UnavailableError as error:
                    failures[url] = error
            is_untrusted = all(isinstance(error, _CertificateError) for error in failures.values())
            is_expired = time.monotonic() + backoff_seconds >= deadline
            if is_untrusted or (is_expired and timeout_seconds == full_timeout_seconds):
                reasons = "; ".join(f"{url}: {error}" for url, error in failures.items())
                raise UnavailableError(
                    f"no replica completed {request.method} {request.path} ({reasons})"
                )
            time.sleep(backoff_seconds)
            timeout_seconds = full_timeout_seconds
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)

    def _send_conditionally(
        self, send_once: _Sender, url: str, request: _Request, timeout_seconds: float
    ) -> bytes:
        """Send the last known revision, and after each 412 the revision of that response."""
        deadline, revision = time.monotonic() + timeout_seconds, self._revision
        while True:
            if request.body and request.body.content_type != JSON_TYPE:
                # The revision of a 412 is outdated once the file has been sent. No scope has
                # revision -1, so this fetches the current one without the file.
                try:
                    send_once(url, request._replace(body=None, revision=-1), timeout_seconds)
                except StaleRevisionError as error:
                    revision = error.revision
                except InvalidInputError:
                    pass  # A server that is not upgraded yet has no revisions, and found no file.
            try:
                return send_once(url, request._replace(revision=revision), timeout_seconds)
            except StaleRevisionError as error:
                if time.monotonic() >= deadline:
                    raise
                revision = error.revision

    def _send_monitored(self, url: str, request: _Request, timeout_seconds: float) -> bytes:
        """Abandon a long request if its replica fails a health check that another one passes.

        Also abandon it if the replica fails all health checks for `timeout_seconds`.
        """
        response: futures.Future[bytes] = futures.Future()
        aborted = threading.Event()
        if request.body:
            request = request._replace(body=_create_abortable_body(request.body, aborted))

        def send_request() -> None:
            try:
                response.set_result(self._send_once(url, request, timeout_seconds))
            except Exception as error:
                response.set_exception(error)

        # An executor's thread would delay the exit of the process until its timeout.
        threading.Thread(target=send_request, daemon=True).start()
        deadline = time.monotonic() + timeout_seconds
        try:
            while not futures.wait([response], _PROBE_INTERVAL_SECONDS).done:
                if self._is_healthy(url) or response.done():
                    deadline = time.monotonic() + timeout_seconds
                elif time.monotonic() > deadline or any(
                    map(self._is_healthy, {*self._urls} - {url})
                ):
                    raise UnavailableError("it stopped answering health checks")
        finally:
            aborted.set()  # The caller may overwrite the file while the thread is still running.
        return response.result()

    def _is_healthy(self, url: str) -> bool:
        with contextlib.suppress(UnavailableError):
            return bool(self._send_once(url, _Request("GET", "/health"), _PROBE_TIMEOUT_SECONDS))
        return False

    def _send_once(self, url: str, request: _Request, timeout_seconds: float) -> bytes:
        method, path, body, request_id, revision, queue_seconds = request
        headers = {"Authorization": self._authorization}
        if request_id is not None:
            headers[REQUEST_ID_HEADER] = request_id
        if revision is not None:
            headers[REVISION_HEADER] = str(revision)
        if body is not None:
            headers |= {"Content-Type": body.content_type, "Content-Length": str(body.byte_count)}
        try:
            response = self._pools.urlopen(
                method,
                url + path,
                redirect=False,
                body=None if body is None else body.open_content(),
                headers=headers,
                timeout=timeout_seconds + queue_seconds,
            )
        except urllib3.exceptions.LocationValueError as error:
            raise InvalidInputError(f"{url} is not a valid URL") from error
        except urllib3.exceptions.HTTPError as error:
            if error.args and isinstance(error.args[0], ssl.SSLCertVerificationError):
                reason = error.args[0].verify_message
                raise _CertificateError(f"{reason}; check ca_file and the host name") from error
            raise UnavailableError(_describe_failure(error)) from error
        if REVISION_HEADER in response.headers:
            self._revision = current_revision = int(response.headers[REVISION_HEADER])
            if response.status == HTTPStatus.PRECONDITION_FAILED:
                raise StaleRevisionError(current_revision)
        if response.status >= 300:
            raise parse_error(response.status, response.data)
        if response.headers.get("Content-Type", "").lower().startswith("text/html"):
            raise UnavailableError("the response is an HTML page, as from a proxy or a gateway")
        return response.data
