"""The archive: immutable files on every store member that hold the keys that grow without bound.

Keys under `ARCHIVED_PREFIX` form 256 buckets by their next two hexadecimal digits. In etcd, a
bucket's *pointer* names its file, and a key's *tombstone* voids its copy in that file. So each key
has at most one valid copy. See journal/label-archive.md.
"""

import re
from collections.abc import Mapping, Sequence

import msgspec

from fedlabel.errors import UnavailableError
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.gateway import Gateway

ARCHIVED_PREFIX = "labeling/assignments/"
BUCKETS = [f"{index:02x}" for index in range(256)]
INTERNAL_PREFIX = f"{chr(0x10FFFF)}archive/"
"""It sorts after every key of the application."""
POINTER_PREFIX = f"{INTERNAL_PREFIX}pointers/"
TOMBSTONE_PREFIX = f"{INTERNAL_PREFIX}tombstones/"
READ_PATH = "/v1/archive/read"
_READ_TIMEOUTS_SECONDS = (0.5, 5.0)
_BUCKET_PATTERN = re.compile(f"{ARCHIVED_PREFIX}([0-9a-f]{{2}})")


class Pointer(msgspec.Struct, frozen=True):
    file_name: str
    key_count: int


class ReadRequest(msgspec.Struct, frozen=True):
    """Reads the listed keys of each file or, for `None`, those under `prefix` and above `after`.

    The reply has the first `limit` values by key.
    """

    keys_by_file: Mapping[str, Sequence[str] | None]
    limit: int
    prefix: str = ""
    after: str = ""


def get_bucket(key: str) -> str | None:
    match = _BUCKET_PATTERN.match(key)
    return match[1] if match else None


class ArchiveReader:
    def __init__(self, config: NodeConfig, gateway: Gateway) -> None:
        self._gateway = gateway
        self._urls = [member.control_address.url for member in config.store_members]
        """The member that answered last is first."""

    async def read_values(self, request: ReadRequest) -> dict[str, bytes]:
        if not request.keys_by_file:
            return {}
        errors = {}
        for timeout_seconds in _READ_TIMEOUTS_SECONDS:
            for url in self._urls:
                try:
                    body = await self._gateway.call_member(url, READ_PATH, request, timeout_seconds)
                except UnavailableError as error:
                    errors[url] = str(error)
                    continue
                self._urls = sorted(self._urls, key=url.__ne__)
                return msgspec.msgpack.decode(body, type=dict[str, bytes])
        raise UnavailableError(f"cannot read the store's archive: {'; '.join(errors.values())}")
