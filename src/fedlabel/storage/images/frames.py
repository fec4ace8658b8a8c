"""Converts image files to a frame table, with ids and groups from their paths."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from fedlabel.errors import InvalidInputError
from fedlabel.storage.images.extractor import Extractor
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.storage.tables.texts import MAX_ID_BYTES

_BATCH_IMAGES_PER_THREAD = 64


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
        batch_size = _BATCH_IMAGES_PER_THREAD * self.thread_count
        for start in range(0, len(paths), batch_size):
            batch_paths = paths[start : start + batch_size]
            yield batch_paths, *self.read_images(batch_paths)

    def read_all(self, paths: Sequence[Path]) -> Iterator[FrameBatch]:
        """Yield a frame for each of `paths`, or raise at the first unreadable image."""
        for _, batch, failures in self.read_batches(paths):
            for path, reason in failures.items():
                raise InvalidInputError(f"{str(path)!r} is unreadable: {reason}")
            yield batch

    def read_images(self, paths: Sequence[Path]) -> tuple[FrameBatch, dict[Path, str]]:
        """Return the frames of the readable images, and the error of each other one."""
        rows, failures = [], {}
        with ThreadPoolExecutor(self.thread_count) as executor:
            for path, outcome in zip(paths, executor.map(self._read_image, paths), strict=True):
                if isinstance(outcome, str):
                    failures[path] = outcome
                else:
                    rows.append(outcome)
        frame_ids, group_ids, vectors = zip(*rows, strict=True) if rows else ((), (), ())
        features = np.array(vectors, np.float32).reshape(-1, self.extractor.feature_count)
        ids = pa.array(frame_ids, pa.string())
        return FrameBatch(ids, features, pa.array(group_ids, pa.string()), image_uris=ids), failures

    def _read_image(self, path: Path) -> tuple[str, str | None, np.ndarray] | str:
        frame_id = self._format_id(self._resolve_within_root(path))
        try:
            if len(frame_id.encode()) > MAX_ID_BYTES:
                return f"its frame_id is longer than {MAX_ID_BYTES} bytes; see --image-root"
            features = self.extractor.compute_features(path)
        except UnicodeEncodeError:
            return "its path is not UTF-8 text; rename it"
        except InvalidInputError as error:
            return str(error)
        if not np.isfinite(features).all():
            return "its features are not finite"
        return frame_id, self.get_group_id(path.parent), features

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
