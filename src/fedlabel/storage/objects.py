"""Named objects in a directory, or in a bucket of an S3-compatible server.

All methods block and are thread-safe. Names use `/` as their separator.
"""

import contextlib
import os
import re
from collections.abc import Iterator, Mapping
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple, Protocol, Self

import msgspec
from obstore import exceptions
from obstore.store import S3Store

from fedlabel.errors import ForbiddenError, InvalidInputError, NotFoundError, UnavailableError
from fedlabel.storage.node.files import PRIVATE_MODE, write_file

if TYPE_CHECKING:
    from obstore import ObjectMeta
    from obstore.store import ClientConfig, S3Config

_URL_SCHEME = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*://")
_S3_URL = re.compile(r"s3://(?P<bucket>[a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(?:/(?P<prefix>.*))?")
_DIRECT_CONNECTION: "ClientConfig" = {
    "proxy_url": "http://proxy.invalid",
    "proxy_excludes": "*,0.0.0.0/0,::/0",
}
"""Frames never pass the outbound proxy. obstore obeys HTTPS_PROXY unless it is given a proxy."""
_PAGE_SIZE = 1000
"""The most that S3 lists in one response."""


class ObjectInfo(NamedTuple):
    name: str
    size: int
    version: str
    """It changes when the content does."""

    @classmethod
    def from_metadata(cls, metadata: "ObjectMeta") -> Self:
        version = metadata["e_tag"] or metadata["last_modified"].isoformat()
        return cls(metadata["path"], metadata["size"], version)


class S3Settings(msgspec.Struct, frozen=True):
    """The keys are required: without them, obstore would query a cloud's metadata service."""

    access_key_id: str
    secret_access_key: str
    endpoint: str | None = None
    """The server's URL. The default is Amazon S3."""
    region: str = "us-east-1"
    ca_file: Path | None = None
    """PEM certificates to trust besides the system's."""
    session_token: str | None = None
    timeout_seconds: float = 60.0
    """Of one request."""

    def __repr__(self) -> str:
        return f"S3Settings(endpoint={self.endpoint!r}, access_key_id={self.access_key_id!r})"

    @classmethod
    def from_environment(cls, environment: Mapping[str, str] = os.environ) -> Self:
        """Read the variables that the AWS command line defines."""
        ca_file = environment.get("AWS_CA_BUNDLE")
        return cls(
            environment.get("AWS_ACCESS_KEY_ID", ""),
            environment.get("AWS_SECRET_ACCESS_KEY", ""),
            environment.get("AWS_ENDPOINT_URL") or None,
            environment.get("AWS_REGION") or "us-east-1",
            Path(ca_file) if ca_file else None,
            environment.get("AWS_SESSION_TOKEN") or None,
        )


class ObjectStore(Protocol):
    url: str

    def read_object(self, name: str) -> memoryview:
        """Raise `NotFoundError` if there is no such object."""

    def write_object(self, name: str, data: bytes | memoryview) -> None:
        """Replace the object atomically and durably."""

    def delete_object(self, name: str) -> None:
        """Do nothing if there is no such object."""

    def list_objects(self, directory: str = "") -> dict[str, int]:
        """Return the size of each object under `directory` at any depth, by its full name."""


def _check_name(name: str) -> str:
    """SeaweedFS takes a backslash for a separator too, and resolves `..` beyond the prefix."""
    if re.search(r"[\0-\x1f\x7f]", name) or {"", ".", ".."} & {*re.split(r"[/\\]", name)}:
        raise InvalidInputError(
            f"object name {name!r} has a control character, or an empty, '.' or '..' component"
        )
    return name


class DirectoryStore:
    """obstore's `LocalStore` does not call fsync."""

    def __init__(self, directory: Path) -> None:
        self.url, self.directory = str(directory), directory

    def read_object(self, name: str) -> memoryview:
        try:
            return memoryview((self.directory / _check_name(name)).read_bytes())
        except FileNotFoundError as error:
            raise NotFoundError(f"{self.url} has no object {name}") from error

    def write_object(self, name: str, data: bytes | memoryview) -> None:
        write_file(self.directory / _check_name(name), data, PRIVATE_MODE)

    def delete_object(self, name: str) -> None:
        (self.directory / _check_name(name)).unlink(missing_ok=True)

    def list_objects(self, directory: str = "") -> dict[str, int]:
        sizes = {}
        for path in (self.directory / (directory and _check_name(directory))).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file():
                    sizes[path.relative_to(self.directory).as_posix()] = path.stat().st_size
        return sizes


