"""Parses small frame files with the site's own reader, so that one request can carry many."""

import contextlib
import io
import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import BrokenExecutor, Future, ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedlabel.cli.ingestion.unfinished_lines import has_unfinished_line
from fedlabel.errors import InvalidInputError, UnavailableError
from fedlabel.storage.node.files import FileVersion, get_file_version
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.tables.feature_columns import FeatureRule
from fedlabel.storage.tables.frames import FrameBatch, concatenate_batches, read_frame_batches
from fedlabel.storage.tables.source import check_group_partition

MAX_SMALL_FILE_BYTES = 1 << 20
_MAX_DECODED_BYTES = 4 * MAX_SMALL_FILE_BYTES
_MAX_TASK_FILE_COUNT = 32
_MAX_PENDING_TASK_COUNT = 64
"""Enough to keep the processes busy during a request."""
_FILES_PER_PROCESS = 256
"""Parsing them takes about as long as starting a process."""
_MAX_PROCESS_COUNT = 16


class SmallFile(NamedTuple):
    path: Path
    version: FileVersion
    is_watched: bool


class FileParser(NamedTuple):
    feature_count: int
    rule: FeatureRule

    def parse_files(self, files: Sequence[SmallFile]) -> list[FrameBatch | None]:
        """Return `None` for each file that must be sent alone, which also reports its error."""
        return list(map(self._parse_file, files))

    def _parse_file(self, file: SmallFile) -> FrameBatch | None:
        with contextlib.suppress(InvalidInputError, OSError):
            check_group_partition(file.path)
            with file.path.open("rb") as stream:
                content = stream.read(file.version[2])
                if get_file_version(stream.fileno()) != file.version:
                    return None
            if file.is_watched and has_unfinished_line(io.BytesIO(content)):
                return None
            batches = []
            for batch in read_frame_batches(content, self.feature_count, rule=self.rule):
                batches.append(batch)
                if sum(map(count_batch_bytes, batches)) > _MAX_DECODED_BYTES:
                    return None
            if any(map(len, batches)):
                return concatenate_batches(batches)
        return None


def count_batch_bytes(batch: FrameBatch) -> int:
    columns = batch.features, batch.frame_ids, batch.group_ids, batch.image_uris
    return sum(column.nbytes for column in columns if column is not None)


def _split_files(files: Sequence[SmallFile]) -> Iterator[list[SmallFile]]:
    task: list[SmallFile] = []
    byte_count = 0
    for file in files:
        task.append(file)
        byte_count += file.version[2]
        if len(task) == _MAX_TASK_FILE_COUNT or byte_count >= MAX_SMALL_FILE_BYTES:
            yield task
            task, byte_count = [], 0
    if task:
        yield task


def _initialize_process() -> None:
    """The parent handles Ctrl-C. If it is killed, an executor's processes would wait forever."""

    def exit_with_parent() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        parent.join()
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()
    pa.set_cpu_count(1)


def parse_in_order(
    parser: FileParser, files: Sequence[SmallFile]
) -> Generator[FrameBatch | None, None, None]:
    """Yield the result for each of `files`. Many are parsed ahead, by one process for each core."""
    process_count = min(len(files) // _FILES_PER_PROCESS, count_usable_cpus(), _MAX_PROCESS_COUNT)
    if process_count < 2:
        for task in _split_files(files):
            yield from parser.parse_files(task)
        return
    context = multiprocessing.get_context("spawn")
    executor = ProcessPoolExecutor(process_count, context, _initialize_process)
    pending: deque[Future[list[FrameBatch | None]]] = deque()
    try:
        for task in _split_files(files):
            pending.append(executor.submit(parser.parse_files, task))
            if len(pending) == _MAX_PENDING_TASK_COUNT:
                yield from pending.popleft().result()
        while pending:
            yield from pending.popleft().result()
    except BrokenExecutor as error:
        raise UnavailableError("a process that parses files has exited") from error
    finally:
        executor.shutdown(cancel_futures=True)


def encode_batches(batches: Sequence[FrameBatch]) -> bytes:
    """Return one Parquet file. Named feature columns keep their names, by which the site orders."""
    batch = concatenate_batches(batches)
    columns = {"frame_id": batch.frame_ids, "group_id": batch.group_ids}
    columns["image_uri"] = batch.image_uris
    if (seconds := batch.captured_at) is not None:
        microseconds = np.rint(np.nan_to_num(seconds) * 1e6).astype(np.int64)
        columns["captured_at"] = pa.array(microseconds, pa.timestamp("us"), mask=np.isnan(seconds))
    if batch.feature_names:
        columns.update(zip(batch.feature_names, np.asfortranarray(batch.features).T, strict=True))
    else:
        width = batch.features.shape[1]
        columns["features"] = pa.FixedSizeListArray.from_arrays(batch.features.ravel(), width)
    table = pa.table({name: column for name, column in columns.items() if column is not None})
    pq.write_table(table, file := io.BytesIO(), use_dictionary=False, compression="none")
    return file.getvalue()
