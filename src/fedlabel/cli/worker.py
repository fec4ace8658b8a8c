"""`fedlabel worker`."""

import asyncio
import time
from pathlib import Path

import click

from fedlabel.cli.options import organization_option
from fedlabel.cli.output import print_progress, print_result
from fedlabel.client import Client
from fedlabel.operations.deployment import workers
from fedlabel.operations.deployment.credentials import StoredCredentials
from fedlabel.operations.deployment.organization import Organization

_POLL_INTERVAL_SECONDS = 1.0

worker = click.Group("worker")


@worker.command("add")
@organization_option
@click.option("--host", help="The worker's machine, if the site has several. It may be a new one.")
@click.option("--port", type=click.IntRange(1, 65_535), help="Default: after the highest in use.")
def add_worker(directory: Path, host: str | None, port: int | None) -> None:
    """Create a worker. `fedlabel serve` starts it, and the site moves shards to it."""
    config = workers.add_worker(Organization(directory), host, port)
    print_result({"name": config.name}, f"Added worker {config.name}.")


def _wait_until_drained(client: Client, name: str) -> None:
    previous_message = ""
    while True:
        pool = client.get_status()["pool"]
        shard_counts = {status["name"]: status["shard_count"] for status in pool["workers"]}
        if name not in shard_counts and pool["under_replicated_shard_count"] == 0:
            return
        message = (
            f"Waiting: {shard_counts.get(name, 0)} shards on {name}, "
            f"{pool['under_replicated_shard_count']} under-replicated"
        )
        if message != previous_message:
            print_progress(message)
        previous_message = message
        time.sleep(_POLL_INTERVAL_SECONDS)


@worker.command("remove")
@click.argument("name")
@organization_option
def remove_worker(name: str, directory: Path) -> None:
    """Move the shards off a worker, and then stop and delete it. Safe to interrupt and repeat."""
    organization = Organization(directory)
    workers.drain_worker(organization, name)
    with StoredCredentials(directory).create_client() as client:
        _wait_until_drained(client, name)
    asyncio.run(workers.transfer_ledger(organization, name))
    workers.delete_worker(organization, name)
    print_result({"name": name}, f"Removed worker {name}.")
