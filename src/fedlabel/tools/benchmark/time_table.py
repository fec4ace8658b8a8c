"""Where a round's time went, from the timing records in the logs of the cluster's nodes.

The clocks of the nodes' hosts must agree to within the links' delay.
"""

import math
import os
import statistics
import tempfile
import time
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.deployment.processes import get_log_file
from fedlabel.services.protocol.timings import ExchangeTiming, ReplyTiming
from fedlabel.storage.node.config import Role

_SYNC_COUNT = 51
_SYNC_BYTES = 4096


class Quantiles(msgspec.Struct, frozen=True):
    """Seconds from the start of an exchange until that share of the sites had finished."""

    half: float
    ninety_percent: float
    all: float


class LastSite(msgspec.Struct, frozen=True):
    site: str
    activity: str
    """The one in which this site exceeded the median site most."""
    excess_seconds: float


class ExchangeRow(msgspec.Struct, frozen=True):
    name: str
    ready: Quantiles
    """A site's work is done at its reply time minus its holds and the reply's transfer."""
    replied: Quantiles
    seconds: dict[str, float]
    """By activity, the mean of the first 90% of the sites until all of those had replied."""
    coordinator_seconds: dict[str, float]
    """Before the exchange: the alliance store, and everything else as computing."""
    last_ready: LastSite
    last_replied: LastSite
    unheld_seconds: float
    """When the last reply would have arrived, had no site waited for a hold."""
    is_before_tick: bool
    """An exchange that spans the tick counts only from the tick on."""


class _SitePath(NamedTuple):
    """One site's part in an exchange, in seconds from its start."""

    ready_seconds: float
    reply_seconds: float
    seconds: dict[str, float]


class _LogLine(msgspec.Struct):
    node: str
    timing: ReplyTiming | ExchangeTiming


def measure_sync_seconds(directory: Path) -> float:
    """Return the median time of one durable write in `directory`."""
    durations = []
    with tempfile.TemporaryFile(dir=directory) as file:
        for _ in range(_SYNC_COUNT):
            start_time = time.monotonic()
            os.pwrite(file.fileno(), os.urandom(_SYNC_BYTES), 0)
            os.fsync(file.fileno())
            durations.append(time.monotonic() - start_time)
    return statistics.median(durations)


def compute_limit(
    rows: Sequence[ExchangeRow], round_trip_seconds: float, sync_seconds: float
) -> float:
    """Each exchange after the tick needs a round trip, and a durable write at each end.

    In a round that starts early, the request of the first one precedes the tick.
    """
    count = sum(not row.is_before_tick for row in rows)
    return (count - 0.5 * (0 < count < len(rows))) * (round_trip_seconds + 2 * sync_seconds)


def _compute_quantiles(values: Sequence[float]) -> Quantiles:
    ordered = sorted(values)
    return Quantiles(*(ordered[math.ceil(len(ordered) * tenths / 10) - 1] for tenths in (5, 9, 10)))


def _drop_first_seconds(seconds: dict[str, float], dropped_seconds: float) -> dict[str, float]:
    """Take them from the waits first, as the log does not have the order of the activities."""
    remaining = dict(seconds)
    for activity in sorted(seconds, key=lambda name: (name != "staging", name != "hold")):
        remaining[activity] -= min(seconds[activity], max(0, dropped_seconds))
        dropped_seconds -= seconds[activity]
    return remaining


def _trace_site(
    exchange: ExchangeTiming, site: str, replies: Sequence[ReplyTiming], start_time: float
) -> _SitePath:
    """Of several attempts, the first that was finished counts. A failover counts as sending."""
    reply_seconds = max(0, exchange.reply_times[site] - start_time)
    attempts = [
        (
            item.arrival_time + sum(item.seconds.values()) - start_time,
            _drop_first_seconds(item.seconds, start_time - item.arrival_time),
        )
        for item in replies
        if item.name == exchange.name
        and exchange.start_time <= item.arrival_time <= exchange.reply_times[site]
    ]
    if not attempts:  # The server was killed between its reply and its log line.
        return _SitePath(reply_seconds, reply_seconds, {"unknown": reply_seconds})
    end_seconds, seconds = min(attempts, key=lambda attempt: attempt[0])
    sending = {"sending": reply_seconds - sum(seconds.values())}
    return _SitePath(end_seconds - _sum_waits(seconds), reply_seconds, seconds | sending)


