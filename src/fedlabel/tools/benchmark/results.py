"""The result of a benchmark, and its summary for a terminal."""

import statistics
from collections.abc import Sequence

import msgspec
import numpy as np

from fedlabel.storage.node.config import Role
from fedlabel.tools.benchmark.resources import KeyUsage, RoleUsage
from fedlabel.tools.benchmark.verification import RoundKind


class BenchmarkResult(msgspec.Struct, frozen=True):
    """Every list but `warmup_round_seconds` has one element for each timed round."""

    frame_count: int
    feature_count: int
    node_count: int
    core_count: int | None
    load_seconds: float
    warmup_round_seconds: list[float]
    round_seconds: list[float]
    """From the request that starts a round until every site has stored its picks and model."""
    round_cpu_seconds: list[float]
    """Of all nodes together, in the same period."""
    mean_cpu_seconds: dict[Role, float]
    round_kinds: list[RoundKind]
    scanning_round_count: int
    p50_seconds: float
    p99_seconds: float
    frames_per_core_second: float
    """Frames scored for each second of CPU time, while all cores score."""
    top_k_recall: float
    min_top_k_recall: float
    float_recall: float
    max_score_error: float
    pick_counts: list[int]
    step_counts: list[int]
    """The number of private sums."""
    step_seconds: dict[str, float]
    mid_round_kill_count: int
    killed_round_seconds: list[float]
    """Of the rounds during which a node was killed."""
    background_encoding_seconds: float
    """The untimed wait, between rounds, for workers to apply an announced encoder."""
    usage: dict[int, dict[Role, RoleUsage]]
    """Samples by the number of completed timed rounds."""
    alliance_store_contents: dict[str, KeyUsage]
    site_store_contents: dict[str, KeyUsage]
    """Of the largest site after the last round, by key prefix."""


def format_percentiles(seconds: Sequence[float]) -> str:
    p50, p99, slowest = np.quantile(seconds, [0.5, 0.99, 1])
    return f"p50 {p50:.3f} s, p99 {p99:.3f} s, slowest {slowest:.3f} s"


def format_result(result: BenchmarkResult) -> str:
    lines = [
        f"{len(result.round_seconds)} rounds over {result.frame_count:,} frames "
        f"on {result.node_count} nodes and {result.core_count} cores"
    ]
    for kind in sorted(set(result.round_kinds)):
        columns = np.array([result.round_seconds, result.round_cpu_seconds, result.step_counts])
        seconds, cpu_seconds, counts = columns[:, np.array(result.round_kinds) == kind]
        lines.append(
            f"  {len(seconds)} {kind}: {format_percentiles(seconds)}, "
            f"{cpu_seconds.mean():.2f} s of CPU, {counts.min():.0f} to {counts.max():.0f} sums"
        )
    if killed := result.killed_round_seconds:
        lines.append(f"  {len(killed)} with a killed node: {format_percentiles(killed)}")
    lines += [
        f"  Step {name}: {value * 1000:.0f} ms" for name, value in result.step_seconds.items()
    ]
    if result.background_encoding_seconds:
        lines.append(f"Background encoding: {result.background_encoding_seconds:.0f} s")
    roles = ", ".join(f"{role} {value:.2f}" for role, value in result.mean_cpu_seconds.items())
    return "\n".join(
        [
            *lines,
            f"First round: {result.warmup_round_seconds[0]:.1f} s",
            f"Round time: {format_percentiles(result.round_seconds)}",
            f"CPU time of a round: {statistics.fmean(result.round_cpu_seconds):.2f} s ({roles})",
            f"Scoring: {result.frames_per_core_second / 1e6:.1f}M frames per core-second",
            f"Top-k recall: mean {result.top_k_recall:.3f}, minimum {result.min_top_k_recall:.3f}",
            f"Against float32 scores: recall {result.float_recall:.3f}, "
            f"largest error {result.max_score_error:.4f}",
        ]
    )
