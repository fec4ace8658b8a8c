"""`fedlabel ingest`."""

import contextlib
import json
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NoReturn

import click
import msgspec

from fedlabel.cli.connection import client_options
from fedlabel.cli.extractor_options import ImageOptions, image_options
from fedlabel.cli.input_files import find_files, paths_argument, print_skipped_files, require_files
from fedlabel.cli.options import OUTPUT_FILE, FiniteFloatRange
from fedlabel.cli.output import print_progress, print_result
from fedlabel.cli.uploaders import ImageUploader, TableUploader, Uploader, format_counts
from fedlabel.client import Client
from fedlabel.errors import InvalidInputError, UnavailableError
from fedlabel.storage.node.files import get_file_version, write_file

FileVersions = dict[str, tuple[int, int, int]]

_MAX_NAMED_FAILURE_COUNT = 10


class _WatchState(msgspec.Struct):
    files: FileVersions
    format_version: Literal[1] = 1


def _read_versions(paths: Sequence[Path], uploader: Uploader) -> FileVersions:
    versions = {}
    for path in find_files(paths, uploader.suffixes, uploader.record_failure):
        with contextlib.suppress(FileNotFoundError):
            versions[str(path.absolute())] = get_file_version(path)
    return versions


def _read_state(state_file: Path | None) -> FileVersions:
    if state_file is None or not state_file.exists():
        return {}
    try:
        return msgspec.convert(json.loads(state_file.read_bytes()), _WatchState).files
    except (ValueError, msgspec.ValidationError) as error:
        raise InvalidInputError(f"--state-file {state_file} is invalid: {error}") from error


def _watch_paths(
    uploader: Uploader, paths: Sequence[Path], interval_seconds: float, state_file: Path | None
) -> NoReturn:
    """Upload each new or modified file once it is unchanged for `interval_seconds`.

    A read error can be temporary, so a failed file is retried after 1, 2, 4, ... intervals.
    """
    uploaded = _read_state(state_file)
    current: FileVersions = {}
    failure_ages: dict[str, int] = {}
    while True:
        previous, current = current, _read_versions(paths, uploader)
        uploader.expected_versions = current
        uploaded = dict(uploaded.items() & current.items())
        failed_names = uploaded.keys() & map(str, uploader.failed_files)
        failure_ages = {name: failure_ages.get(name, 0) + 1 for name in failed_names}
        for name, age in failure_ages.items():
            if age.bit_count() == 1:
                del uploaded[name]
        pending = sorted((current.items() & previous.items()) - uploaded.items())
        files = [Path(name) for name, _ in pending]
        for path in files:
            uploader.failed_files.pop(path, None)
        try:
            for finished in uploader.upload_files(files):
                uploaded |= {str(path): current[str(path)] for path in finished}
                if state_file is not None:
                    names = uploaded.keys() - map(str, uploader.failed_files)
                    state = _WatchState({name: uploaded[name] for name in names})
                    # Unlike msgspec, `json` escapes the surrogates of a name that is not UTF-8.
                    write_file(state_file, json.dumps(msgspec.to_builtins(state)).encode())
        except UnavailableError as error:
            print_progress(f"Retrying in {interval_seconds:g} s: {error}")
        time.sleep(interval_seconds)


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
        print_skipped_files(paths, uploader.suffixes)
        print_progress(f"Watching {', '.join(map(str, paths))}")
        with contextlib.suppress(KeyboardInterrupt):
            _watch_paths(uploader, paths, interval_seconds, state_file)
    else:
        files = require_files(paths, uploader.suffixes, uploader.record_failure)
        for _ in uploader.upload_files(files):
            pass
        if uploader.total.accepted_count:
            _print_admission_time(client)
    failures = {click.format_filename(path): text for path, text in uploader.failed_files.items()}
    document = msgspec.structs.asdict(uploader.total) | {"failed_files": failures}
    print_result(document, f"Total: {format_counts(uploader.total)}")
    if failures:
        names = list(failures)[:_MAX_NAMED_FAILURE_COUNT]
        remainder = (
            f" and {len(failures) - len(names):,} more" if len(failures) > len(names) else ""
        )
        raise InvalidInputError(f"could not ingest {', '.join(names)}{remainder}")
