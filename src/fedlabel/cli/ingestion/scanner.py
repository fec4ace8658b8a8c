"""Finds new and modified files at a cost that follows them, and not the old ones.

Each poll checks the roots and the entries that changed last, and lists the directories whose
version has changed. Sweeps then cover everything else, each for a fixed share of the time. They
guarantee that no file is missed, whatever a file system does with notifications and with the times
of directories. See journal/watcher-index.md.
"""

import itertools
import math
import os
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from fedlabel.cli.ingestion.index import (
    NAMED_FILES_ID,
    DirectoryRecord,
    FileIndex,
    FileRecord,
    wrap_integer,
    wrap_version,
)
from fedlabel.cli.ingestion.notifications import MAX_WATCHED_COUNT, Notifications
from fedlabel.cli.ingestion.uploader import Uploader
from fedlabel.cli.input_files import classify_entry, print_skipped_files, report_error
from fedlabel.cli.output import print_progress
from fedlabel.storage.node.files import FileVersion, get_file_version

CHUNK_SIZE = 256
RECENT_COUNT = 256
"""The number of files, and of directories, that each poll checks because they changed last."""
SWEEP_TIME_SHARE = 0.01
LISTING_TIME_SHARE = 0.1
"""For all large directories that have changed and sent no notification."""
SMALL_DIRECTORY_CHUNK_COUNT = 8
_MAX_OPEN_LISTING_COUNT = 64
_TIME_RESOLUTION_SECONDS = 2.5
"""FAT and some shares store times in steps of 2 s, so an entry can arrive without a new version."""
_SETTLED_AGE_SECONDS = 3600

Task = Iterator[None]
"""Work that yields after each chunk, so that a later poll can continue it."""


def _run_task(task: Task, seconds: float) -> bool:
    """Run at least one chunk, and return whether `task` has ended."""
    deadline = time.perf_counter() + seconds
    return all(time.perf_counter() < deadline for _ in task)


def _add_recent(recent: dict[str, Any], path: str, value: object = None) -> None:
    recent.pop(path, None)
    recent[path] = value
    if len(recent) > RECENT_COUNT:
        del recent[next(iter(recent))]


