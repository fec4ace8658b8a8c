"""Writes every organization's directory with the commands of docs/deployment.md.

    python -m benchmarks.hosts.layout DIRECTORY COORDINATOR_HOST SITE_HOST...

Each site takes three hosts. Copy its directory to them, and run `fedlabel serve` there. The other
modules of this package run on any machine with a copy of all of DIRECTORY.
"""

import itertools
import json
import subprocess
import sys
from pathlib import Path

import click
from msgspec.structs import replace

from fedlabel.core.federation import Member
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import (
    ClusterDescription,
    Service,
    SiteDescription,
    write_description,
)
from fedlabel.operations.deployment.credentials import CLIENT_FILE_NAME
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.federation_file import read_federation, write_federation
from fedlabel.tools.benchmark import workload
from fedlabel.tools.benchmark.schedule import MIDNIGHT, ROUND_SECONDS, create_calendar

HOSTS_PER_SITE = 3
IDENTITY_FIELDS = "name", "masking_key", "ca_certificate", "expert_count"
FRAME_COUNT = 360_000_000
directory_argument = click.argument("directory", type=click.Path(exists=True, path_type=Path))
frames_option = click.option("--frames", default=FRAME_COUNT, help="At all sites.")


def create_workload(frame_count: int, site_count: int) -> workload.Workload:
    return workload.Workload(
        frame_count, site_count=site_count, has_float_features=True, size_exponent=0.35
    )


def run_command(directory: Path, line: str) -> None:
    command = [sys.executable, "-m", "fedlabel", *line.split()]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)


def declare_calendars(members: tuple[Member, ...]) -> tuple[Member, ...]:
    counts = create_workload(FRAME_COUNT, len(members))
    return tuple(
        replace(
            create_calendar(member.expert_count, frame_count),
            **{field: getattr(member, field) for field in IDENTITY_FIELDS},
        )
        for member, frame_count in zip(members, counts.list_site_frame_counts(), strict=True)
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


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("coordinator_host")
@click.argument("site_hosts", nargs=-1)
@click.option("--workers", default=3)
@click.option("--port", default=8440)
def main(directory, coordinator_host, site_hosts, **options) -> None:
    directory.mkdir(parents=True)
    port = f"--port {options['port']}"
    run_command(
        directory, f"coordinator init --directory alliance --host {coordinator_host} {port}"
    )
    names = [f"site_{index}" for index in range(len(site_hosts) // HOSTS_PER_SITE)]
    hosts = (f"--host {host}" for host in site_hosts)
    for name in names:
        settings = f"--experts 13 --workers {options['workers']} {port} "
        settings += " ".join(itertools.islice(hosts, HOSTS_PER_SITE))
        run_command(directory, f"site init --directory {name} --name {name} {settings}")
    classes, feature_count = workload.CLASSES, workload.Workload.feature_count
    run_command(
        directory,
        "federation create federation.toml --coordinator alliance/coordinator.toml "
        f"--classes {','.join(classes)} --feature-count {feature_count} "
        + " ".join(f"{name}/{name}.member.toml" for name in names),
    )
    federation = read_federation(directory / "federation.toml")
    federation = replace(federation, members=declare_calendars(federation.members))
    write_federation(directory / "federation.toml", federation)
    for name in ["alliance", *names]:
        run_command(directory, f"federation install federation.toml --directory {name}")
    describe_deployment(directory, names)
    cluster = LocalCluster(directory)
    for config in list(cluster.configs.values()):
        cluster.update_config(replace(config, clock_file=config.config_file.with_name("clock")))
    cluster.set_clock(ClockSetting(MIDNIGHT - ROUND_SECONDS))


if __name__ == "__main__":
    main()
