"""`fedlabel ingest`."""

import contextlib
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

import click
import msgspec

from fedlabel.cli.connection import client_options
from fedlabel.cli.extractor_options import ImageOptions, image_options
from fedlabel.cli.ingestion.images import ImageUploader
from fedlabel.cli.ingestion.state_file import open_index
from fedlabel.cli.ingestion.tables import TableUploader
from fedlabel.cli.ingestion.uploader import UploadRecorder, format_counts
from fedlabel.cli.ingestion.watcher import open_watcher
from fedlabel.cli.input_files import PATH_OR_BUCKET, require_files, split_sources
from fedlabel.cli.options import OUTPUT_FILE, FiniteFloatRange
from fedlabel.cli.output import print_progress, print_result
from fedlabel.client import Client
from fedlabel.errors import InvalidInputError, UnavailableError

_MAX_NAMED_FAILURE_COUNT = 10

T = TypeVar("T")


def _create_uploader(create: Callable[[], T], retry_interval_seconds: float | None) -> T:
    """Images need the site's settings. With `retry_interval_seconds`, wait through an outage."""
    while True:
        try:
            return create()
        except UnavailableError as error:
            if retry_interval_seconds is None:
                raise
            print_progress(f"Retrying in {retry_interval_seconds:g} s: {error}")
        time.sleep(retry_interval_seconds)


def _ingest_files(
    client: Client,
    paths: Sequence[Path],
    images: ImageOptions | None,
    interval_seconds: float | None,
    state_file: Path | None,
) -> UploadRecorder:
    """With `interval_seconds`, watch `paths` until Ctrl-C."""
    uploader = _create_uploader(
        lambda: ImageUploader(client, paths, images) if images else TableUploader(client),
        interval_seconds,
    )
    if interval_seconds is None:
        files = require_files(paths, uploader.suffixes, uploader.record_failure)
        for _ in uploader.upload_files(files):
            pass
        return uploader
    with (
        contextlib.suppress(KeyboardInterrupt),
        open_watcher(uploader, paths, interval_seconds, state_file) as watcher,
    ):
        print_progress(f"Watching {', '.join(map(str, paths))}")
        watcher.run_forever()
    return uploader


def _ingest_bucket(
    client: Client,
    url: str,
    images: ImageOptions,
    interval_seconds: float | None,
    state_file: Path | None,
) -> UploadRecorder:
    from fedlabel.cli.ingestion.buckets import BucketUploader, BucketWatcher  # It loads obstore.

    uploader = _create_uploader(lambda: BucketUploader(client, url, images), interval_seconds)
    if interval_seconds is None:
        uploader.upload_all()
        return uploader
    with contextlib.suppress(KeyboardInterrupt), open_index(state_file, (), ()) as index:
        print_progress(f"Watching {url}")
        BucketWatcher(uploader, index).run_forever(interval_seconds)
    return uploader


def _print_admission_time(client: Client) -> None:
    if admission_time := client.get_queue()["schedule"]["next_admission_at"]:
        print_progress(f"New frames of all sites enter the pool together, at {admission_time}.")


@click.command()
@click.argument("paths", type=PATH_OR_BUCKET, nargs=-1, required=True)
@click.option("--watch", is_flag=True, help="Keep uploading new and modified files until Ctrl-C.")
@click.option(
    "--interval-seconds",
    type=FiniteFloatRange(0.1, 86_400),
    default=5.0,
    help="With --watch: how long a file must be unchanged before its upload, or how often a "
    "bucket is listed.",
)
@click.option(
    "--state-file",
    type=OUTPUT_FILE,
    help="With --watch: records the uploaded files, so that a restart skips them.",
)
@image_options(default_root="the site's image directory")
@client_options()
def ingest(
    client: Client,
    paths: tuple[Path | str, ...],
    watch: bool,
    interval_seconds: float,
    state_file: Path | None,
    images: ImageOptions | None,
) -> None:
    """Upload Parquet and CSV files, or images, or directory trees. A repeat adds nothing.

    With --extractor, PATHS may be one s3://BUCKET/PREFIX, which is read with the AWS_* variables.
    """
    if state_file is not None and not watch:
        raise click.UsageError("--state-file requires --watch")
    local_paths, url = split_sources(paths, images is not None)
    interval = interval_seconds if watch else None
    if url and images:
        uploader = _ingest_bucket(client, url, images, interval, state_file)
    else:
        uploader = _ingest_files(client, local_paths, images, interval, state_file)
    # A camera may not read the schedule, and a refusal would enter the security log.
    if uploader.total.accepted_count and not watch and client.get_session()["role"] != "camera":
        _print_admission_time(client)
    failures = {click.format_filename(path): text for path, text in uploader.failed_files.items()}
    document = msgspec.structs.asdict(uploader.total)
    document |= {"rejections": uploader.rejections, "failed_files": failures}
    print_result(document, f"Total: {format_counts(uploader.total)}")
    if failures:
        names = list(failures)[:_MAX_NAMED_FAILURE_COUNT]
        remainder = (
            f" and {len(failures) - len(names):,} more" if len(failures) > len(names) else ""
        )
        raise InvalidInputError(f"could not ingest {', '.join(names)}{remainder}")
    if rejected_count := uploader.total.rejected_count:
        raise InvalidInputError(f"rejected rows: {rejected_count:,}; the other rows are ingested")
