"""One small labeled table, as different people and programs save it."""

import gzip
import io
import re
import tempfile
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import duckdb
import numpy as np
import pandas as pd
import polars as pl

from tests.support.cluster import CLASSES, FEATURE_COUNT

TIMES = [datetime(2027, 3, day, 6 * day % 24, 30, tzinfo=UTC) for day in (1, 14, 27)]
FEATURE_NAMES = [f"f{index}" for index in range(FEATURE_COUNT)]


def create_reference_table(seed=0):
    """Each seed gives other ids and features."""
    values = np.random.default_rng(seed).integers(-40_000, 40_000, (3, FEATURE_COUNT)) / 16
    ids = 1000 + 10 * seed + np.arange(3)
    columns = {"frame_id": ids, "group_id": [ids[0], ids[1], None], "captured_at": TIMES}
    features = dict(zip(FEATURE_NAMES, values.T, strict=True))
    return pd.DataFrame(columns | features | {"label": CLASSES[:3]})


def _write_csv(table, **options):
    return table.astype({"group_id": "Int64"}).to_csv(index=False, **options).encode()


def _pack_features(table):
    return table.drop(columns=FEATURE_NAMES).assign(features=list(table[FEATURE_NAMES].to_numpy()))


def _write_with_polars(table):
    output = io.BytesIO()
    pl.from_pandas(table).write_parquet(output)
    return output.getvalue()


def _write_with_duckdb(table):
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "frames.parquet")
        relation = duckdb.from_df(table).select("* REPLACE (f0::DECIMAL(12, 4) AS f0)")
        relation.write_parquet(str(path))
        return path.read_bytes()


def _shift_time_zone(table):
    zone = timezone(timedelta(hours=-5))
    return table.assign(captured_at=[time.astimezone(zone) for time in TIMES])


VARIANTS = {
    "clean": _write_csv,
    "gzip": lambda table: gzip.compress(_write_csv(table)),
    "byte_order_mark": lambda table: b"\xef\xbb\xbf" + _write_csv(table),
    "crlf": lambda table: _write_csv(table, lineterminator="\r\n"),
    "decimal_commas": lambda table: _write_csv(table, sep=";", decimal=","),
    "thousands_separators": lambda table: _write_csv(table, float_format="{:,.4f}".format),
    "tabs": lambda table: _write_csv(table, sep="\t"),
    "spaces": lambda table: _write_csv(table).replace(b",", b" , "),
    "header_case": lambda table: _write_csv(
        table, header=[name.replace("_", " ").upper() for name in table]
    ),
    "empty_rows": lambda table: _write_csv(table).replace(
        b"\n", b"\n\n" + b"," * (len(table.columns) - 1) + b"\n"
    ),
    "title_rows": lambda table: b'Line 4; "cameras, March\n\n' + _write_csv(table),
    "trailing_delimiters": lambda table: re.sub(b"\n", b",,\n", _write_csv(table)),
    "reversed_columns": lambda table: _write_csv(table[table.columns[::-1]]),
    "month_first": lambda table: _write_csv(table, date_format="%m/%d/%Y %I:%M %p"),
    "day_first": lambda table: _write_csv(table, date_format="%d.%m.%y %H:%M"),
    "month_names": lambda table: _write_csv(table, date_format="%d %b %Y %H:%M"),
    "utc_offset": lambda table: _write_csv(_shift_time_zone(table)),
    "unix_milliseconds": lambda table: _write_csv(
        table.assign(captured_at=[int(1000 * time.timestamp()) for time in TIMES])
    ),
    "label_case": lambda table: _write_csv(table.assign(label=table["label"].str.title())),
    "label_indices": lambda table: _write_csv(table.assign(label=range(3))),
    "pandas_csv": lambda table: table.to_csv().encode(),
    "pandas_csv_with_lists": lambda table: _pack_features(table).to_csv().encode(),
    "pandas_parquet": lambda table: table.set_axis([5, 9, 2]).to_parquet(),
    "pandas_parquet_indexed": lambda table: (
        table.astype({"label": "category"}).set_index("frame_id").to_parquet()
    ),
    "polars_parquet": lambda table: _write_with_polars(_pack_features(table)),
    "duckdb_parquet": _write_with_duckdb,
}
