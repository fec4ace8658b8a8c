"""`fedlabel benchmark`: time rounds on a temporary local cluster."""

import dataclasses
from pathlib import Path

import click

from fedlabel.cli.options import (
    COUNT,
    SEED,
    SITE_COUNT,
    FiniteFloatRange,
    OptionTable,
    settings_options,
)
from fedlabel.cli.output import print_progress, print_result
from fedlabel.core.federation import MAX_FEATURE_COUNT
from fedlabel.storage.node.config import Role
from fedlabel.tools.benchmark.results import format_result
from fedlabel.tools.benchmark.rounds import run_benchmark
from fedlabel.tools.benchmark.setup import BenchmarkSettings
from fedlabel.tools.benchmark.workload import Workload

_DIRECTORY = click.Path(exists=True, file_okay=False, writable=True, path_type=Path)
_WORKLOAD_OPTIONS: OptionTable = {
    "--feature-count": ("feature_count", click.IntRange(4, MAX_FEATURE_COUNT), "Of each frame."),
    "--sites": ("site_count", SITE_COUNT, "Number of sites."),
    "--clip-length": (
        "mean_clip_length",
        FiniteFloatRange(1, 10_000),
        "Mean frames in a group; 1 for ungrouped frames.",
    ),
    "--float-features": ("has_float_features", bool, "Store float32, not 8-bit values."),
    "--seed": ("seed", SEED, "Seed of the frames."),
    "--size-exponent": (
        "size_exponent",
        FiniteFloatRange(0, 10),
        "The i-th site has frames in proportion to i to the minus this power.",
    ),
}
_SETTINGS_OPTIONS: OptionTable = {
    "--rounds": ("round_count", COUNT, "Timed rounds."),
    "--warmup-rounds": (
        "warmup_round_count",
        COUNT,
        "First rounds, which encode the pool and are reported separately.",
    ),
    "--kill-interval": ("kill_interval", COUNT, "Kill in one of this many rounds."),
    "--workers": (
        "workers_per_site",
        click.IntRange(2),
        "Workers at each site [default: by the site's frame count].",
    ),
    "--reply-delays/--no-reply-delays": (
        "has_reply_delays",
        bool,
        "The delays that hide each site's workload.",
    ),
    "--daily-batches": (
        "has_daily_batches",
        bool,
        "Time the large batches of teams that are not on call, with one round a day.",
    ),
    "--gap-seconds": (
        "gap_seconds",
        FiniteFloatRange(0.6, 60),
        "Real time from the last upload until a round can start.",
    ),
    "--encoder-change": (
        "changes_encoder",
        bool,
        "Warm up on a small pool, so that the timed rounds include a new encoder.",
    ),
    "--round-trip-ms": (
        "round_trip_ms",
        FiniteFloatRange(0, 2000),
        "Network latency between the sites and the coordinators.",
    ),
    "--directory": ("directory", _DIRECTORY, "Holds the temporary cluster [default: TMPDIR]."),
    "--cache-directory": ("cache_directory", _DIRECTORY, "Holds the workers' encoded features."),
}

benchmark = click.Group("benchmark")


@benchmark.command("round")
@click.option("--frames", type=click.IntRange(1000), required=True, help="At all sites.")
@settings_options("workload", Workload(frame_count=0), _WORKLOAD_OPTIONS)
@click.option(
    "--kill",
    type=click.Choice([role.value for role in Role]),
    multiple=True,
    help="Kill one node of this role during every timed round. Several roles take turns.",
)
@settings_options("settings", BenchmarkSettings(), _SETTINGS_OPTIONS)
def time_rounds(
    frames: int, workload: Workload, kill: tuple[str, ...], settings: BenchmarkSettings
) -> None:
    """Time scheduled rounds over synthetic frames, and check each round's picks.

    With 64 features, a frame and its replica need about 240 bytes of disk space.
    """
    workload = dataclasses.replace(workload, frame_count=frames)
    settings = dataclasses.replace(settings, kill_roles=tuple(map(Role, kill)))
    result = run_benchmark(workload, settings, print_progress)
    print_result(result, format_result(result))
