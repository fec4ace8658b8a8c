"""`fedlabel ingest`."""

import contextlib
import time
from collections.abc import Sequence
from pathlib import Path

import click
import msgspec

from fedlabel.cli.connection import client_options
from fedlabel.cli.extractor_options import ImageOptions, image_options
from fedlabel.cli.ingestion.images import ImageUploader
from fedlabel.cli.ingestion.tables import TableUploader
from fedlabel.cli.ingestion.uploader import Uploader, format_counts
from fedlabel.cli.ingestion.watcher import open_watcher
from fedlabel.cli.input_files import paths_argument, require_files
from fedlabel.cli.options import OUTPUT_FILE, FiniteFloatRange
from fedlabel.cli.output import print_progress, print_result
from fedlabel.client import Client
from fedlabel.errors import InvalidInputError, UnavailableError

_MAX_NAMED_FAILURE_COUNT = 10


def _create_uploader(
    client: Client,
    paths: Sequence[Path],
    images: ImageOptions | None,
    retry_interval_seconds: float | None,
) -> Uploader:
    """Images need the site's settings. With `retry_interval_seconds`, wait through an outage."""
    while True:
        try:
            return ImageUploader(client, paths, images) if images else TableUploader(client)
        except UnavailableError as error:
            if retry_interval_seconds is None:
                raise
            print_progress(f"Retrying in {retry_interval_seconds:g} s: {error}")
        time.sleep(retry_interval_seconds)


def _print_admission_time(client: Client) -> None:
    if admission_time := client.get_queue()["schedule"]["next_admission_at"]:
        print_progress(f"New frames of all sites enter the pool together, at {admission_time}.")


@click.command()
@paths_argument
@click.option("--watch", is_flag=True, help="Keep uploading new and modified files until Ctrl-C.")
@click.option(
    "--interval-seconds",
    type=FiniteFloatRange(0.1, 86_400),
    default=5.0,
    help="With --watch: how long a file must be unchanged before its upload.",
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
    paths: tuple[Path, ...],
    watch: bool,
    interval_seconds: float,
    state_file: Path | None,
    images: ImageOptions | None,
) -> None:
    """Upload Parquet and CSV files, or images, or directory trees. A repeat adds nothing."""
    if state_file is not None and not watch:
        raise click.UsageError("--state-file requires --watch")
    uploader = _create_uploader(client, paths, images, interval_seconds if watch else None)
    if watch:
        with (
            contextlib.suppress(KeyboardInterrupt),
            open_watcher(uploader, paths, interval_seconds, state_file) as watcher,
        ):
            print_progress(f"Watching {', '.join(map(str, paths))}")
            watcher.run_forever()
    else:
        files = require_files(paths, uploader.suffixes, uploader.record_failure)
        for _ in uploader.upload_files(files):
            pass
        # A camera may not read the schedule, and a refusal would enter the security log.
        if uploader.total.accepted_count and client.get_session()["role"] != "camera":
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
