"""Images in S3-compatible storage, which are named by their `s3://` URLs."""

import io
from typing import BinaryIO, NamedTuple

from msgspec.structs import replace

from fedlabel.errors import InvalidInputError
from fedlabel.storage.objects import BucketStore, ObjectInfo, S3Settings

MAX_IMAGE_BYTES = 128 * 1024**2
_TIMEOUT_SECONDS = 25.0


class DownloadedImage(NamedTuple):
    """An `ImageFile` in memory."""

    name: str
    content: bytes

    def open(self, mode: str) -> BinaryIO:
        return io.BytesIO(self.content)


class BucketImage(NamedTuple):
    """One version of an object. It is hashable, and so can be the key of a cache."""

    store: BucketStore
    info: ObjectInfo

    @property
    def url(self) -> str:
        return f"{self.store.url}/{self.info.name}"

    def download(self) -> DownloadedImage:
        if self.info.size > MAX_IMAGE_BYTES:
            raise InvalidInputError(f"it is larger than {MAX_IMAGE_BYTES >> 20} MiB")
        content = bytes(self.store.read_object(self.info.name))
        return DownloadedImage(self.info.name.rpartition("/")[2], content)


def open_image_bucket(url: str) -> BucketStore:
    """`url` has no trailing slash. The endpoint and the keys come from the environment."""
    settings = replace(S3Settings.from_environment(), timeout_seconds=_TIMEOUT_SECONDS)
    return BucketStore(url, settings)
