"""Writes every organization's directory with the commands of docs/deployment.md.

    python -m benchmarks.hosts.layout DIRECTORY COORDINATOR_HOST SITE_HOST...

Each site has at least three hosts, which it shares with other sites if there are too few. The other
modules of this package run on any machine with a copy of DIRECTORY.
"""

import contextlib
import io
import json
import math
from collections import Counter
from pathlib import Path

import click
import msgspec
from msgspec.structs import replace

from fedlabel.cli.main import root_command
from fedlabel.core.federation import Member
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import (
    ClusterDescription,
    Service,
    SiteDescription,
    write_description,
)
from fedlabel.operations.deployment.credentials import CLIENT_FILE_NAME
from fedlabel.operations.deployment.membership import install_federation
from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.node.clock import ClockSetting, write_clock_file
from fedlabel.storage.node.federation_file import read_federation, write_federation
from fedlabel.tools.benchmark.schedule import MIDNIGHT, ROUND_SECONDS, create_calendar
from fedlabel.tools.benchmark.workload import CLASSES, Workload

EXPERT_COUNT = 6
RATIONED_FRAME_SECONDS = 10.0
MIN_HOST_COUNT = 3
FIXED_PORT_COUNT = 11
"""For two servers and three store members. Each worker has one more."""
WORKLOAD_FILE_NAME = "workload.json"
IDENTITY_FIELDS = "name", "masking_key", "ca_certificate", "expert_count"
directory_argument = click.argument("directory", type=click.Path(exists=True, path_type=Path))


def read_workload(directory: Path) -> Workload:
    return msgspec.json.decode((directory / WORKLOAD_FILE_NAME).read_bytes(), type=Workload)


def get_clock_file(directory: Path, host: str) -> Path:
    return directory / f"clock-{host}.json"


def run_command(directory: Path, line: str) -> None:
    with contextlib.chdir(directory), contextlib.redirect_stdout(io.StringIO()):
        root_command.main(line.split(), standalone_mode=False)


def place_sites(frame_counts: list[int], hosts: tuple[str, ...], min_count: int) -> list[list[str]]:
    """Return the hosts of each site's workers. Hosts get about equally many nodes and frames."""
    max_worker_frames = sum(frame_counts) / len(hosts) / 2
    loads, placements = Counter(dict.fromkeys(hosts, 0.0)), []
    for frame_count in frame_counts:
        count = min(len(hosts), max(min_count, math.ceil(frame_count / max_worker_frames)))
        placements.append(sorted(hosts, key=loads.__getitem__)[:count])
        for index, host in enumerate(placements[-1]):
            frame_share = frame_count / count / sum(frame_counts)
            loads[host] += frame_share + (index < MIN_HOST_COUNT) / len(frame_counts)
    return placements


def declare_calendar(member: Member, frame_count: int, max_wait_hours) -> Member:
    return replace(
        create_calendar(member.expert_count, frame_count),
        max_wait_hours=max_wait_hours,
        **{field: getattr(member, field) for field in IDENTITY_FIELDS},
    )


def declare_ration(member: Member, daily_label_capacity: int) -> Member:
    """The team is then not on call. Short turns let it finish a batch while the clock skips."""
    return replace(
        member,
        daily_label_capacity=daily_label_capacity,
        hourly_label_capacity=None,
        frame_seconds=RATIONED_FRAME_SECONDS,
    )


def describe_deployment(directory: Path, site_names: list[str]) -> None:
    """Write the files with which `LocalCluster` creates clients and finds node configurations."""
    names, ca_file = ["alliance", *site_names], directory / "ca.pem"
    ca_file.write_text("".join((directory / name / "ca.pem").read_text() for name in names))
    clients = [json.loads((directory / name / CLIENT_FILE_NAME).read_text()) for name in names]
    coordinator, *services = [(client["urls"], client["operator_token"]) for client in clients]
    sites = [
        SiteDescription(name, *item, []) for name, item in zip(site_names, services, strict=True)
    ]
    description = ClusterDescription("ca.pem", Service(*coordinator), sites, [])
    write_description(directory, description)


def add_clock_files(cluster: LocalCluster) -> None:
    for config in list(cluster.configs.values()):
        clock_file = get_clock_file(cluster.directory, config.host)
        cluster.update_config(replace(config, clock_file=clock_file))
        write_clock_file(clock_file, ClockSetting(MIDNIGHT - ROUND_SECONDS))


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("coordinator_host")
@click.argument("site_hosts", nargs=-1)
@click.option("--sites", "site_count", default=9)
@click.option("--frames", "frame_count", default=360_000_000, help="At all sites.")
@click.option("--size-exponent", default=0.35, help="Of Zipf's law for the sites' frames.")
@click.option("--float-features/--byte-features", "has_float_features", default=True)
@click.option("--min-workers", type=click.IntRange(MIN_HOST_COUNT), default=MIN_HOST_COUNT)
@click.option("--daily-label-budget", default=2000)
@click.option("--daily-label-capacity", type=int, help="Of each team. By default, all are on call.")
@click.option("--optional-sites", "optional_count", default=0, help="The smallest are optional.")
@click.option("--max-wait-hours", default=0.5, help="Of each optional site.")
@click.option("--port", default=8440, help="The first of consecutive ports.")
def main(
    directory, coordinator_host, site_hosts, min_workers, daily_label_budget, port, **options
) -> None:
    waits = [options.pop("max_wait_hours")] * options.pop("optional_count")
    capacity = options.pop("daily_label_capacity")
    directory, workload = directory.resolve(), Workload(**options)
    waits = [msgspec.UNSET] * (workload.site_count - len(waits)) + waits
    directory.mkdir(parents=True)
    (directory / WORKLOAD_FILE_NAME).write_bytes(msgspec.json.encode(workload))
    frame_counts = workload.list_site_frame_counts()
    names = [f"site_{index}" for index in range(workload.site_count)]
    lines = [f"coordinator init --directory alliance --host {coordinator_host} --port {port}"]
    port += 2 * FIXED_PORT_COUNT
    for name, hosts in zip(names, place_sites(frame_counts, site_hosts, min_workers), strict=True):
        lines.append(
            f"site init --directory {name} --name {name} --experts {EXPERT_COUNT} "
            f"--workers {len(hosts)} --port {port} --host {' --host '.join(hosts)}"
        )
        port += FIXED_PORT_COUNT + len(hosts)
    for line in lines:
        run_command(directory, line)
    run_command(
        directory,
        "federation create federation.toml --coordinator alliance/coordinator.toml "
        f"--classes {','.join(CLASSES)} --feature-count {workload.feature_count} "
        f"--daily-label-budget {daily_label_budget} "
        + " ".join(f"{name}/{name}.member.toml" for name in names),
    )
    federation = read_federation(directory / "federation.toml")
    members = tuple(map(declare_calendar, federation.members, frame_counts, waits))
    if capacity:
        members = tuple(declare_ration(member, capacity) for member in members)
    write_federation(directory / "federation.toml", replace(federation, members=members))
    for name in ["alliance", *names]:  # The command would also forecast two weeks for each.
        install_federation(Organization(directory / name), directory / "federation.toml", False)
    describe_deployment(directory, names)
    add_clock_files(LocalCluster(directory))


if __name__ == "__main__":
    main()
