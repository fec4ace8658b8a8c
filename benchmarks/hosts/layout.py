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

from benchmarks.hosts.rounds import SIZE_EXPONENT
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
from fedlabel.tools.benchmark.resources import wait_for_idle_workers
from fedlabel.tools.benchmark.schedule import MIDNIGHT, ROUND_SECONDS, create_calendar
from fedlabel.tools.faults import frames

HOSTS_PER_SITE = 3
IDENTITY_FIELDS = "name", "masking_key", "ca_certificate", "expert_count"
BUDGET_FACTOR = 10
"""One real day has this many times the default number of rounds, each with the usual picks."""


def run_command(directory: Path, line: str) -> None:
    command = [sys.executable, "-m", "fedlabel", *line.split()]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)


def declare_calendars(members: tuple[Member, ...]) -> tuple[Member, ...]:
    counts = workload.Workload(360_000_000, site_count=len(members), size_exponent=SIZE_EXPONENT)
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


def open_deployment(directory: Path) -> LocalCluster:
    """Wait for all workers, and give each site one simulated expert."""
    cluster, sites = LocalCluster(directory), []
    wait_for_idle_workers(cluster)
    for site in cluster.description.sites:
        with cluster.create_site_client(site.name) as operator:
            token = operator.add_account("expert_0", replace=True)
        sites.append(replace(site, expert_tokens=[token]))
    cluster.description = replace(cluster.description, sites=sites)
    return cluster


@click.command(help=__doc__)
@click.argument("directory", type=click.Path(path_type=Path))
@click.argument("coordinator_host")
@click.argument("site_hosts", nargs=-1)
@click.option("--workers", default=3)
@click.option("--port", default=8440)
@click.option("--for-host-loss", is_flag=True, help="Use the frames of the fault workload.")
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
    factor = 1
    if options["for_host_loss"]:
        classes, feature_count, factor = frames.CLASSES, frames.FEATURE_COUNT, BUDGET_FACTOR
    run_command(
        directory,
        "federation create federation.toml --coordinator alliance/coordinator.toml "
        f"--classes {','.join(classes)} --feature-count {feature_count} "
        f"--daily-label-budget {2000 * factor} --round-seconds {1800 // factor} "
        + " ".join(f"{name}/{name}.member.toml" for name in names),
    )
    federation = read_federation(directory / "federation.toml")
    if options["for_host_loss"]:
        federation = replace(federation, timing=replace(federation.timing, manual_rounds=True))
    else:
        federation = replace(federation, members=declare_calendars(federation.members))
    write_federation(directory / "federation.toml", federation)
    for name in ["alliance", *names]:
        run_command(directory, f"federation install federation.toml --directory {name}")
    describe_deployment(directory, names)
    if not options["for_host_loss"]:
        cluster = LocalCluster(directory)
        for config in list(cluster.configs.values()):
            cluster.update_config(replace(config, clock_file=config.config_file.with_name("clock")))
        cluster.set_clock(ClockSetting(MIDNIGHT - ROUND_SECONDS))


if __name__ == "__main__":
    main()
