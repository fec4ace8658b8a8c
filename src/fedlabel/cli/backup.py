"""`fedlabel backup` and `fedlabel restore`."""

import asyncio
import dataclasses
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path

import click
import msgspec

from fedlabel.cli.extractor_options import ImageOptions, image_options
from fedlabel.cli.input_files import (
    IMAGE_SUFFIXES,
    PATH_OR_BUCKET,
    TABLE_SUFFIXES,
    require_files,
    split_sources,
)
from fedlabel.cli.options import DIRECTORY, INPUT_FILE, organization_option, site_option
from fedlabel.cli.output import print_progress, print_result
from fedlabel.cli.site_servers import find_site_servers, save_operator_token
from fedlabel.errors import InvalidInputError
from fedlabel.operations.backup.create import create_backup
from fedlabel.operations.backup.restore import restore_site
from fedlabel.operations.backup.resume import resume_uploads
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.federation_file import watch_federation
from fedlabel.storage.tables.chunk import format_names
from fedlabel.storage.tables.frames import FrameBatch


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
def backup(
    output_directory: Path, directory: Path, site: str | None, skip_lost_shards: bool
) -> None:
    """Back up a running site. A second run into OUTPUT_DIRECTORY copies only new segments."""
    config = find_site_servers(directory, site)[0]
    print_progress(f"Backing up {config.site}")
    snapshot = asyncio.run(
        create_backup(config, output_directory, skips_lost_shards=skip_lost_shards)
    )
    frame_count, key_count = snapshot.manifest.count_frames(), len(snapshot.items)
    text = f"Saved {frame_count:,} frames and {key_count:,} store keys in {output_directory}."
    if file_count := len(set(snapshot.list_file_names()) - set(snapshot.manifest.locate_files())):
        text += (
            f" It also holds {file_count:,} segment files of incomplete shards, or unknown to the "
            "store. Their frames are not counted here, and a restore recovers them."
        )
    print_result({"site": snapshot.site, "frame_count": frame_count, "key_count": key_count}, text)


@click.command()
@click.argument("backup_directory", type=DIRECTORY)
@organization_option
@site_option
@click.option(
    "--workers-intact",
    is_flag=True,
    help="Confirm that no worker's disk was lost or rolled back. Without it, the site revokes "
    "all tokens, and refuses uploads until `fedlabel resume-uploads`.",
)
@click.option(
    "--skip-key-check",
    is_flag=True,
    help="Confirm that the backup belongs to this federation, although none of its keys is known.",
)
@click.option(
    "--skip-unreadable-labels",
    is_flag=True,
    help="Discard the store's labels that cannot be decoded, instead of stopping.",
)
def restore(
    backup_directory: Path,
    directory: Path,
    site: str | None,
    workers_intact: bool,
    skip_key_check: bool,
    skip_unreadable_labels: bool,
) -> None:
    """Rebuild a site from a backup, and from whatever its store and workers still hold.

    The site's store members and workers must be running, and its site servers stopped.
    """
    config = find_site_servers(directory, site)[0]
    print_progress(f"Restoring {config.site}")
    result = asyncio.run(
        restore_site(
            config,
            backup_directory,
            are_workers_intact=workers_intact,
            skips_key_check=skip_key_check,
            skips_unreadable_labels=skip_unreadable_labels,
        )
    )
    lines = [
        f"Restored the backup of {_format_time(result.backup_time)}: {result.frame_count:,} "
        f"frames, of which {result.recovered_frame_count:,} were recovered from the workers."
    ]
    if result.is_store_kept:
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
    row_count = asyncio.run(resume_uploads(config, [] if images else files, labels, batches))
    row_count -= image_row_count // 2  # `_read_images` yields each image twice.
    text = f"Retired the groups of {row_count:,} frames. {config.site} accepts uploads again."
    print_result({"retired_frame_count": row_count}, text)
