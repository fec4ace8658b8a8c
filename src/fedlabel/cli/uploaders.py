"""Sends frame files, or the features of image files, to a site."""

import io
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from pathlib import Path

import click
import msgspec
import pyarrow as pa
import pyarrow.parquet
from tqdm import tqdm

from fedlabel.cli.extractor_options import ImageOptions
from fedlabel.cli.input_files import IMAGE_SUFFIXES, TABLE_SUFFIXES
from fedlabel.cli.output import print_progress
from fedlabel.cli.rows import print_rejections
from fedlabel.client import Client
from fedlabel.core.federation import ExtractorSettings
from fedlabel.errors import InvalidInputError
from fedlabel.storage.tables.frames import FrameBatch, IngestResult


def format_counts(result: IngestResult) -> str:
    return (
        f"{result.accepted_count:,} accepted, {result.duplicate_count:,} duplicate, "
        f"{result.rejected_count:,} rejected"
    )


class Uploader(ABC):
    suffixes: tuple[str, ...]

    def __init__(self, client: Client) -> None:
        self._client = client
        self.total = IngestResult()
        self.failed_files: dict[Path, str] = {}

    @abstractmethod
    def upload_files(self, paths: Sequence[Path]) -> Iterator[Sequence[Path]]:
        """Yield the paths of each finished request. An invalid file does not stop the others."""

    def _record_failure(self, path: Path, reason: str) -> None:
        self.failed_files[path] = reason
        print_progress(f"{click.format_filename(path)}: {reason}")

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
            except (InvalidInputError, OSError) as error:
                self._record_failure(path, str(error))
            yield [path]

    def _send_file(self, path: Path) -> object:
        size = path.stat().st_size
        with tqdm(
            desc=path.name, total=size, unit="B", unit_scale=True, leave=False, disable=None
        ) as bar:

            def show_progress(sent_byte_count: int) -> None:
                bar.update(sent_byte_count - bar.n)

            return self._client.upload_frames(path, show_progress)


class ImageUploader(Uploader):
    suffixes = IMAGE_SUFFIXES

    def __init__(self, client: Client, paths: Sequence[Path], options: ImageOptions) -> None:
        super().__init__(client)
        session = client.get_session()
        pinned = msgspec.convert(session.get("extractor"), ExtractorSettings | None)
        image_directory = Path(name) if (name := session.get("image_directory")) else None
        feature_count = session["feature_count"]
        self._reader = options.create_reader(paths, pinned, feature_count, image_directory)
        is_served = image_directory and (
            options.image_root or self._reader.top_directory.is_relative_to(image_directory)
        )
        if not is_served:
            print_progress(
                f"Warning: experts will not see these images, because {self._reader.top_directory} "
                f"is not in the site's image directory ({image_directory or 'not set'})."
            )

    def upload_files(self, paths: Sequence[Path]) -> Iterator[Sequence[Path]]:
        done_count = 0
        for batch_paths, batch, failures in self._reader.read_batches(paths):
            for path, reason in failures.items():
                self._record_failure(path, reason)
            done_count += len(batch_paths)
            if len(batch):
                settings = self._reader.extractor.settings
                reply = self._client.upload_frames(_encode_batch(batch), extractor=settings)
                name = f"{done_count:,} of {len(paths):,} images ({_describe_groups(batch)})"
                self._record_reply(name, reply)
            yield batch_paths


def _describe_groups(batch: FrameBatch) -> str:
    assert batch.group_ids is not None
    group_count = len(batch.group_ids.drop_null().unique())
    return f"{group_count:,} groups, {batch.group_ids.null_count:,} without a group"


def _encode_batch(batch: FrameBatch) -> bytes:
    features = pa.FixedSizeListArray.from_arrays(batch.features.ravel(), batch.features.shape[1])
    columns = {
        "frame_id": batch.frame_ids,
        "group_id": batch.group_ids,
        "image_uri": batch.image_uris,
        "features": features,
    }
    pyarrow.parquet.write_table(pa.table(columns), output := io.BytesIO(), use_dictionary=False)
    return output.getvalue()
