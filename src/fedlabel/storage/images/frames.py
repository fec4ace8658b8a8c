"""Converts images to a frame table, with ids and groups from their paths or URLs."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Semaphore
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from fedlabel.errors import ForbiddenError, InvalidInputError, NotFoundError
from fedlabel.storage.images.buckets import BucketImage
from fedlabel.storage.images.decoding import ImageFile
from fedlabel.storage.images.extractor import Extractor
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.storage.tables.texts import MAX_ID_BYTES

_BATCH_IMAGES_PER_THREAD = 64
_DOWNLOADS_PER_THREAD = 4

T = TypeVar("T")
_Outcome = tuple[str, str | None, np.ndarray] | str
"""A frame's id, group and features, or the reason why the image is unreadable."""


def _extract_frame(
    extractor: Extractor, file: ImageFile, frame_id: str, group_id: str | None
) -> _Outcome:
    try:
        features = extractor.compute_features(file)
    except InvalidInputError as error:
        return str(error)
    if not np.isfinite(features).all():
        return "its features are not finite"
    return frame_id, group_id, features


def _read_frames(
    images: Sequence[T], read_image: Callable[[T], _Outcome], thread_count: int, feature_count: int
) -> tuple[FrameBatch, dict[T, str]]:
    rows, failures = [], {}
    with ThreadPoolExecutor(thread_count) as executor:
        for image, outcome in zip(images, executor.map(read_image, images), strict=True):
            if isinstance(outcome, str):
                failures[image] = outcome
            else:
                rows.append(outcome)
    frame_ids, group_ids, vectors = zip(*rows, strict=True) if rows else ((), (), ())
    features = np.array(vectors, np.float32).reshape(-1, feature_count)
    ids = pa.array(frame_ids, pa.string())
    return FrameBatch(ids, features, pa.array(group_ids, pa.string()), image_uris=ids), failures


def _split_batches(images: Sequence[T], thread_count: int) -> Iterator[Sequence[T]]:
    size = _BATCH_IMAGES_PER_THREAD * thread_count
    return (images[start : start + size] for start in range(0, len(images), size))


def _raise_first_failure(failures: Iterable[tuple[object, str]]) -> None:
    for name, reason in failures:
        raise InvalidInputError(f"{str(name)!r} is unreadable: {reason}")


class BucketReader(NamedTuple):
    """An image's `frame_id` and `image_uri` are its URL, and its `group_id` is its directory's."""

    extractor: Extractor
    thread_count: int
    top_url: str | None
    """Each other directory is a group. Without it, no image has a group."""

    def read_batches(
        self, images: Sequence[BucketImage]
    ) -> Iterator[tuple[Sequence[BucketImage], FrameBatch, dict[BucketImage, str]]]:
        """As in `ImageReader`. An outage of the storage raises `UnavailableError`."""
        extractions = Semaphore(self.thread_count)

        def read_image(image: BucketImage) -> _Outcome:
            if len(image.url.encode()) > MAX_ID_BYTES:
                return f"its URL is longer than {MAX_ID_BYTES} bytes"
            try:
                file = image.download()
            except (InvalidInputError, NotFoundError, ForbiddenError) as error:
                return str(error)
            with extractions:
                return _extract_frame(self.extractor, file, image.url, self.get_group_id(image))

        counts = _DOWNLOADS_PER_THREAD * self.thread_count, self.extractor.feature_count
        for batch_images in _split_batches(images, self.thread_count):
            yield batch_images, *_read_frames(batch_images, read_image, *counts)

    def read_all(self, images: Sequence[BucketImage]) -> Iterator[FrameBatch]:
        for _, batch, failures in self.read_batches(images):
            _raise_first_failure((image.url, reason) for image, reason in failures.items())
            yield batch

    def get_group_id(self, image: BucketImage) -> str | None:
        directory_url = image.url.rpartition("/")[0]
        return None if self.top_url in (None, directory_url) else directory_url


class ImageReader(NamedTuple):
    extractor: Extractor
    thread_count: int
    top_directory: Path | None
    """Each directory below it is a group. Without it, no image has a group."""
    root_directory: Path | None
    """Ids are relative to it. Without it they are absolute, so that no two images share one."""
    top_links: frozenset[Path] = frozenset()
    """Absolute paths that stand for `top_directory`, also after their links are repointed."""

    def read_batches(
        self, paths: Sequence[Path]
    ) -> Iterator[tuple[Sequence[Path], FrameBatch, dict[Path, str]]]:
        """Yield consecutive parts of `paths`, each with the result of `read_images`."""
        for batch_paths in _split_batches(paths, self.thread_count):
            yield batch_paths, *self.read_images(batch_paths)

    def read_all(self, paths: Sequence[Path]) -> Iterator[FrameBatch]:
        """Yield a frame for each of `paths`, or raise at the first unreadable image."""
        for _, batch, failures in self.read_batches(paths):
            _raise_first_failure(failures.items())
            yield batch

    def read_images(self, paths: Sequence[Path]) -> tuple[FrameBatch, dict[Path, str]]:
        """Return the frames of the readable images, and the error of each other one."""
        return _read_frames(
            paths, self._read_image, self.thread_count, self.extractor.feature_count
        )

    def _read_image(self, path: Path) -> _Outcome:
        frame_id = self._format_id(self._resolve_within_root(path))
        try:
            if len(frame_id.encode()) > MAX_ID_BYTES:
                return f"its frame_id is longer than {MAX_ID_BYTES} bytes; see --image-root"
        except UnicodeEncodeError:
            return "its path is not UTF-8 text; rename it"
        return _extract_frame(self.extractor, path, frame_id, self.get_group_id(path.parent))

    def get_group_id(self, directory: Path) -> str | None:
        """All links are resolved, so that a directory is one privacy unit by any path."""
        if directory.absolute() in self.top_links:
            return None
        directory = directory.resolve()
        return None if self.top_directory in (None, directory) else self._format_id(directory)

    def _resolve_within_root(self, path: Path) -> Path:
        """Resolve the directories of `path`, up to a link that leaves `root_directory`."""
        path = path.absolute()
        for parent in path.parents:
            remainder = path.relative_to(parent)
            if self.root_directory is None or ".." in remainder.parts:
                break
            if (target := parent.resolve()).is_relative_to(self.root_directory):
                return target / remainder
        return path.parent.resolve() / path.name

    def _format_id(self, path: Path) -> str:
        root = self.root_directory
        return (path.relative_to(root) if root and path.is_relative_to(root) else path).as_posix()
