"""What the uploaders of tables and of images share: totals, failures and their messages."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import click
import msgspec

from fedlabel.cli.output import print_progress
from fedlabel.cli.rows import print_rejections
from fedlabel.client import Client
from fedlabel.core.federation import ExtractorSettings
from fedlabel.storage.node.files import FileVersion, get_file_version
from fedlabel.storage.tables.frames import MAX_REPORTED_REJECTIONS, FrameBatch, IngestResult


def format_counts(result: IngestResult) -> str:
    return (
        f"{result.accepted_count:,} accepted, {result.duplicate_count:,} duplicate, "
        f"{result.rejected_count:,} rejected"
    )


class UploadRecorder:
    def __init__(self, client: Client) -> None:
        self._client = client
        self.total = IngestResult()
        self.rejections: list[dict[str, object]] = []
        """The first rejected rows, each with its `file`."""
        self.failed_files: dict[Path | str, str] = {}
        """The reason for each path or URL."""

    def record_failure(self, path: Path | str, reason: str) -> None:
        if self.failed_files.get(path) != reason:
            print_progress(f"{click.format_filename(path)}: {reason}")
        self.failed_files[path] = reason

    def _record_result(self, name: str, result: IngestResult) -> None:
        self.total += result
        print_progress(f"{name}: {format_counts(result)}")

    def _upload_image_batch(
        self, batch: FrameBatch, extractor: ExtractorSettings, progress: str
    ) -> None:
        assert batch.group_ids is not None
        reply = self._client.upload_frames(batch.encode_parquet(), extractor=extractor)
        group_count = len(batch.group_ids.drop_null().unique())
        groups = f"{group_count:,} groups, {batch.group_ids.null_count:,} without a group"
        result = msgspec.convert(reply, IngestResult)
        self._record_result(f"{progress} images ({groups})", result)
        print_rejections(result)

    def _record_rejections(self, path: Path, result: IngestResult) -> None:
        print_rejections(result)
        rejections = result.rejections[: MAX_REPORTED_REJECTIONS - len(self.rejections)]
        name = click.format_filename(path)
        self.rejections += [{"file": name, **msgspec.structs.asdict(row)} for row in rejections]


class Uploader(UploadRecorder, ABC):
    """Of local files."""

    suffixes: tuple[str, ...]

    def __init__(self, client: Client) -> None:
        super().__init__(client)
        self.expected_versions: Mapping[Path, FileVersion] = {}
        """A listed file is uploaded only if it still has this version once it is read."""

    @abstractmethod
    def upload_files(self, paths: Sequence[Path]) -> Iterator[Sequence[Path]]:
        """Yield the paths of each finished request. An invalid file does not stop the others."""

    def add_former_target(self, link: Path, target: Path) -> None:
        """Treat the files below `target` as if `link` still led there."""

    def _has_changed(self, path: Path) -> bool:
        expected = self.expected_versions.get(path)
        try:
            return expected is not None and get_file_version(path) != expected
        except OSError:  # The next poll reports the cause.
            return True
