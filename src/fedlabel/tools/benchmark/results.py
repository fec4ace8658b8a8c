"""The result of a benchmark, and its summary for a terminal."""

import statistics
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from fedlabel.storage.node.config import Role
from fedlabel.tools.benchmark.time_report import format_exchanges
from fedlabel.tools.benchmark.time_table import ExchangeRow
from fedlabel.tools.benchmark.verification import RoundCheck, RoundKind


class RoundResult(msgspec.Struct, frozen=True):
    seconds: float
    """From the tick until the last site has confirmed that its experts can claim the picks."""
    kind: RoundKind
    exchange_count: int
    pick_count: int
    has_new_scorer: bool
    killed_role: Role | None
    cpu_seconds: dict[Role, float]
    background_cpu_seconds: dict[Role, float]
    """Before the tick: early steps, prefetches, uploads, merges, encoding and labeling."""
    limit_seconds: float
    """The least time for the exchanges after the tick, by `compute_limit`."""
    exchanges: list[ExchangeRow]


class BenchmarkResult(msgspec.Struct, frozen=True):
    frame_count: int
    node_count: int
    core_count: int | None
    warmup_rounds: list[RoundResult]
    rounds: list[RoundResult]
    p50_seconds: float
    p99_seconds: float
    """Both are of the timed rounds with picks. A round without work ends before its tick."""
    checks: list[RoundCheck]
    """One for each round with picks, including the warm-up rounds."""
    first_usage: str
    last_usage: str
    round_trip_seconds: float
    sync_seconds: float
    """Of one durable write on the idle cluster's disk."""


def format_percentiles(seconds: Sequence[float]) -> str:
    p50, p99, slowest = np.quantile(seconds, [0.5, 0.99, 1])
    return f"p50 {p50:.3f} s, p99 {p99:.3f} s, slowest {slowest:.3f} s"


def _format_mean_cpu(samples: Sequence[dict[Role, float]]) -> str:
    means = {role: statistics.fmean(sample[role] for sample in samples) for role in Role}
    roles = ", ".join(f"{role} {seconds:.2f}" for role, seconds in means.items())
    return f"{sum(means.values()):.2f} s ({roles})"


def _format_time_tables(result: BenchmarkResult) -> Iterator[str]:
    ordered = sorted((item for item in result.rounds if item.pick_count), key=lambda r: r.seconds)
    for title, item in ("Median", ordered[(len(ordered) - 1) // 2]), ("Slowest", ordered[-1]):
        early_rows = [row for row in item.exchanges if row.is_before_tick]
        rows = item.exchanges[len(early_rows) :]
        yield (
            f"{title} round ({item.kind}"
            f"{f', {item.killed_role} killed' if item.killed_role else ''}): {item.seconds:.3f} s. "
            f"Limit: {item.limit_seconds:.3f} s, for {len(rows)} exchanges, each with "
            f"a round trip of {result.round_trip_seconds * 1e3:g} ms and two durable writes "
            f"of {result.sync_seconds * 1e3:.2f} ms."
        )
        yield from format_exchanges(rows, item.seconds)
        if early_rows:
            yield "  Before the tick:"
            yield from format_exchanges(early_rows)


def format_result(result: BenchmarkResult) -> str:
    rounds, checks = result.rounds, result.checks
    groups: dict[str, list[RoundResult]] = {}
    for item in rounds:
        groups.setdefault(item.kind, []).append(item)
    groups["with a new scorer"] = [item for item in rounds if item.has_new_scorer]
    groups["with a killed node"] = [item for item in rounds if item.killed_role]
    return "\n".join(
        [
            f"{len(rounds)} rounds over {result.frame_count:,} frames on {result.node_count} "
            f"nodes and {result.core_count} cores, "
            f"{sum(item.pick_count > 0 for item in rounds)} with picks",
            *(
                f"  {len(items)} {name}: {format_percentiles([item.seconds for item in items])}, "
                f"at most {max(item.exchange_count for item in items)} exchanges"
                for name, items in groups.items()
                if items
            ),
            f"First round: {result.warmup_rounds[0].seconds:.1f} s",
            f"CPU time after the tick: {_format_mean_cpu([item.cpu_seconds for item in rounds])}",
            f"Before it: {_format_mean_cpu([item.background_cpu_seconds for item in rounds])}",
            f"At the start: {result.first_usage}",
            f"At the end: {result.last_usage}",
            f"Against a second scan: minimum recall {min(c.top_k_recall for c in checks):.3f}",
            f"Against float32 scores: recall {statistics.fmean(c.float_recall for c in checks):.3f}"
            f", largest error {max(check.max_score_error for check in checks):.4f}",
            *_format_time_tables(result),
            f"Round time: {format_percentiles([r.seconds for r in rounds if r.pick_count])}",
        ]
    )
