"""Where a round's time went, from the timing records in the logs of the cluster's nodes.

The nodes share one host, so their real times are comparable.
"""

import math
import os
import statistics
import tempfile
import time
from collections.abc import Mapping, Sequence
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


class _SitePath(NamedTuple):
    """One site's part in an exchange, in seconds from its start."""

    ready_seconds: float
    reply_seconds: float
    seconds: dict[str, float]


class _LogLine(msgspec.Struct):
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


def compute_limit(exchange_count: int, round_trip_seconds: float, sync_seconds: float) -> float:
    """Each exchange needs a round trip, and a durable write at the coordinator and at a site."""
    return exchange_count * (round_trip_seconds + 2 * sync_seconds)


def _compute_quantiles(values: Sequence[float]) -> Quantiles:
    ordered = sorted(values)
    return Quantiles(*(ordered[math.ceil(len(ordered) * tenths / 10) - 1] for tenths in (5, 9, 10)))


def _trace_site(exchange: ExchangeTiming, site: str, replies: Sequence[ReplyTiming]) -> _SitePath:
    """Of several attempts, the first that was finished counts. A failover counts as sending."""
    reply_seconds = exchange.reply_times[site] - exchange.start_time
    attempts = [
        (item.arrival_time + sum(item.seconds.values()) - exchange.start_time, item.seconds)
        for item in replies
        if item.name == exchange.name
        and exchange.start_time <= item.arrival_time <= exchange.reply_times[site]
    ]
    if not attempts:  # The server was killed between its reply and its log line.
        return _SitePath(reply_seconds, reply_seconds, {"unknown": reply_seconds})
    end_seconds, seconds = min(attempts, key=lambda attempt: attempt[0])
    sending = {"sending": reply_seconds - sum(seconds.values())}
    return _SitePath(end_seconds - seconds.get("hold", 0), reply_seconds, seconds | sending)


def _explain_site(site: str, paths: Mapping[str, _SitePath], ignored: str = "") -> LastSite:
    excesses = {
        activity: value - statistics.median(p.seconds.get(activity, 0) for p in paths.values())
        for activity, value in paths[site].seconds.items()
        if activity != ignored
    }
    return LastSite(site, *max(excesses.items(), key=lambda pair: pair[1]))


def _create_row(
    exchange: ExchangeTiming, replies: Mapping[str, Sequence[ReplyTiming]], previous_time: float
) -> ExchangeRow:
    paths = {site: _trace_site(exchange, site, replies[site]) for site in exchange.reply_times}
    replied = _compute_quantiles([path.reply_seconds for path in paths.values()])
    punctual = [
        path.seconds | {"other_sites": replied.ninety_percent - path.reply_seconds}
        for path in paths.values()
        if path.reply_seconds <= replied.ninety_percent
    ]
    gap_seconds = max(0, exchange.start_time - previous_time)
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
        max(path.reply_seconds - path.seconds.get("hold", 0) for path in paths.values()),
    )


def create_rows(
    tick_time: float,
    exchanges: Sequence[ExchangeTiming],
    replies: Mapping[str, Sequence[ReplyTiming]],
) -> list[ExchangeRow]:
    """An exchange that both coordinators completed counts once, with the earlier end."""
    rows: dict[tuple[int, str], ExchangeRow] = {}
    previous_time = tick_time
    for exchange in sorted(exchanges, key=lambda item: max(item.reply_times.values())):
        key = exchange.entry_count, exchange.name
        if exchange.start_time >= tick_time and key not in rows:
            rows[key] = _create_row(exchange, replies, previous_time)
            previous_time = max(exchange.reply_times.values())
    return list(rows.values())


class TimingReader:
    def __init__(self, cluster: LocalCluster) -> None:
        names = cluster.find_nodes(Role.COORDINATOR) + cluster.find_nodes(Role.SITE_SERVER)
        self._configs = [cluster.configs[name] for name in names]
        self._offsets = dict.fromkeys(names, 0)

    def read_round(self, tick_time: float) -> list[ExchangeRow]:
        """Return the exchanges of the round that began at `tick_time`, and has ended since."""
        exchanges: list[ExchangeTiming] = []
        replies: dict[str, list[ReplyTiming]] = {item.site or "": [] for item in self._configs}
        for config in self._configs:
            with get_log_file(config).open("rb") as file:
                file.seek(self._offsets[config.name])
                lines = [line for line in file if line.endswith(b"\n")]
            self._offsets[config.name] += sum(map(len, lines))
            for line in lines:
                if b'"timing": {' in line:
                    timing = msgspec.json.decode(line, type=_LogLine).timing
                    if isinstance(timing, ExchangeTiming):
                        exchanges.append(timing)
                    else:
                        replies[config.site or ""].append(timing)
        return create_rows(tick_time, exchanges, replies)