class Scanner:
    """Makes each new or modified file due in `index`, `interval_seconds` after it was seen."""

    def __init__(
        self,
        index: FileIndex,
        notifications: Notifications,
        uploader: Uploader,
        paths: Sequence[Path],
        interval_seconds: float,
        clock: Callable[[], float],
    ) -> None:
        """`paths` are absolute."""
        self._index = index
        self._notifications = notifications
        self._uploader = uploader
        self._interval_seconds = interval_seconds
        self._clock = clock
        self._roots = {path: path.resolve() for path in paths if path.is_dir()}
        """The watched directories, and where their links led at the last poll."""
        self._former_targets: set[Path] = set()
        self._named_files = [str(path) for path in paths if path not in self._roots]
        self._recent_files: dict[str, FileRecord] = {}
        self._recent_directories: dict[str, None] = {}
        self._listings: dict[str, Task] = {}
        self._notifying_directories: set[str] = set()
        self._sweeps: dict[Callable[[], Task], Task] = {}
        self._skipped_counts = Counter[str]()
        self._last_poll_time: float | None = None
        self._prepare_index()

    def _prepare_index(self) -> None:
        index, suffixes = self._index, " ".join(self._uploader.suffixes)
        has_same_suffixes = index.get_setting("suffixes", suffixes) == suffixes
        index.set_setting("suffixes", suffixes)
        index.keep_subtrees(list(map(str, self._roots)) if has_same_suffixes else [])
        named_files, after = set(self._named_files), (NAMED_FILES_ID, b"")
        while (files := index.list_files(after, 1)) and files[0].directory_id == NAMED_FILES_ID:
            if files[0].path not in named_files:
                index.remove_file(files[0])
            after = files[0][:2]
        index.reset_due_times(self._clock() + self._interval_seconds)
        self._load_recent_entries()
        for directory in index.find_directories([*self._recent_directories][-MAX_WATCHED_COUNT:]):
            if directory.version:
                self._notifications.watch_directory(directory.path, directory.version[0])

    def _load_recent_entries(self) -> None:
        directories = self._index.list_newest_directories(RECENT_COUNT)
        self._recent_directories = dict.fromkeys(item.path for item in reversed(directories))
        files = self._index.list_newest_files(RECENT_COUNT)
        self._recent_files = {file.path: file for file in reversed(files)}

    def poll_changes(self) -> None:
        """The first poll lists every changed directory to its end."""
        now, is_first = self._clock(), self._last_poll_time is None
        elapsed_seconds = 0.0 if self._last_poll_time is None else now - self._last_poll_time
        self._last_poll_time = now
        self._follow_repointed_roots()
        self._check_directories(list(map(str, self._roots)))
        self._check_directories(list(self._recent_directories), adds_unknown=False)
        for path in self._named_files:
            self._check_names(NAMED_FILES_ID, {os.fsencode(path): Path(path)})
        self._read_notifications()
        for file in list(self._recent_files.values()):
            self.check_file(file)
        sweeps = self._sweep_branches, self._sweep_leaves, self._sweep_files, self._sweep_listings
        for sweep in sweeps:
            task = self._sweeps.pop(sweep, None) or sweep()
            if not _run_task(task, SWEEP_TIME_SHARE * elapsed_seconds):
                self._sweeps[sweep] = task
        self._list_due_directories(is_first)
        self._continue_listings(elapsed_seconds)
        if is_first:
            print_skipped_files(self._skipped_counts)
            self._load_recent_entries()
        self._index.commit()

    # Roots

    def _follow_repointed_roots(self) -> None:
        """A link's former target stays watched, because its last files may not be uploaded yet."""
        for link, former_target in list(self._roots.items()):
            if not os.path.isdir(link) or (target := link.resolve()) == former_target:  # noqa: PTH112
                continue
            print_progress(f"{link} now leads to {target}. Still watching {former_target}.")
            if former_target not in self._roots:
                self._index.move_subtree(str(link), str(former_target))
                self._former_targets.add(former_target)
            self._index.remove_subtree(str(link))
            self._roots |= {link: target, former_target: former_target}
            self._uploader.add_former_target(link, former_target)
            self._listings.clear()
            self._sweeps.clear()
            self._load_recent_entries()

    def _find_root(self, path: str) -> Path | None:
        prefixes = ((root, f"{root}".rstrip("/") + "/") for root in self._roots)
        return next((root for root, prefix in prefixes if f"{path}/".startswith(prefix)), None)

    def _is_deleted(self, path: str, error: OSError) -> bool:
        """A share that is not mounted looks like an empty root, and its files will return."""
        if not isinstance(error, FileNotFoundError | NotADirectoryError):
            return False
        if (root := self._find_root(path)) is None:
            return True
        try:
            with os.scandir(root) as entries:
                return any(entries) and not os.path.islink(path)  # noqa: PTH114
        except OSError:
            return False

    # Single entries

    def check_file(self, file: FileRecord, is_due: bool = False) -> FileVersion | None:
        """Return the version of `file` if it is the recorded one, and else record the change."""
        try:
            version = get_file_version(file.path)
        except OSError as error:
            if is_due or self._is_deleted(file.path, error):
                self._recent_files.pop(file.path, None)
                self._index.remove_file(file)
            if not isinstance(error, NotADirectoryError):
                report_error(Path(file.path), error, self._uploader.record_failure)
            return None
        if is_due and os.path.isdir(file.path):  # noqa: PTH112
            self._recent_files.pop(file.path, None)
            self._index.remove_file(file)
            if file.directory_id == NAMED_FILES_ID:
                self._uploader.record_failure(
                    Path(file.path), "is a directory now; restart to watch it"
                )
            return None
        if wrap_version(version) == file.version:
            return version
        self._record_change(file._replace(version=wrap_version(version), failure_count=0))
        return None

    def _record_change(self, file: FileRecord) -> None:
        self._index.record_file(file, self._clock() + self._interval_seconds)
        _add_recent(self._recent_files, file.path, file)

    def _check_names(
        self, directory_id: int, entries: dict[bytes, Path] | dict[bytes, os.DirEntry[str]]
    ) -> bool:
        """Return whether all were readable. A listed entry with its known inode is not read."""
        versions, is_complete = self._index.get_file_versions(directory_id, list(entries)), True
        for name, entry in entries.items():
            known = versions.get(name)
            if known and not isinstance(entry, Path) and known[0] == wrap_integer(entry.inode()):
                continue
            path = os.fspath(entry)
            try:
                version = wrap_version(get_file_version(path))
            except OSError as error:
                report_error(Path(path), error, self._uploader.record_failure)
                is_complete = False
                continue
            if version != known:
                self._record_change(FileRecord(directory_id, name, path, version, 0))
        return is_complete

    def _check_directory(self, directory: DirectoryRecord) -> None:
        try:
            has_changed = wrap_version(get_file_version(directory.path)) != directory.version
        except OSError:
            has_changed = True
        if has_changed:
            self._index.schedule_directory(directory.path)

    def _check_directories(self, paths: Sequence[str], adds_unknown: bool = True) -> None:
        for path in paths:
            if known := self._index.find_directories([path]):
                self._check_directory(known[0])
            elif adds_unknown:
                self._index.schedule_directory(path)

    def _read_notifications(self) -> None:
        for path in map(Path, self._notifications.take_paths()):
            root = self._find_root(str(path))
            if root and (parents := self._index.find_directories([str(path.parent)])):
                self._notifying_directories.add(parents[0].path)
                kind = classify_entry(path, root, self._uploader.record_failure)
                if kind == "directory":
                    self._check_directories([str(path)])
                elif kind == "file" and path.name.lower().endswith(self._uploader.suffixes):
                    self._check_names(parents[0].directory_id, {os.fsencode(path.name): path})

    # Listings

    def _list_due_directories(self, is_first_poll: bool) -> None:
        """A directory that was listed before and is large gets only a share of the time."""
        now, last_id = self._clock(), NAMED_FILES_ID
        while directories := self._index.list_due_directories(now, last_id, CHUNK_SIZE):
            for directory in directories:
                if directory.path in self._listings:
                    continue
                task = self._list_directory(directory)
                is_full = len(self._listings) >= _MAX_OPEN_LISTING_COUNT
                if is_first_poll or is_full or directory.version is None:
                    _run_task(task, math.inf)
                elif not any(_run_task(task, 0) for _ in range(SMALL_DIRECTORY_CHUNK_COUNT)):
                    self._listings[directory.path] = task
            last_id = directories[-1].directory_id
            self._index.commit()

    def _continue_listings(self, elapsed_seconds: float) -> None:
        listing_count = len(self._listings)
        for path, task in list(self._listings.items()):
            share = SWEEP_TIME_SHARE if path in self._notifying_directories else LISTING_TIME_SHARE
            if _run_task(task, share * elapsed_seconds / listing_count):
                del self._listings[path]
                self._notifying_directories.discard(path)

    def _list_directory(self, directory: DirectoryRecord) -> Task:
        path, start_time, failed_paths = directory.path, self._clock(), []
        root, kinds = self._find_root(path), set[str]()

        def record_failure(failed_path: Path, reason: str) -> None:
            failed_paths.append(failed_path)
            self._uploader.record_failure(failed_path, reason)

        if root is None:  # It was below a former target that has been deleted.
            return
        try:
            version = wrap_version(get_file_version(path))
            with os.scandir(path) as iterator:
                for chunk_index in itertools.count(1):
                    entries = list(itertools.islice(iterator, CHUNK_SIZE))
                    files, subdirectories = self._classify_entries(entries, root, record_failure)
                    if not self._check_names(directory.directory_id, files):
                        failed_paths.append(Path(path))
                    self._check_subdirectories(subdirectories)
                    kinds.update(["file"] if files else [], ["directory"] if subdirectories else [])
                    if len(entries) < CHUNK_SIZE:
                        break
                    if chunk_index == SMALL_DIRECTORY_CHUNK_COUNT and version != directory.version:
                        self._notifications.watch_directory(path, version[0])
                    yield
        except OSError as error:
            self._record_listing_error(directory, error)
            return
        if self._uploader.failed_files:
            self._uploader.failed_files.pop(Path(path), None)
        due_at = directory.due_at if (directory.due_at or 0) > start_time else None
        if version != directory.version:
            _add_recent(self._recent_directories, path)
            if time.time() - version[1] / 1e9 < _SETTLED_AGE_SECONDS:
                due_at = start_time + _TIME_RESOLUTION_SECONDS
        if failed_paths:
            due_at = 0
        self._index.record_listing(directory.directory_id, version, kinds == {"file"}, due_at)

    def _classify_entries(
        self, entries: list[os.DirEntry[str]], root: Path, on_error: Callable[[Path, str], None]
    ) -> tuple[dict[bytes, os.DirEntry[str]], list[os.DirEntry[str]]]:
        files, subdirectories = {}, []
        for entry in entries:
            kind = classify_entry(entry, root, on_error)
            if kind == "directory":
                subdirectories.append(entry)
            elif kind == "file" and entry.name.lower().endswith(self._uploader.suffixes):
                files[os.fsencode(entry.name)] = entry
            elif kind == "file":
                self._skipped_counts[Path(entry.name).suffix.lower()] += 1
        return files, subdirectories

    def _check_subdirectories(self, entries: list[os.DirEntry[str]]) -> None:
        if not entries:
            return
        known = {item.path: item for item in self._index.find_directories(map(os.fspath, entries))}
        for entry in sorted(entries, key=os.fspath):
            if (directory := known.get(entry.path)) is None:
                self._index.schedule_directory(entry.path)
            elif directory.version and directory.version[0] != wrap_integer(entry.inode()):
                self._check_directory(directory)

    def _record_listing_error(self, directory: DirectoryRecord, error: OSError) -> None:
        path = Path(directory.path)
        if path not in self._roots and self._is_deleted(directory.path, error):
            self._index.remove_subtree(directory.path)
            self._index.schedule_directory(str(path.parent))
            return
        if path in self._former_targets and isinstance(error, FileNotFoundError):
            self._index.remove_subtree(directory.path)
            self._roots.pop(path, None)
            return
        if path in self._roots:
            self._uploader.record_failure(path, f"cannot be read: {error.strerror}")
        else:
            report_error(path, error, self._uploader.record_failure)
        self._index.schedule_directory(directory.path)

    # Sweeps. The index keeps their positions, so that restarts cannot starve the last entries.

    def _sweep_branches(self) -> Task:
        """New directories appear in these, and they are far fewer than the leaves."""
        return self._sweep_directories("branch_cursor", is_leaf=False)

    def _sweep_leaves(self) -> Task:
        return self._sweep_directories("leaf_cursor", is_leaf=True)

    def _sweep_directories(self, cursor_name: str, is_leaf: bool) -> Task:
        while True:
            last_id = self._index.get_setting(cursor_name, NAMED_FILES_ID)
            directories = self._index.list_directories(last_id, CHUNK_SIZE, is_leaf)
            for directory in directories:
                self._check_directory(directory)
            if len(directories) < CHUNK_SIZE:
                self._index.set_setting(cursor_name, NAMED_FILES_ID)
                return
            self._index.set_setting(cursor_name, directories[-1].directory_id)
            yield

    def _sweep_files(self) -> Task:
        """Find the files that were modified in place, and forget the deleted ones."""
        index = self._index
        while True:
            after = index.get_setting("file_cursor_id", 0), index.get_setting("file_cursor", b"")
            files = index.list_files(after, CHUNK_SIZE)
            for file in files:
                self.check_file(file)
            is_last = len(files) < CHUNK_SIZE
            index.set_setting("file_cursor_id", 0 if is_last else files[-1].directory_id)
            index.set_setting("file_cursor", b"" if is_last else files[-1].name)
            if is_last:
                return
            yield

    def _sweep_listings(self) -> Task:
        """Find new files on a file system that does not change the version of their directory."""
        index = self._index
        while found := index.list_directories(index.get_setting("listing_cursor", 0), 1):
            index.set_setting("listing_cursor", found[0].directory_id)
            if found[0].due_at is None:
                yield from self._list_directory(found[0])
            yield
        index.set_setting("listing_cursor", NAMED_FILES_ID)
