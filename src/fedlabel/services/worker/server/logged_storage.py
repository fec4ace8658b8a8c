"""A worker's segments: small ones in its log, and the others in files."""

import contextlib
from collections.abc import Collection, Mapping
from pathlib import Path

from fedlabel.errors import FormatError, UnavailableError
from fedlabel.services.worker.segment_log import SegmentLog, load_segment
from fedlabel.services.worker.storage import SegmentStorage, parse_file_name
from fedlabel.storage.pool.segment import Segment


class LoggedStorage(SegmentStorage):
    """A segment that an unreadable log holds counts as missing, and is repaired into a file."""

    def __init__(self, data_directory: Path) -> None:
        super().__init__(data_directory)
        self._log = SegmentLog(data_directory)

    def append_segments(self, contents: Mapping[str, bytes]) -> None:
        """Store segments durably, keyed by name. Raises `FormatError` like `write`."""
        if not self._log.has_capacity(sum(map(len, contents.values()))):
            self.write_files(contents)
            self.open_segments(contents)
            return
        segments = {name: load_segment(data) for name, data in contents.items()}
        for name, segment in segments.items():
            if segment.digest != parse_file_name(name).digest:
                raise FormatError(f"segment {name} has the digest {segment.digest}")
        with self._track_write():
            self._log.append_segments(segments)

    def list_names(self, pool_id: str = "*") -> list[str]:
        names = super().list_names(pool_id)
        with contextlib.suppress(OSError):
            prefix = "" if pool_id == "*" else f"{pool_id}-"
            names += (name for name in self._log.list_names() if name.startswith(prefix))
        return list(dict.fromkeys(names))

    def list_stored_names(self) -> list[str]:
        """Like `list_names`, but no other segment has any bytes on the disk, as erasure needs."""
        names = self.list_names()
        try:
            self._log.purge_records(is_forced=True)
        except OSError as error:
            raise UnavailableError(f"cannot purge the log in {self._directory}: {error}") from error
        return names

    def is_verified(self, name: str) -> bool:
        return name in self._log or super().is_verified(name)

    def open(self, name: str) -> Segment:
        return self.open_segments([name])[0]

    def open_segments(self, names: Collection[str]) -> list[Segment]:
        with contextlib.suppress(OSError):
            self._log.refresh_records()
        open_file = super().open
        return [self._log.get_segment(name) or open_file(name) for name in names]

    def verify(self, name: str) -> Segment:
        if name in self._log:
            with contextlib.suppress(OSError):
                self.corrupt_count += not self._log.verify_record(name)
        return super().verify(name)

    def delete_logged(self, names: Collection[str], *, is_purge_due: bool = False) -> None:
        """Delete those of `names` that are in the log, and reclaim its space if that is due."""
        with contextlib.suppress(OSError):  # The next call repeats it.
            self._log.delete_segments(names, is_purge_due=is_purge_due)
            self._log.purge_records(is_forced=False)
