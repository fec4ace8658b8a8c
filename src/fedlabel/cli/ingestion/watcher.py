"""The loop of `ingest --watch`: uploads each file once it is unchanged for an interval."""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

from fedlabel.cli.ingestion.index import FileIndex, FileRecord
from fedlabel.cli.ingestion.notifications import Notifications
from fedlabel.cli.ingestion.scanner import Scanner
from fedlabel.cli.ingestion.state_file import open_index
from fedlabel.cli.ingestion.uploader import Uploader
from fedlabel.cli.output import print_progress
from fedlabel.errors import ConflictError, FedlabelError, ForbiddenError

_MAX_POLL_FILE_COUNT = 32_768
_MAX_RETRY_SECONDS = 86_400


@contextlib.contextmanager
def report_temporary_error(interval_seconds: float) -> Iterator[None]:
    """End the block at an error. Only one that no retry can cure is raised."""
    try:
        yield
    except (ForbiddenError, ConflictError):
        raise
    except FedlabelError as error:
        print_progress(f"Retrying in {interval_seconds:g} s: {error}")


@dataclass(frozen=True)
class Watcher:
    index: FileIndex
    scanner: Scanner
    uploader: Uploader
    interval_seconds: float
    clock: Callable[[], float]

    def run_forever(self) -> NoReturn:
        while True:
            if not self.run_poll():
                time.sleep(self.interval_seconds)

    def run_poll(self) -> bool:
        """Return whether more files are due."""
        self.scanner.poll_changes()
        files = self.index.list_due_files(self.clock(), _MAX_POLL_FILE_COUNT)
        with report_temporary_error(self.interval_seconds):
            self._upload_files(files)
            return len(files) == _MAX_POLL_FILE_COUNT
        return False

    def _upload_files(self, files: Sequence[FileRecord]) -> None:
        """A read error can be temporary, so a failed file is retried after 1, 2, 4... intervals."""
        records: dict[Path, list[FileRecord]] = {}
        self.uploader.expected_versions = versions = {}
        for file in files:
            if version := self.scanner.check_file(file, is_due=True):
                path = Path(file.path)
                records.setdefault(path, []).append(file)  # It can also be named in PATHS.
                versions[path] = version
                self.uploader.failed_files.pop(path, None)
        for finished_paths in self.uploader.upload_files(sorted(records)):
            for path in finished_paths:
                for file in records[path]:
                    self._record_outcome(file, path in self.uploader.failed_files)
            self.index.commit()

    def _record_outcome(self, file: FileRecord, has_failed: bool) -> None:
        delay_seconds = self.interval_seconds * 2 ** min(file.failure_count, 32)
        due_at = self.clock() + min(delay_seconds, _MAX_RETRY_SECONDS) if has_failed else None
        self.index.record_file(file._replace(failure_count=file.failure_count + has_failed), due_at)


@contextlib.contextmanager
def open_watcher(
    uploader: Uploader,
    paths: Sequence[Path],
    interval_seconds: float,
    state_file: Path | None,
    clock: Callable[[], float] = time.monotonic,
) -> Iterator[Watcher]:
    paths = [path.absolute() for path in paths]
    with (
        open_index(state_file, paths, uploader.suffixes) as index,
        contextlib.closing(Notifications()) as notifications,
    ):
        scanner = Scanner(index, notifications, uploader, paths, interval_seconds, clock)
        yield Watcher(index, scanner, uploader, interval_seconds, clock)
