"""Runs the watcher poll by poll on a simulated clock, against a site in this process."""

import contextlib
import itertools
from types import SimpleNamespace

import msgspec

from fedlabel.cli.ingestion.tables import TableUploader
from fedlabel.cli.ingestion.watcher import open_watcher
from fedlabel.services.web.transport import create_file_body
from fedlabel.storage.tables.frames import IngestResult, read_frame_batches

INTERVAL_SECONDS = 5


def write_rows(path, *frame_ids):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("frame_id,f0\n" + "".join(f"{frame_id},1.5\n" for frame_id in frame_ids))
    return path


class RecordingSite:
    """Stands in for `Client`. The first uploads raise `errors`."""

    def __init__(self, errors=(), feature_count=1):
        self.errors, self.batches, self.request_count = list(errors), [], 0
        self.session = {"feature_count": feature_count, "classes": []}
        self.before_upload = lambda: None

    @property
    def rows(self):
        return [
            row
            for batch in self.batches
            for row in zip(batch.frame_ids.to_pylist(), batch.features[:, 0].tolist(), strict=True)
        ]

    @property
    def sent_ids(self):
        return [frame_id for frame_id, _ in self.rows]

    def get_session(self):
        return self.session

    def upload_frames(self, source, on_progress=None, **_):
        self.request_count += 1
        self.before_upload()
        if self.errors:
            raise self.errors.pop(0)
        content = b"".join(create_file_body(source, on_progress).open_content())
        batches = list(read_frame_batches(content, self.session["feature_count"]))
        self.batches += batches
        results = (batch.create_result(len(batch)) for batch in batches)
        return msgspec.to_builtins(sum(results, IngestResult()))


@contextlib.contextmanager
def watch_paths(site, paths, state_file=None, uploader=None):
    uploader, times = uploader or TableUploader(site), itertools.count(0, INTERVAL_SECONDS)
    clock = SimpleNamespace(now=next(times))
    with open_watcher(uploader, paths, INTERVAL_SECONDS, state_file, lambda: clock.now) as watcher:

        def run_polls(count):
            for _ in range(count):
                watcher.run_poll()
                clock.now = next(times)

        yield SimpleNamespace(run_polls=run_polls, uploader=uploader, index=watcher.index)
