"""A member's etcd directory. Its former content is kept until a replacement is proven."""

import os
import shutil
import time
from pathlib import Path

from fedlabel.storage.node.files import sync_directory
from fedlabel.storage.store_server.wal import LogPosition, commit_log, read_log_position


class MemberDisk:
    """Its methods block."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._learner_marker = directory.with_name("learner")
        """Exists while `_directory` belongs to an unfinished replacement."""

    def read_position(self) -> LogPosition | None:
        return None if self._learner_marker.exists() else read_log_position(self._directory)

    def clear_scratch_directory(self) -> Path:
        path = self._directory.with_name("etcd-scratch")
        shutil.rmtree(path, ignore_errors=True)
        return path

    def begin_replacement(self) -> None:
        if self._learner_marker.exists():
            shutil.rmtree(self._directory, ignore_errors=True)
        self._rename_directory(self._directory, "previous")
        self._learner_marker.touch()
        sync_directory(self._directory.parent)

    def finish_replacement(self) -> None:
        self._learner_marker.unlink(missing_ok=True)
        sync_directory(self._directory.parent)

    def prepare_bootstrap(self) -> None:
        """A new, empty cluster replaces no data, so only the operator may delete any remains."""
        self._rename_directory(self._directory, "unreadable")
        self.finish_replacement()

    def prepare_rebuild(self, position: LogPosition) -> None:
        """Save a copy, since `--force-new-cluster` can corrupt the log, and commit the log."""

        def copy_durably(source: str, target: str) -> None:
            with Path(shutil.copy(source, target)).open("rb") as file:
                os.fsync(file.fileno())

        path, ignore = self.clear_scratch_directory(), shutil.ignore_patterns("*.tmp")
        shutil.copytree(self._directory, path, ignore=ignore, copy_function=copy_durably)
        for directory, _, _ in os.walk(path):
            sync_directory(Path(directory))
        self._rename_directory(path, "previous")
        commit_log(self._directory, position)

    def list_previous_copies(self) -> list[Path]:
        return list(self._directory.parent.glob("etcd-previous-*"))

    def _rename_directory(self, path: Path, kind: str) -> None:
        if path.exists():
            path.rename(path.with_name(f"etcd-{kind}-{time.time_ns()}"))
            sync_directory(path.parent)
