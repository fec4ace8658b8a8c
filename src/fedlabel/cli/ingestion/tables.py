"""Sends frame files to a site: consecutive small ones in one request, and the others as they are.

Requests follow the order of the files, because the first of two rows with one id is stored.
"""

import contextlib
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import BinaryIO, cast

import click
import msgspec
from tqdm import tqdm

from fedlabel.cli.ingestion.small_files import (
    MAX_SMALL_FILE_BYTES,
    FileParser,
    SmallFile,
    count_batch_bytes,
    encode_batches,
    parse_in_order,
)
from fedlabel.cli.ingestion.unfinished_lines import copy_finished_lines, has_unfinished_line
from fedlabel.cli.ingestion.uploader import Uploader
from fedlabel.cli.input_files import TABLE_SUFFIXES
from fedlabel.cli.output import print_progress
from fedlabel.cli.rows import print_ignored_columns, warn_about_ungrouped_rows
from fedlabel.errors import InvalidInputError
from fedlabel.services.web.transport import FileChangedError
from fedlabel.storage.node.files import get_file_version
from fedlabel.storage.tables.chunk import normalize_name
from fedlabel.storage.tables.feature_columns import FeatureRule
from fedlabel.storage.tables.frames import FrameBatch, IngestResult
from fedlabel.storage.tables.source import check_group_partition

_MAX_REQUEST_FILE_COUNT = 2048
_MAX_REQUEST_BYTES = 8 << 20


class TableUploader(Uploader):
    suffixes = TABLE_SUFFIXES

    def upload_files(self, paths: Sequence[Path]) -> Iterator[Sequence[Path]]:
        small_files = {file.path: file for file in map(self._describe_small_file, paths) if file}
        if len(small_files) < 2:
            yield from self._upload_separately(paths)
            return
        pending: dict[Path, FrameBatch] = {}
        byte_count, feature_names = 0, cast(tuple[str, ...], ())
        batches = parse_in_order(self._create_parser(), list(small_files.values()))
        with contextlib.closing(batches):
            for path in paths:
                batch = next(batches) if path in small_files else None
                is_full = len(pending) >= _MAX_REQUEST_FILE_COUNT or byte_count > _MAX_REQUEST_BYTES
                if is_full or batch is None or batch.feature_names != feature_names:
                    yield from self._upload_together(pending)
                    pending, byte_count = {}, 0
                if batch is None:
                    yield from self._upload_separately([path])
                else:
                    pending[path], feature_names = batch, batch.feature_names
                    byte_count += count_batch_bytes(batch)
            yield from self._upload_together(pending)

    def _describe_small_file(self, path: Path) -> SmallFile | None:
        try:
            version = self.expected_versions.get(path) or get_file_version(path)
        except OSError:
            return None
        is_small = version[2] <= MAX_SMALL_FILE_BYTES
        return SmallFile(path, version, path in self.expected_versions) if is_small else None

    def _create_parser(self) -> FileParser:
        session = self._client.get_session()
        names = tuple(map(normalize_name, session.get("feature_names", ())))
        return FileParser(session["feature_count"], FeatureRule([names] if names else []))

    def _upload_together(self, batches: dict[Path, FrameBatch]) -> Iterator[Sequence[Path]]:
        """If the site objects to the request, its replies for the single files name the cause."""
        paths = list(batches)
        result = self._send_batches(list(batches.values())) if len(paths) > 1 else None
        if result is None:
            yield from self._upload_separately(paths)
            return
        ignored_names = {name: 0 for batch in batches.values() for name in batch.ignored_columns}
        result += IngestResult(ignored_columns=tuple(ignored_names))
        first_name, last_name = map(click.format_filename, (paths[0], paths[-1]))
        self._record_result(f"{len(paths):,} files, {first_name} to {last_name}", result)
        print_ignored_columns(result.ignored_columns)
        for path, batch in batches.items():
            if batch.rejected_count:
                print_progress(f"{click.format_filename(path)}: {batch.rejected_count:,} rejected")
                self._record_rejections(
                    path, IngestResult(0, 0, batch.rejected_count, batch.rejections)
                )
        yield paths

    def _send_batches(self, batches: Sequence[FrameBatch]) -> IngestResult | None:
        omitted_count = sum(batch.rejected_count for batch in batches)
        try:
            reply = self._client.upload_frames(encode_batches(batches), omitted_count=omitted_count)
        except InvalidInputError:
            return None
        result = msgspec.convert(reply, IngestResult)
        if result.rejected_count:
            # An id is in use, or the site has another reader. The repeat reports duplicates.
            self.total += IngestResult(result.accepted_count, -result.accepted_count)
            return None
        return result + IngestResult(rejected_count=omitted_count)

    def _record_result(self, name: str, result: IngestResult) -> None:
        is_first = not self.total.ungrouped_count
        super()._record_result(name, result)
        warn_about_ungrouped_rows(result.ungrouped_count if is_first else 0)

    def _upload_separately(self, paths: Sequence[Path]) -> Iterator[Sequence[Path]]:
        for path in paths:
            try:
                result = msgspec.convert(self._send_file(path), IngestResult)
            except (InvalidInputError, OSError) as error:
                if self._has_changed(path):
                    continue
                self.record_failure(path, str(error))
            else:
                self._record_result(click.format_filename(path), result)
                self._record_rejections(path, result)
                if result.rejected_count and not result.accepted_count + result.duplicate_count:
                    self.failed_files[path] = "every row was rejected"
            yield [path]

    def _send_file(self, path: Path) -> object:
        if path not in self.expected_versions:
            return self._send_content(path, path)
        with path.open("rb") as file:
            if not has_unfinished_line(file):
                return self._send_content(path, path)
            # A writer with a buffer can pause within a value, and a stored frame is never changed.
            check_group_partition(path)
            with tempfile.NamedTemporaryFile() as copy:
                copy_finished_lines(file, cast(BinaryIO, copy))
                reply = self._send_content(path, Path(copy.name))
        self.record_failure(
            path,
            "the last line has no line ending, and is not sent because it may be unfinished; "
            "if the file is complete, end the line or upload it without --watch",
        )
        return reply

    def _send_content(self, path: Path, content_path: Path) -> object:
        size = content_path.stat().st_size
        with tqdm(
            desc=path.name, total=size, unit="B", unit_scale=True, leave=False, disable=None
        ) as bar:

            def show_progress(sent_byte_count: int) -> None:
                if self._has_changed(path):
                    raise FileChangedError(f"{path} changed before its upload")
                bar.update(sent_byte_count - bar.n)

            return self._client.upload_frames(content_path, show_progress)