def parse_bucket_url(url: str) -> tuple[str, str | None]:
    """Return the bucket and the prefix."""
    if not (match := _S3_URL.fullmatch(url.rstrip("/"))):
        raise InvalidInputError(f"{url!r} is not of the form s3://BUCKET/PREFIX")
    return match["bucket"], match["prefix"] and _check_name(match["prefix"])


class BucketStore:
    def __init__(self, url: str, settings: S3Settings) -> None:
        bucket, prefix = parse_bucket_url(url)
        if not (settings.access_key_id and settings.secret_access_key):
            raise InvalidInputError(f"{url} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
        config: S3Config = {
            "access_key_id": settings.access_key_id,
            "secret_access_key": settings.secret_access_key,
            "region": settings.region,
        }
        timeout = timedelta(seconds=settings.timeout_seconds)
        options: ClientConfig = {"timeout": timeout, **_DIRECT_CONNECTION}
        if settings.session_token:
            config["session_token"] = settings.session_token
        if settings.endpoint:
            if not re.fullmatch(r"https?://[\w.:\[\]-]+(/[\w./-]*)?", settings.endpoint, re.ASCII):
                raise InvalidInputError(f"S3 endpoint {settings.endpoint!r} is no HTTP(S) URL")
            config["endpoint"] = settings.endpoint
            options["allow_http"] = settings.endpoint.startswith("http://")
        if settings.ca_file:
            options["root_certificate"] = settings.ca_file.read_bytes()
        self.url = url
        with self._translate_errors("open"):
            self._store = S3Store(
                bucket,
                prefix=prefix,
                config=config,
                client_options=options,
                retry_config={"max_retries": 2, "retry_timeout": timeout},
            )

    @contextlib.contextmanager
    def _translate_errors(self, action: str) -> Iterator[None]:
        try:
            yield
        except (exceptions.BaseError, FileNotFoundError) as error:
            # The other lines are Rust's debug output.
            message = f"cannot {action} {self.url}: {str(error).partition(chr(10) * 2)[0]}"
            if isinstance(error, FileNotFoundError | exceptions.NotFoundError):
                raise NotFoundError(message) from error
            if isinstance(
                error, exceptions.PermissionDeniedError | exceptions.UnauthenticatedError
            ):
                raise ForbiddenError(message) from error
            raise UnavailableError(message) from error

    def read_object(self, name: str) -> memoryview:
        with self._translate_errors(f"read {name} from"):
            return memoryview(self._store.get(_check_name(name)).bytes())

    def write_object(self, name: str, data: bytes | memoryview) -> None:
        # An interrupted multipart upload would leave parts that no listing shows.
        with self._translate_errors(f"write {name} to"):
            self._store.put(_check_name(name), data, use_multipart=False)

    def delete_object(self, name: str) -> None:
        with contextlib.suppress(NotFoundError), self._translate_errors(f"delete {name} from"):
            self._store.delete(_check_name(name))

    def list_objects(self, directory: str = "") -> dict[str, int]:
        with self._translate_errors("list"):
            items = self._store.list(_check_name(directory) if directory else None).collect()
        return {item["path"]: item["size"] for item in items}

    def describe_object(self, name: str) -> ObjectInfo:
        with self._translate_errors(f"find {name} in"):
            return ObjectInfo.from_metadata(self._store.head(_check_name(name)))

    def iterate_pages(self, after: str | None = None) -> Iterator[list[ObjectInfo]]:
        """Yield all objects whose names sort after `after`, without holding them all in memory."""
        with self._translate_errors("list"):
            for page in self._store.list(offset=after or None, chunk_size=_PAGE_SIZE):
                yield list(map(ObjectInfo.from_metadata, page))


def open_object_store(location: str | Path, settings: S3Settings | None = None) -> ObjectStore:
    """Open a directory or an `s3://BUCKET/PREFIX` URL. `settings` defaults to the environment's."""
    if isinstance(location, Path) or not _URL_SCHEME.match(location):
        return DirectoryStore(Path(location))
    if not location.startswith("s3://"):
        raise InvalidInputError(f"{location!r} is neither a directory nor an s3:// URL")
    return BucketStore(location, settings or S3Settings.from_environment())
