"""`fedlabel backup` and `fedlabel restore`."""

import asyncio
import dataclasses
import signal
import sys
from collections.abc import Awaitable, Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path

import click
import msgspec
import uvloop

from fedlabel.cli.extractor_options import ImageOptions, image_options
from fedlabel.cli.input_files import (
    IMAGE_SUFFIXES,
    PATH_OR_BUCKET,
    TABLE_SUFFIXES,
    require_files,
    split_sources,
)
from fedlabel.cli.local_paths import LOCATION
from fedlabel.cli.options import INPUT_FILE, organization_option, site_option
from fedlabel.cli.output import print_progress, print_result
from fedlabel.cli.site_servers import find_site_servers, save_operator_token
from fedlabel.errors import InvalidInputError
from fedlabel.operations.backup.archive import Snapshot
from fedlabel.operations.backup.continuous import run_continuous_backup
from fedlabel.operations.backup.create import create_backup
from fedlabel.operations.backup.encryption import get_key_file
from fedlabel.operations.backup.restore import restore_site
from fedlabel.operations.backup.resume import resume_uploads
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.tables.chunk import format_names
from fedlabel.storage.tables.frames import FrameBatch


def _format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat(timespec="seconds")


def _describe_snapshot(snapshot: Snapshot, location: str) -> tuple[dict[str, object], str]:
    frame_count, key_count = snapshot.manifest.count_frames(), len(snapshot.items)
    text = f"Saved {frame_count:,} frames and {key_count:,} store keys in {location}."
    if snapshot.unlisted_names:
        text += (
            f" It also holds {len(snapshot.unlisted_names):,} segment files of incomplete shards, "
            "or unknown to the store. A restore recovers their frames, which are not counted here."
        )
    return {"site": snapshot.site, "frame_count": frame_count, "key_count": key_count}, text


async def _exit_on_sigterm(operation: Awaitable[None]) -> None:
    """uvloop would discard the `SystemExit` of a signal handler that interrupts a TLS read."""
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, sys.exit, 128 + signal.SIGTERM)
    await operation


@click.command()
@click.argument("location", type=LOCATION)
@organization_option
@site_option
@click.option(
    "--continuous",
    is_flag=True,
    help="Keep running. Copy new labels every 2 s, and all else after each round and erasure, "
    "and every 10 minutes.",
)
@click.option(
    "--skip-lost-shards",
    is_flag=True,
    help="Leave out the frames of shards that have no reachable replica.",
)
def backup(
    location: str, directory: Path, site: str | None, continuous: bool, skip_lost_shards: bool
) -> None:
    """Write an encrypted backup of a running site. A second run copies only what is new.

    LOCATION is a directory or s3://BUCKET/PREFIX, on storage that your organization controls. S3
    needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and reads AWS_ENDPOINT_URL, AWS_REGION and
    AWS_CA_BUNDLE.
    """
    if continuous and skip_lost_shards:
        raise click.UsageError("--continuous cannot be combined with --skip-lost-shards")
    config = find_site_servers(directory, site)[0]
    key_file = get_key_file(config)
    print_progress(
        f"Backing up {config.site}. The backup is encrypted with the key in {key_file}.\n"
        "Keep a copy of the site's directory with that file, without nodes/*/data, away from the "
        "site's hosts and apart from the backup. Without it, nobody can restore the backup."
    )
    if continuous:

        def report_snapshot(snapshot: Snapshot) -> None:
            text = _describe_snapshot(snapshot, location)[1]
            print_progress(f"{_format_time(snapshot.created_at)} {text}")

        return uvloop.run(
            _exit_on_sigterm(run_continuous_backup(config, location, report_snapshot))
        )
    snapshot = uvloop.run(create_backup(config, location, skips_lost_shards=skip_lost_shards))
    document, text = _describe_snapshot(snapshot, location)
    return print_result(document | {"key_file": str(key_file)}, text)


