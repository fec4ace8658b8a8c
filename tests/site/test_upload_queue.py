import asyncio
import io
import time
from dataclasses import fields

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedlabel.errors import InvalidInputError
from fedlabel.services.site import upload_queue
from fedlabel.services.site.upload_queue import Sender, SmallFile, UploadQueue
from fedlabel.services.web.problems import RateLimitError, UnauthorizedError
from fedlabel.storage.tables.feature_order import FeatureOrder
from fedlabel.storage.tables.small_files import DecodedFile
from tests.support.cluster import FEATURE_COUNT
from tests.support.worker_site import create_batch

ORDER = FeatureOrder(())


@pytest.fixture
async def queue():
    async def write_group(batches, senders):
        if any(sender.account == "revoked" for sender in senders):
            raise UnauthorizedError("revoked")
        queue.groups.append(batches)
        return [batch.create_result(len(batch)) for batch in batches]

    queue = UploadQueue(write_group, FEATURE_COUNT)
    queue.groups, task = [], asyncio.create_task(queue.run_commits())
    yield queue
    task.cancel()


async def submit_files(queue, contents, accounts=None, age_seconds=0.0):
    files = [
        SmallFile(content, ORDER, Sender(account, 0), time.monotonic() - age_seconds)
        for content, account in zip(contents, accounts or ["valid"] * len(contents), strict=True)
    ]
    return await asyncio.gather(*map(queue.ingest_file, files), return_exceptions=True)


def create_parquet(seed, row_count=2, **columns):
    table = pq.read_table(io.BytesIO(create_batch(seed, row_count).encode_parquet()))
    pq.write_table(pa.table(table.to_pydict() | columns), file := io.BytesIO())
    return file.getvalue()


def create_csv(frame_id, captured_at, value="0.5"):
    names = ",".join(f"f{index}" for index in range(FEATURE_COUNT))
    values = ",".join([value] * FEATURE_COUNT)
    return f"frame_id,captured_at,{names}\n{frame_id},{captured_at},{values}\n".encode()


async def test_failure_of_one_file_or_account_does_not_affect_its_group(queue, monkeypatch):
    monkeypatch.setattr(upload_queue, "MAX_PARSE_SECONDS", 60.0)
    contents = [create_parquet(0, count) for count in (1, 2, 2000, 3)]
    contents += contents[0][:-9], *(create_parquet(0, frame_id=ids) for ids in ([1, 2.5], [4, 5.0]))
    first, revoked, large, last, truncated, fractional, integral = await submit_files(
        queue, contents, ["valid", "revoked", *["valid"] * 5]
    )
    assert [item.accepted_count for item in (first, last, integral)] == [1, 3, 2]
    assert large is None and type(revoked) is UnauthorizedError
    assert type(truncated) is type(fractional) is InvalidInputError
    assert [list(map(len, group)) for group in queue.groups] == [[1, 3, 2]]


async def test_file_in_a_group_is_read_as_it_is_alone(queue, monkeypatch):
    contents = [
        create_parquet(0),
        create_parquet(1, frame_id=["Total", "valid"]),
        create_parquet(2, group_id=["NA", " "]),
        create_parquet(3, features=[[np.nan] * FEATURE_COUNT, [1.0]]),
        create_parquet(4, 5),
        *(create_parquet(5, **{name: ["a", "b"]}) for name in ("image_uri", "camera") * 2),
        *(create_parquet(6, captured_at=[time] * 2) for time in (1.8e9, 1.8e12, 46_000.0)),
        create_csv("a", "13/02/2027"),
        create_csv("b", "02/13/2027"),
        create_csv("c", "never"),
        create_csv("d", "2027-03-01T08:30:00Z", "x"),
        create_csv("7.0", ""),
        create_csv("7.1", ""),
    ]
    parse_rows, separate_files = DecodedFile.parse_rows, []
    monkeypatch.setattr(upload_queue, "MAX_PARSE_SECONDS", 60.0)
    monkeypatch.setattr(
        DecodedFile, "parse_rows", lambda file: separate_files.append(file) or parse_rows(file)
    )
    await submit_files(queue, contents)
    assert len(separate_files) == 4  # Those with an invalid row.
    for content, actual in zip(contents, queue.groups[0], strict=True):
        (expected,) = ORDER.read_batches(content, FEATURE_COUNT)
        for field in fields(expected):
            values = [getattr(batch, field.name) for batch in (actual, expected)]
            np.testing.assert_equal(
                *(x.to_pylist() if isinstance(x, pa.Array) else x for x in values)
            )


@pytest.mark.parametrize(("parse_seconds", "accepted_count"), [(60.0, 100), (0.0, 4)])
async def test_old_files_are_refused_only_under_overload(
    queue, monkeypatch, parse_seconds, accepted_count
):
    monkeypatch.setattr(upload_queue, "MAX_PARSE_SECONDS", parse_seconds)
    results = await submit_files(queue, [create_parquet(0)] * 100, age_seconds=5)
    refused_count = sum(isinstance(result, RateLimitError) for result in results)
    assert 100 - refused_count == sum(map(len, queue.groups)) == accepted_count
