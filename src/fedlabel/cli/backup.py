"""`fedlabel backup` and `fedlabel restore`."""

import asyncio
from datetime import UTC, datetime
from pathlib import Path

import click

from fedlabel.cli.options import DIRECTORY, organization_option
from fedlabel.cli.output import json_option, print_progress, print_result
from fedlabel.cli.site_servers import find_site_servers, site_option
from fedlabel.operations.backup.create import create_backup
from fedlabel.operations.backup.restore import restore_site


def _format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="seconds")


@click.command()
@click.argument("output_directory", type=DIRECTORY)
@organization_option
@site_option
@click.option(
    "--skip-lost-shards",
    is_flag=True,
    help="Leave out the frames of shards that have no reachable replica.",
)
@json_option
def backup(
    output_directory: Path, directory: Path, site: str | None, skip_lost_shards: bool, as_json: bool
) -> None:
    """Back up a running site. A second run into OUTPUT_DIRECTORY copies only new segments."""
    config = find_site_servers(directory, site)[0]
    print_progress(f"Backing up {config.site}")
    snapshot = asyncio.run(
        create_backup(config, output_directory, skips_lost_shards=skip_lost_shards)
    )
    frame_count, key_count = snapshot.manifest.count_frames(), len(snapshot.items)
    print_result(
        {"site": snapshot.site, "frame_count": frame_count, "key_count": key_count},
        f"Saved {frame_count:,} frames and {key_count:,} store keys in {output_directory}.",
        as_json,
    )


@click.command()
@click.argument("backup_directory", type=DIRECTORY)
@organization_option
@site_option
@click.option(
    "--workers-intact",
    is_flag=True,
    help="Confirm that no worker's disk was lost or rolled back. Without it, the site afterwards "
    "accepts only frames whose captured_at is later than the restore.",
)
@json_option
def restore(
    backup_directory: Path, directory: Path, site: str | None, workers_intact: bool, as_json: bool
) -> None:
    """Replace a site's data with a backup. Labels saved since the backup are lost.

    The site's store members and workers must be running, and its site servers stopped.
    """
    config = find_site_servers(directory, site)[0]
    print_progress(f"Restoring {config.site}")
    result = asyncio.run(restore_site(config, backup_directory, are_workers_intact=workers_intact))
    lines = [
        f"Restored the backup of {_format_time(result.backup_time)}: {result.frame_count:,} "
        f"frames, of which {result.recovered_frame_count:,} were recovered from the workers."
    ]
    if result.min_captured_at is not None:
        lines.append(f"New frames need a captured_at after {_format_time(result.min_captured_at)}.")
    print_result(result, "\n".join([*lines, "Start the site servers."]), as_json)