@click.command()
@click.argument("location", type=LOCATION, required=False)
@click.option(
    "--key-file", type=INPUT_FILE, help="The backup's key. [default: DIRECTORY/backup.key]"
)
@click.option(
    "--without-backup", is_flag=True, help="Use only what the store and the workers still hold."
)
@organization_option
@site_option
@click.option(
    "--workers-intact",
    is_flag=True,
    help="Confirm that no worker's disk was lost or rolled back. Without it, the site revokes "
    "all tokens, and refuses uploads until `fedlabel resume-uploads`.",
)
@click.option(
    "--keep-tokens",
    is_flag=True,
    help="Confirm that no account was removed after the backup's last snapshot.",
)
@click.option(
    "--skip-key-check",
    is_flag=True,
    help="Confirm that the backup belongs to this federation, although none of its keys is known.",
)
@click.option(
    "--skip-unreadable-labels",
    is_flag=True,
    help="Discard the labels that cannot be decoded, instead of stopping.",
)
def restore(
    location: str | None,
    key_file: Path | None,
    without_backup: bool,
    directory: Path,
    site: str | None,
    workers_intact: bool,
    keep_tokens: bool,
    skip_key_check: bool,
    skip_unreadable_labels: bool,
) -> None:
    """Rebuild a site from a backup, and from whatever its store and workers still hold.

    The site's store members and workers must be running, and its site servers stopped.
    """
    if without_backup == bool(location):
        raise click.UsageError("give either the backup's LOCATION or --without-backup")
    config = find_site_servers(directory, site)[0]
    print_progress(f"Restoring {config.site}")
    result = uvloop.run(
        restore_site(
            config,
            location,
            key_file=key_file,
            are_workers_intact=workers_intact,
            keeps_tokens=keep_tokens,
            skips_key_check=skip_key_check,
            skips_unreadable_labels=skip_unreadable_labels,
        )
    )
    source = f"the backup of {_format_time(result.backup_time)}" if location else config.site
    lines = [
        f"Restored {source}: {result.frame_count:,} "
        f"frames, of which {result.recovered_frame_count:,} were recovered from the workers."
    ]
    if result.is_store_kept and location:
        lines.append("The store was not older than the backup, so its labels and ledger were kept.")
    document = msgspec.to_builtins(result)
    lines += save_operator_token(directory, document.pop("operator_token"))
    document["are_tokens_revoked"] = result.operator_token is not None
    if result.are_uploads_suspended:
        lines.append(f"Warning: {result.suspension}.")
    if names := result.unreadable_records:
        lines.append(
            f"Warning: {len(names):,} records of the former store were unreadable, and were not "
            f"merged: {format_names(names)}. The first reason is: {next(iter(names.values()))}."
        )
    if result.retired_label_count:
        lines.append(
            f"Warning: {result.retired_label_count:,} labels of the backup will not be trained on, "
            "because rounds that an earlier restore lost may have spent their privacy budget."
        )
    print_result(document, "\n".join([*lines, "Start the site servers."]))


def _read_images(
    config: NodeConfig,
    paths: Sequence[Path],
    files: list[Path],
    images: ImageOptions,
    url: str = "",
) -> Iterator[FrameBatch]:
    federation = watch_federation(config)()
    settings = federation.extractor, federation.feature_count
    if url:
        from fedlabel.cli.ingestion.buckets import read_bucket_frames  # It loads the decoders.

        batches = read_bucket_frames(url, images, *settings)
    else:
        reader = images.create_reader(paths, *settings, config.image_directory)
        batches = reader._replace(top_directory=Path("/")).read_all(files)
    # Whether a directory was a group depended on the arguments of `ingest`, so retire both units.
    for batch in batches:
        yield batch
        yield dataclasses.replace(batch, group_ids=None)


@click.command("resume-uploads")
@click.argument("sources", metavar="[PATHS]...", type=PATH_OR_BUCKET, nargs=-1)
@click.option(
    "--labels",
    type=INPUT_FILE,
    multiple=True,
    help="A label file that was imported in the same period. Repeat it for several.",
)
@click.option(
    "--no-files",
    is_flag=True,
    help="Confirm that no frame or group that the site lost will ever be sent to it again.",
)
@image_options(default_root="the site's image directory")
@organization_option
@site_option
def resume(
    sources: tuple[Path | str, ...],
    labels: tuple[Path, ...],
    no_files: bool,
    images: ImageOptions | None,
    directory: Path,
    site: str | None,
) -> None:
    """Accept uploads again after a restore. PATHS hold the uploads that the site has lost.

    `fedlabel status` tells since when. Their groups may have reached an expert or spent privacy, so
    they are never used again. Older files do no harm, but leave out those that the site has never
    received.
    """
    paths, url = split_sources(sources, images is not None)
    files = require_files(paths, IMAGE_SUFFIXES if images else TABLE_SUFFIXES) if paths else []
    if no_files == bool(files or url or labels):
        raise InvalidInputError("give either the files that the site has lost or --no-files")
    config = find_site_servers(directory, site)[0]
    image_batches = _read_images(config, paths, files, images, url) if images else ()
    image_row_count = 0

    def count_rows(batch: FrameBatch) -> FrameBatch:
        nonlocal image_row_count
        image_row_count += len(batch)
        return batch

    batches = map(count_rows, image_batches)
    row_count = uvloop.run(resume_uploads(config, [] if images else files, labels, batches))
    row_count -= image_row_count // 2  # `_read_images` yields each image twice.
    text = f"Retired the groups of {row_count:,} frames. {config.site} accepts uploads again."
    print_result({"retired_frame_count": row_count}, text)
