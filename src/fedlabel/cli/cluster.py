"""`fedlabel cluster`."""

from pathlib import Path
from typing import Any

import click
from click.core import ParameterSource

from fedlabel.cli.extractor_options import pin_options
from fedlabel.cli.options import (
    DIRECTORY,
    SITE_COUNT,
    feature_names_option,
    image_bucket_option,
    image_directory_option,
    parse_names,
    request_quota_option,
)
from fedlabel.cli.output import print_progress, print_result
from fedlabel.core.federation import ExtractorSettings, TimingSettings
from fedlabel.errors import InvalidInputError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import (
    DEFAULT_SITE_COUNT,
    DEFAULT_WORKER_COUNT,
    ClusterSpec,
    create_site_specs,
    get_description_file,
)
from fedlabel.operations.deployment.topology import MAX_WORKER_COUNT
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.ownership import switch_to_owner

_MANUAL_TIMING = TimingSettings(manual_rounds=True, pool_reply_seconds=0, step_reply_seconds=0)
_directory_option = click.option(
    "--directory", type=DIRECTORY, required=True, help="Holds the cluster's keys, data and logs."
)

cluster = click.Group("cluster")


def _reject_changed_options(
    local_cluster: LocalCluster, extractor: ExtractorSettings | None
) -> None:
    context = click.get_current_context()
    federation = local_cluster.federation
    server_name = local_cluster.find_nodes(Role.SITE_SERVER)[0]
    stored_values = {
        "classes": federation.classes,
        "feature_count": federation.feature_count,
        "feature_names": federation.feature_names,
        "extractor": federation.extractor,
        "sites": len(federation.members),
        "workers": len(local_cluster.find_nodes(Role.WORKER, federation.site_names[0])),
        "daily_label_budget": federation.daily_label_budget,
        "daily_request_quota": federation.request_quota,
        "manual_rounds": federation.timing.manual_rounds,
        "image_directory": local_cluster.configs[server_name].image_directory,
        "image_buckets": local_cluster.configs[server_name].image_buckets,
    }
    given_values = context.params | {"extractor": extractor}
    for name, stored_value in stored_values.items():
        is_given = context.get_parameter_source(name) != ParameterSource.DEFAULT
        if is_given and given_values[name] != stored_value:
            raise InvalidInputError(
                f"{local_cluster.directory} already holds a cluster with {name} = {stored_value}; "
                "restart it with only --directory, or choose a new directory"
            )


@cluster.command("up")
@_directory_option
@click.option(
    "--classes", type=parse_names, metavar="A,B,C", help="Class names. The first is normal."
)
@pin_options
@feature_names_option
@click.option("--sites", type=SITE_COUNT, default=DEFAULT_SITE_COUNT, help="Number of sites.")
@click.option(
    "--workers",
    type=click.IntRange(1, MAX_WORKER_COUNT),
    default=DEFAULT_WORKER_COUNT,
    help="Workers per site.",
)
@click.option("--daily-label-budget", default=2000, help="Assignments per UTC day over all sites.")
@request_quota_option
@click.option(
    "--manual-rounds",
    is_flag=True,
    help="Start rounds only on request, without deadlines or timing protection.",
)
@image_directory_option
@image_bucket_option
def start_cluster(
    directory: Path,
    classes: tuple[str, ...] | None,
    feature_count: int | None,
    sites: int,
    workers: int,
    manual_rounds: bool,
    image_directory: Path | None,
    image_buckets: tuple[str, ...],
    **overrides: Any,
) -> None:
    """Create and start a cluster, or restart the nodes that are not running."""
    description_file = get_description_file(directory)
    if description_file.exists():
        switch_to_owner(description_file)
        local_cluster = LocalCluster(directory)
        _reject_changed_options(local_cluster, overrides["extractor"])
    elif classes is None or feature_count is None:
        raise InvalidInputError(
            f"{directory} holds no cluster; pass --classes and --feature-count to create one"
        )
    else:
        overrides["timing"] = _MANUAL_TIMING if manual_rounds else TimingSettings()
        site_specs = create_site_specs(sites, workers)
        spec = ClusterSpec(
            classes,
            feature_count,
            site_specs,
            overrides,
            image_directory=image_directory,
            image_buckets=image_buckets,
        )
        local_cluster = LocalCluster.create(directory, spec)
    print_progress(f"Waiting for {len(local_cluster.configs)} nodes")
    started_names = local_cluster.start_detached()
    description = local_cluster.description
    problems = local_cluster.readiness_problems
    state = "running, but degraded" if problems else "ready"
    lines = [
        f"The cluster is {state}. Started {len(started_names)} of {len(description.nodes)} nodes.",
        *(f"Warning: {problem}" for problem in problems),
        f"  coordinator  {description.coordinator.urls[0]}",
        *(f"  {site.name:<11}  {site.urls[0]}" for site in description.sites),
        f"Tokens, pids and log files are listed in {description_file}.",
    ]
    document = {
        "cluster_file": description_file,
        "started_nodes": started_names,
        "problems": problems,
    }
    print_result(document, "\n".join(lines))


@cluster.command("down")
@_directory_option
def stop_cluster(directory: Path) -> None:
    """Stop the cluster's processes and keep its data."""
    local_cluster = LocalCluster(directory)
    switch_to_owner(get_description_file(directory))
    names = [name for name in local_cluster.configs if local_cluster.get_pid(name) is not None]
    local_cluster.stop()
    print_result({"stopped_nodes": names}, f"Stopped {len(names)} nodes.")
