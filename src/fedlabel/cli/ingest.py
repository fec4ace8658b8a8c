"""`fedlabel ingest`."""

import contextlib
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NoReturn

import click
import msgspec
from tqdm import tqdm

from fedlabel.cli.connection import client_options
from fedlabel.cli.options import OUTPUT_FILE, FiniteFloatRange
from fedlabel.cli.output import json_option, print_progress, print_result
from fedlabel.cli.rows import print_rejections
from fedlabel.client import Client
from fedlabel.errors import InvalidInputError, UnavailableError
from fedlabel.storage.node.files import get_file_version, write_file
from fedlabel.storage.tables.frames import IngestResult

FileVersions = dict[str, tuple[int, int, int]]

_SUFFIXES = (".parquet", ".csv", ".csv.gz", ".tsv")


class _WatchState(msgspec.Struct):
    files: FileVersions
    format_version: Literal[1] = 1


def _is_frame_file(relative_path: Path) -> bool:
    """Writers conventionally hide unfinished output behind a leading dot or underscore."""
    is_hidden = any(part.startswith((".", "_")) for part in relative_path.parts)
    return not is_hidden and relative_path.name.lower().endswith(_SUFFIXES)


def find_frame_files(paths: Sequence[Path]) -> list[Path]:
    files = [path for path in paths if not path.is_dir()]
    for directory in filter(Path.is_dir, paths):
        files += sorted(
            path
            for path in directory.rglob("*")
            if _is_frame_file(path.relative_to(directory)) and path.is_file()
        )
    return files


def _read_versions(paths: Sequence[Path]) -> FileVersions:
    versions = {}
    for path in find_frame_files(paths):
        with contextlib.suppress(FileNotFoundError):
            versions[str(path.absolute())] = get_file_version(path)
    return versions


def _read_state(state_file: Path | None) -> FileVersions:
    if state_file is None or not state_file.exists():
        return {}
    try:
        return msgspec.json.decode(state_file.read_bytes(), type=_WatchState).files
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"--state-file {state_file} is invalid: {error}") from error


def _format_counts(result: IngestResult) -> str:
    return (
        f"{result.accepted_count:,} accepted, {result.duplicate_count:,} duplicate, "
        f"{result.rejected_count:,} rejected"
    )


class _Uploader:
    def __init__(self, client: Client) -> None:
        self._client = client
        self.total = IngestResult()
        self.failed_files: dict[str, str] = {}

    def _send_file(self, path: Path) -> IngestResult:
        size = path.stat().st_size
        with tqdm(
            desc=path.name, total=size, unit="B", unit_scale=True, leave=False, disable=None
        ) as bar:

            def show_progress(sent_byte_count: int) -> None:
                bar.update(sent_byte_count - bar.n)

            reply = self._client.upload_frames(path, show_progress)
        return msgspec.convert(reply, IngestResult)

    def upload_file(self, path: Path) -> None:
        """Upload `path`. An invalid file is recorded, and does not stop the other uploads."""
        self.failed_files.pop(str(path), None)
        try:
            result = self._send_file(path)
        except (InvalidInputError, OSError) as error:
            self.failed_files[str(path)] = str(error)
            print_progress(f"{path}: {error}")
            return
        self.total += result
        print_progress(f"{path}: {_format_counts(result)}")
        print_rejections(result)
        if result.rejected_count and not result.accepted_count + result.duplicate_count:
            self.failed_files[str(path)] = "every row was rejected"

    def watch_paths(
        self, paths: Sequence[Path], interval_seconds: float, state_file: Path | None
    ) -> NoReturn:
        """Upload each new or modified file once it is unchanged for `interval_seconds`."""
        uploaded = _read_state(state_file)
        current: FileVersions = {}
        while True:
            previous, current = current, _read_versions(paths)
            uploaded = dict(uploaded.items() & current.items())
            try:
                for name, version in sorted(
                    (current.items() & previous.items()) - uploaded.items()
                ):
                    self.upload_file(Path(name))
                    uploaded[name] = version
                    if state_file is not None:
                        self._write_state(state_file, uploaded)
            except UnavailableError as error:
                print_progress(f"Retrying in {interval_seconds:g} s: {error}")
            time.sleep(interval_seconds)

    def _write_state(self, state_file: Path, uploaded: FileVersions) -> None:
        files = {name: uploaded[name] for name in uploaded.keys() - self.failed_files.keys()}
        write_file(state_file, msgspec.json.encode(_WatchState(files)))


@click.command()
@click.argument("paths", type=click.Path(exists=True, path_type=Path), nargs=-1, required=True)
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
@json_option
@client_options()
def ingest(
    client: Client,
    paths: tuple[Path, ...],
    watch: bool,
    interval_seconds: float,
    state_file: Path | None,
    as_json: bool,
) -> None:
    """Upload Parquet and CSV files, or directory trees of them. A repeated upload adds nothing."""
    uploader = _Uploader(client)
    if watch:
        print_progress(f"Watching {', '.join(map(str, paths))}")
        with contextlib.suppress(KeyboardInterrupt):
            uploader.watch_paths(paths, interval_seconds, state_file)
    elif state_file is not None:
        raise click.UsageError("--state-file requires --watch")
    elif files := find_frame_files(paths):
        for path in files:
            uploader.upload_file(path)
    else:
        raise InvalidInputError(f"no {', '.join(_SUFFIXES)} file in {', '.join(map(str, paths))}")
    document = msgspec.structs.asdict(uploader.total) | {"failed_files": uploader.failed_files}
    print_result(document, f"Total: {_format_counts(uploader.total)}", as_json)
    if uploader.failed_files:
        raise InvalidInputError(f"could not ingest {', '.join(uploader.failed_files)}")
