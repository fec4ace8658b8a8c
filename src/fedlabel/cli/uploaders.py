"""Sends frame files, or the features of image files, to a site."""

import mmap
import os
import shutil
import tempfile
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from pathlib import Path

import click
import msgspec
from tqdm import tqdm

from fedlabel.cli.extractor_options import ImageOptions
from fedlabel.cli.input_files import IMAGE_SUFFIXES, TABLE_SUFFIXES, find_common_directory
from fedlabel.cli.output import print_progress
from fedlabel.cli.rows import print_rejections
from fedlabel.client import Client
from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.files import get_file_version
from fedlabel.storage.tables.chunk import normalize_name
from fedlabel.storage.tables.frames import FrameBatch, IngestResult
from fedlabel.storage.tables.source import check_group_partition


def format_counts(result: IngestResult) -> str:
    return (
        f"{result.accepted_count:,} accepted, {result.duplicate_count:,} duplicate, "
        f"{result.rejected_count:,} rejected"
    )


def _has_unfinished_line(path: Path) -> bool:
    if path.suffix.lower() not in (".csv", ".tsv") or not path.stat().st_size:
        return False
    with path.open("rb") as file:
        file.seek(-1, os.SEEK_END)
        return file.read(1) not in b"\r\n\x1a"


def _remove_last_line(path: Path) -> None:
    with path.open("r+b") as file:
        with mmap.mmap(file.fileno(), 0) as content:
            byte_count = 1 + max(content.rfind(b"\n"), content.rfind(b"\r"))
        file.truncate(byte_count)


class _FileChangedError(Exception):
    """Interrupts a request before its body is complete."""


class Uploader(ABC):
    suffixes: tuple[str, ...]

    def __init__(self, client: Client) -> None:
        self._client = client
        self.total = IngestResult()
        self.failed_files: dict[Path, str] = {}
        self.expected_versions: dict[str, tuple[int, int, int]] = {}
        """By path. A listed file is uploaded only if it still has this version once it is read."""

    @abstractmethod
    def upload_files(self, paths: Sequence[Path]) -> Iterator[Sequence[Path]]:
        """Yield the paths of each finished request. An invalid file does not stop the others."""

    def record_failure(self, path: Path, reason: str) -> None:
        if self.failed_files.get(path) != reason:
            print_progress(f"{click.format_filename(path)}: {reason}")
        self.failed_files[path] = reason

    def _has_changed(self, path: Path) -> bool:
        expected = self.expected_versions.get(str(path))
        try:
            return expected is not None and get_file_version(path) != expected
        except FileNotFoundError:
            return True

    def _record_reply(self, name: str, reply: object) -> IngestResult:
        result = msgspec.convert(reply, IngestResult)
        self.total += result
        print_progress(f"{name}: {format_counts(result)}")
        print_rejections(result)
        return result


class TableUploader(Uploader):
    suffixes = TABLE_SUFFIXES

    def upload_files(self, paths: Sequence[Path]) -> Iterator[Sequence[Path]]:
        for path in paths:
            try:
                result = self._record_reply(str(path), self._send_file(path))
                if result.rejected_count and not result.accepted_count + result.duplicate_count:
                    self.failed_files[path] = "every row was rejected"
            except _FileChangedError:
                continue
            except (InvalidInputError, OSError) as error:
                self.record_failure(path, str(error))
            yield [path]

    def _send_file(self, path: Path) -> object:
        if str(path) not in self.expected_versions or not _has_unfinished_line(path):
            return self._send_content(path, path)
        # A writer with a buffer can pause within a value, and a stored frame is never changed.
        check_group_partition(path)
        self.record_failure(
            path,
            "the last line has no line ending, and is not sent because it may be unfinished; "
            "if the file is complete, end the line or upload it without --watch",
        )
        with tempfile.TemporaryDirectory() as directory:
            copy = shutil.copyfile(path, Path(directory, path.name))
            if self._has_changed(path):
                raise _FileChangedError
            _remove_last_line(copy)
            return self._send_content(path, copy)

    def _send_content(self, path: Path, content_path: Path) -> object:
        size = content_path.stat().st_size
        with tqdm(
            desc=path.name, total=size, unit="B", unit_scale=True, leave=False, disable=None
        ) as bar:

            def show_progress(sent_byte_count: int) -> None:
                if self._has_changed(path):
                    raise _FileChangedError
                bar.update(sent_byte_count - bar.n)

            return self._client.upload_frames(content_path, show_progress)


class ImageUploader(Uploader):
    suffixes = IMAGE_SUFFIXES

    def __init__(self, client: Client, paths: Sequence[Path], options: ImageOptions) -> None:
        super().__init__(client)
        session = client.get_session()
        self._reader = options.create_site_reader(paths, session)
        self._class_names = () if options.group_by else set(map(normalize_name, session["classes"]))
        top_directory, served = find_common_directory(paths), session.get("image_directory")
        if not (served and (options.image_root or top_directory.is_relative_to(served))):
            print_progress(
                f"Warning: experts will not see these images, because {top_directory} "
                f"is not in the site's image directory ({served or 'not set'})."
            )

    def _refuse_class_directories(self, paths: Sequence[Path]) -> list[Path]:
        """A group cannot be changed after its upload, and a whole class would get one label."""
        reasons = {
            path: f"the directory {group_id!r} has the name of a class, but its images would be "
            "one group with one label. Give --group-by none if each image shows another pack, or "
            "--group-by directory to keep the group"
            for path in paths
            if normalize_name(path.parent.name) in self._class_names
            and (group_id := self._reader.get_group_id(path.parent))
        }
        for reason in dict.fromkeys(reasons.values()):
            print_progress(f"Not ingested: {reason}.")
        self.failed_files |= reasons
        return list(reasons)

    def _warn_of_linked_directories(self, paths: Sequence[Path]) -> None:
        root = self._reader.root_directory
        for directory in dict.fromkeys(path.absolute().parent for path in paths):
            target = directory.resolve()
            if root and directory.is_relative_to(root) and not target.is_relative_to(root):
                print_progress(
                    f"Warning: {directory} links to {target}, which is not in {root}. Its groups "
                    "get absolute ids, and experts will not see its images."
                )

    def upload_files(self, paths: Sequence[Path]) -> Iterator[Sequence[Path]]:
        self._warn_of_linked_directories(paths)
        if refused_paths := self._refuse_class_directories(paths):
            yield refused_paths
        paths, done_count = [path for path in paths if path not in self.failed_files], 0
        for batch_paths, batch, failures in self._reader.read_batches(paths):
            if any(map(self._has_changed, batch_paths)):
                continue
            for path, reason in failures.items():
                self.record_failure(path, reason)
            done_count += len(batch_paths)
            if len(batch):
                settings = self._reader.extractor.settings
                reply = self._client.upload_frames(batch.encode_parquet(), extractor=settings)
                name = f"{done_count:,} of {len(paths):,} images ({_describe_groups(batch)})"
                self._record_reply(name, reply)
            yield batch_paths


def _describe_groups(batch: FrameBatch) -> str:
    assert batch.group_ids is not None
    group_count = len(batch.group_ids.drop_null().unique())
    return f"{group_count:,} groups, {batch.group_ids.null_count:,} without a group"