def _sum_waits(seconds: Mapping[str, float]) -> float:
    return seconds.get("staging", 0) + seconds.get("hold", 0)


def _explain_site(site: str, paths: Mapping[str, _SitePath], ignored: str = "") -> LastSite:
    excesses = {
        activity: value - statistics.median(p.seconds.get(activity, 0) for p in paths.values())
        for activity, value in paths[site].seconds.items()
        if activity != ignored
    }
    return LastSite(site, *max(excesses.items(), key=lambda pair: pair[1]))


def _create_row(
    exchange: ExchangeTiming,
    replies: Mapping[str, Sequence[ReplyTiming]],
    previous_time: float,
    tick_time: float,
) -> ExchangeRow:
    start_time, is_before_tick = exchange.start_time, max(exchange.reply_times.values()) < tick_time
    if not is_before_tick:
        start_time, previous_time = max(start_time, tick_time), max(previous_time, tick_time)
    sites = exchange.reply_times
    paths = {site: _trace_site(exchange, site, replies[site], start_time) for site in sites}
    replied = _compute_quantiles([path.reply_seconds for path in paths.values()])
    punctual = [
        path.seconds | {"other_sites": replied.ninety_percent - path.reply_seconds}
        for path in paths.values()
        if path.reply_seconds <= replied.ninety_percent
    ]
    gap_seconds = max(0, start_time - previous_time)
    store_seconds = min(gap_seconds, exchange.seconds.get("store", 0))
    return ExchangeRow(
        exchange.name,
        _compute_quantiles([path.ready_seconds for path in paths.values()]),
        replied,
        {
            activity: statistics.fmean(seconds.get(activity, 0) for seconds in punctual)
            for activity in sorted(set().union(*punctual))
        },
        {"computing": gap_seconds - store_seconds, "store": store_seconds},
        _explain_site(max(paths, key=lambda site: paths[site].ready_seconds), paths, "hold"),
        _explain_site(max(paths, key=lambda site: paths[site].reply_seconds), paths),
        max(path.reply_seconds - _sum_waits(path.seconds) for path in paths.values()),
        is_before_tick,
    )


def create_rows(
    start_time: float,
    tick_time: float,
    exchanges: Sequence[ExchangeTiming],
    replies: Mapping[str, Sequence[ReplyTiming]],
) -> list[ExchangeRow]:
    """An exchange that both coordinators completed counts once, with the earlier end."""
    rows: dict[tuple[int, str], ExchangeRow] = {}
    previous_time = start_time
    for exchange in sorted(exchanges, key=lambda item: max(item.reply_times.values())):
        key = exchange.entry_count, exchange.name
        if exchange.start_time >= start_time and key not in rows:
            rows[key] = _create_row(exchange, replies, previous_time, tick_time)
            previous_time = max(exchange.reply_times.values())
    return list(rows.values())


def parse_timings(
    cluster: LocalCluster, lines: Iterable[bytes]
) -> tuple[list[ExchangeTiming], dict[str, list[ReplyTiming]]]:
    """Return the exchanges, and each site's replies, that the servers' log `lines` record."""
    exchanges: list[ExchangeTiming] = []
    replies: dict[str, list[ReplyTiming]] = {name: [] for name in cluster.federation.site_names}
    for line in lines:
        if b'"timing": {' in line:
            record = msgspec.json.decode(line, type=_LogLine)
            if isinstance(record.timing, ExchangeTiming):
                exchanges.append(record.timing)
            else:
                replies[cluster.configs[record.node].site or ""].append(record.timing)
    return exchanges, replies


class TimingReader:
    def __init__(self, cluster: LocalCluster) -> None:
        names = cluster.find_nodes(Role.COORDINATOR) + cluster.find_nodes(Role.SITE_SERVER)
        self._cluster = cluster
        self._offsets = dict.fromkeys(names, 0)

    def read_round(self, start_time: float, tick_time: float) -> list[ExchangeRow]:
        """Return the exchanges of the round that began at `start_time`, and has ended since."""
        lines = [line for name in self._offsets for line in self._read_new_lines(name)]
        return create_rows(start_time, tick_time, *parse_timings(self._cluster, lines))

    def _read_new_lines(self, node_name: str) -> list[bytes]:
        with get_log_file(self._cluster.configs[node_name]).open("rb") as file:
            file.seek(self._offsets[node_name])
            lines = [line for line in file if line.endswith(b"\n")]
        self._offsets[node_name] += sum(map(len, lines))
        return lines
