"""`fedlabel alliance`: recovery of a lost or rolled-back alliance store."""

import asyncio
from pathlib import Path

import click

from fedlabel.cli.options import INPUT_FILE, OUTPUT_FILE, organization_option, site_option
from fedlabel.cli.output import print_result
from fedlabel.cli.site_servers import find_coordinators, find_site_servers, save_operator_token
from fedlabel.core.state import PublicState
from fedlabel.operations.backup.accounts import recover_coordinator_accounts
from fedlabel.operations.backup.alliance import (
    Checkpoint,
    read_checkpoint,
    read_checkpoint_file,
    rebuild_alliance_store,
)
from fedlabel.operations.backup.server_check import check_servers_stopped
from fedlabel.operations.migration.stores import migrate_alliance_store, migrate_site_store
from fedlabel.storage.node.checked_files import write_checked_file
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.store.etcd import open_store


def _print_position(state: PublicState, next_step: str) -> None:
    count, version = state.next_index, state.lineage.version
    text = f"The log has {count:,} entries, up to model version {version}. {next_step}"
    print_result({"entry_count": count, "model_version": version}, text)


@click.group()
def alliance() -> None:
    """Rebuild a lost alliance store from the sites. Stop the coordinators first."""


@alliance.command("checkpoint")
@click.argument("output", type=OUTPUT_FILE)
@organization_option
@site_option
def export_checkpoint(output: Path, directory: Path, site: str | None) -> None:
    """At a site: write the end of the public log to OUTPUT. It holds no private data.

    The site's store must be running, and its site servers stopped.
    """
    config = find_site_servers(directory, site)[0]
    check_servers_stopped(config)  # A frozen server could still append an entry of the lost store.

    async def read_from_store() -> Checkpoint:
        async with open_store(config) as store:
            await migrate_site_store(store, config.site)
            return await read_checkpoint(store, str(config.site), watch_federation(config)())

    checkpoint = asyncio.run(read_from_store())
    write_checked_file(output, checkpoint)
    _print_position(checkpoint.state, f"Send {output} to the coordinator's operator.")


@alliance.command("rebuild")
@click.argument("checkpoint_files", type=INPUT_FILE, nargs=-1, required=True)
@organization_option
@click.option(
    "--coordinators-intact",
    is_flag=True,
    help="Confirm that no coordinator's own disk was lost or rolled back. Without it, all tokens "
    "are revoked.",
)
def rebuild_store(
    checkpoint_files: tuple[Path, ...], directory: Path, coordinators_intact: bool
) -> None:
    """At the coordinator: rebuild the store from the checkpoints of all sites."""
    configs = find_coordinators(directory)
    config = configs[0]
    checkpoints = list(map(read_checkpoint_file, checkpoint_files))
    check_servers_stopped(config)

    async def write_to_store() -> tuple[PublicState, str | None]:
        async with open_store(config) as store:
            await migrate_alliance_store(store)
            state = await rebuild_alliance_store(store, watch_federation(config)(), checkpoints)
            return state, await recover_coordinator_accounts(configs, store, coordinators_intact)

    state, token = asyncio.run(write_to_store())
    next_steps = [*save_operator_token(directory, token), "Start the coordinators."]
    _print_position(state, " ".join(next_steps))
