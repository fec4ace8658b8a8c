"""The files that a command's PATHS argument names."""

import os
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, Literal

import click

from fedlabel.cli.local_paths import LocalPath
from fedlabel.cli.options import parse_bucket_option
from fedlabel.cli.output import print_progress
from fedlabel.errors import InvalidInputError

TABLE_SUFFIXES = (".parquet", ".csv", ".csv.gz", ".tsv")
IMAGE_SUFFIXES = (".png", ".tif", ".tiff", ".jpg", ".jpeg", ".rjpg", ".webp", ".bmp", ".gif")
_HIDDEN_PREFIXES = (".", "_")
"""Writers conventionally hide unfinished output behind these."""
_SYSTEM_DIRECTORY_NAMES = frozenset(
    {
        "lost+found",
        *("@eadir", "@tmp", "@sharesnap", "#recycle", "#snapshot"),  # Synology
        *("@recycle", "@recently-snapshot", "@transcode"),  # QNAP
        *("~snapshot", "~snapsht"),  # NetApp
        *("$recycle.bin", "recycler", "system volume information", "dfsrprivate"),  # Windows
        "network trash folder",  # AFP
    }
)
"""In lower case. File servers keep thumbnails, snapshots and deleted copies of files in them."""

paths_argument = click.argument(
    "paths", type=click.Path(exists=True, path_type=Path), nargs=-1, required=True
)


class _PathOrBucket(click.ParamType[Path | str]):
    name = "path"

    def convert(
        self, value: Any, param: click.Parameter | None, ctx: click.Context | None
    ) -> Path | str:
        if str(value).startswith("s3://"):
            return parse_bucket_option(value)
        return Path(LocalPath(click.Path(exists=True)).convert(value, param, ctx))


PATH_OR_BUCKET = _PathOrBucket()
"""Gives the `Path` of a file or directory, or the text of an s3:// URL."""


def split_sources(sources: Sequence[Path | str], has_extractor: bool) -> tuple[list[Path], str]:
    """Return the paths among `sources`, or else their only URL."""
    paths = [source for source in sources if isinstance(source, Path)]
    if len(paths) == len(sources):
        return paths, ""
    if len(sources) > 1 or not has_extractor:
        raise click.UsageError("an s3:// URL must be the only one of PATHS, and needs --extractor")
    return [], str(sources[0])


ErrorHandler = Callable[[Path, str], None]
"""Receives a directory or link that cannot be read, and the reason."""


def _raise_error(path: Path, reason: str) -> None:
    raise InvalidInputError(f"{click.format_filename(path)}: {reason}")


def is_hidden_name(name: str) -> bool:
    """Cameras name images like _DSC0001.JPG."""
    name = name.lower()
    prefixes = "." if name.endswith(IMAGE_SUFFIXES) else _HIDDEN_PREFIXES
    return name.startswith(prefixes) or name in _SYSTEM_DIRECTORY_NAMES


def classify_entry(
    entry: os.DirEntry[str] | Path, root: Path, on_error: ErrorHandler
) -> Literal["file", "directory"] | None:
    """Return `None` for an entry to skip. Links are followed, unless they lead to an ancestor."""
    if is_hidden_name(entry.name):
        return None
    try:
        if entry.is_symlink():
            entry.stat()  # `is_file` would not report a dangling link.
            if entry.is_dir() and _is_cycle(Path(entry), root):
                return None
        return "file" if entry.is_file() else "directory" if entry.is_dir() else None
    except OSError as error:
        report_error(Path(entry), error, on_error)
        return None


def _is_cycle(link: Path, root: Path) -> bool:
    target = link.resolve()
    ancestors = (parent for parent in link.parents if parent.is_relative_to(root))
    return any(ancestor.resolve().is_relative_to(target) for ancestor in ancestors)


def report_error(path: Path, error: OSError, on_error: ErrorHandler) -> None:
    """A `path` that was deleted since its directory was listed is no error."""
    if not isinstance(error, FileNotFoundError) or os.path.islink(path):  # noqa: PTH114
        on_error(path, f"cannot be read: {error.strerror}")


def _list_files(directory: Path, root: Path, on_error: ErrorHandler) -> Iterator[Path]:
    try:
        with os.scandir(directory) as iterator:
            entries = sorted(iterator, key=lambda entry: entry.name)
    except OSError as error:
        report_error(directory, error, on_error)
        return
    for entry in entries:
        kind = classify_entry(entry, root, on_error)
        if kind == "file":
            yield directory / entry.name
        elif kind == "directory":
            yield from _list_files(directory / entry.name, root, on_error)


def find_files(
    paths: Sequence[Path],
    suffixes: tuple[str, ...],
    on_error: ErrorHandler = _raise_error,
    skipped_counts: Counter[str] | None = None,
) -> list[Path]:
    """Return the files among `paths`, and those with one of `suffixes` below the directories."""
    files = [path for path in paths if not path.is_dir()]
    for directory in filter(Path.is_dir, paths):
        for path in _list_files(directory, directory, on_error):
            if path.name.lower().endswith(suffixes):
                files.append(path)
            elif skipped_counts is not None:
                skipped_counts[path.suffix.lower()] += 1
    return list(dict.fromkeys(files))


def print_skipped_files(counts: Counter[str]) -> None:
    """`counts` has the number of files for each suffix."""
    if counts:
        kinds = ", ".join(
            f"{count:,} {click.format_filename(suffix) or 'without a suffix'}"
            for suffix, count in counts.most_common(8)
        )
        print_progress(f"Skipped {counts.total():,} files of other types: {kinds}.")


def require_files(
    paths: Sequence[Path], suffixes: tuple[str, ...], on_error: ErrorHandler = _raise_error
) -> list[Path]:
    skipped_counts = Counter[str]()
    files = find_files(paths, suffixes, on_error, skipped_counts)
    print_skipped_files(skipped_counts)
    if files:
        return files
    has_images = not skipped_counts.keys().isdisjoint(IMAGE_SUFFIXES)
    hint = "; give --extractor to read its images" if has_images else ""
    if suffixes == IMAGE_SUFFIXES:
        hint = "; convert CSV matrices and cameras' own formats to 16-bit or float TIFF"
    raise InvalidInputError(f"no {', '.join(suffixes)} file in {', '.join(map(str, paths))}{hint}")


def find_common_directory(paths: Sequence[Path]) -> Path:
    directories = [(path if path.is_dir() else path.parent).resolve() for path in paths]
    return Path(os.path.commonpath(directories))
