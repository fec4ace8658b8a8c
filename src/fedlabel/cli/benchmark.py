"""`fedlabel benchmark`: time rounds on a temporary local cluster."""

import dataclasses
from pathlib import Path
from typing import Any

import click

from fedlabel.cli.options import FiniteFloatRange
from fedlabel.cli.output import print_progress, print_result
from fedlabel.core.federation import MAX_FEATURE_COUNT, MAX_SITE_COUNT, MIN_SITE_COUNT
from fedlabel.storage.node.config import Role
from fedlabel.tools.benchmark.results import format_result
from fedlabel.tools.benchmark.rounds import run_benchmark
from fedlabel.tools.benchmark.setup import BenchmarkSettings
from fedlabel.tools.benchmark.workload import Workload

_DIRECTORY = click.Path(exists=True, file_okay=False, writable=True, path_type=Path)

benchmark = click.Group("benchmark")


@benchmark.command("round")
@click.option(
    "--frames", "frame_count", type=click.IntRange(1000), required=True, help="At all sites."
)
@click.option(
    "--feature-count",
    type=click.IntRange(4, MAX_FEATURE_COUNT),
    default=Workload.feature_count,
    help="Features of each frame.",
)
@click.option(
    "--sites",
    "site_count",
    type=click.IntRange(MIN_SITE_COUNT, MAX_SITE_COUNT),
    default=Workload.site_count,
    help="Number of sites.",
)
@click.option(
    "--clip-length",
    "mean_clip_length",
    type=FiniteFloatRange(1, 10_000),
    default=Workload.mean_clip_length,
    help="Mean frames in a group; 1 for ungrouped frames.",
)
@click.option(
    "--float-features", "has_float_features", is_flag=True, help="Store float32, not 8-bit values."
)
@click.option("--seed", type=click.IntRange(0), default=Workload.seed, help="Seed of the frames.")
@click.option(
    "--size-exponent",
    type=FiniteFloatRange(0, 10),
    default=Workload.size_exponent,
    help="The i-th site has frames in proportion to i to the minus this power.",
)
@click.option(
    "--rounds",
    "round_count",
    type=click.IntRange(1),
    default=BenchmarkSettings.round_count,
    help="Timed rounds.",
)
@click.option(
    "--warmup-rounds",
    "warmup_round_count",
    type=click.IntRange(1),
    default=BenchmarkSettings.warmup_round_count,
    help="First rounds, which encode the pool and are reported separately.",
)
@click.option(
    "--kill",
    type=click.Choice([role.value for role in Role]),
    multiple=True,
    help="Kill one node of this role during every timed round. Several roles take turns.",
)
@click.option(
    "--kill-interval", type=click.IntRange(1), default=1, help="Kill in one of this many rounds."
)
@click.option(
    "--workers",
    "workers_per_site",
    type=click.IntRange(2),
    help="Workers at each site [default: by the site's frame count].",
)
@click.option(
    "--reply-delays/--no-reply-delays",
    "has_reply_delays",
    default=True,
    help="The delays that hide each site's workload.",
)
@click.option(
    "--prefetch/--no-prefetch",
    "prefetches",
    default=True,
    help="Without it, rounds run on request, and each scans inside the timed span.",
)
@click.option(
    "--gap-seconds",
    type=FiniteFloatRange(0.6, 60),
    default=BenchmarkSettings.gap_seconds,
    help="Real time between the last upload and the tick.",
)
@click.option(
    "--encoder-change",
    "changes_encoder",
    is_flag=True,
    help="Warm up on a small pool, so that the timed rounds include a new encoder.",
)
@click.option(
    "--round-trip-ms",
    type=FiniteFloatRange(0, 2000),
    default=BenchmarkSettings.round_trip_ms,
    help="Network latency between the sites and the coordinators.",
)
@click.option("--directory", type=_DIRECTORY, help="Holds the temporary cluster [default: TMPDIR].")
@click.option("--cache-directory", type=_DIRECTORY, help="Holds the workers' encoded features.")
def time_rounds(kill: tuple[str, ...], **values: Any) -> None:
    """Time scheduled rounds over synthetic frames, and check each round's picks.

    With 64 features, a frame and its replica need about 240 bytes of disk space.
    """
    workload = Workload(*(values.pop(field.name) for field in dataclasses.fields(Workload)))
    settings = BenchmarkSettings(kill_roles=tuple(map(Role, kill)), **values)
    result = run_benchmark(workload, settings, print_progress)
    print_result(result, format_result(result))
