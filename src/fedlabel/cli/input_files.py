"""The files that a command's PATHS argument names."""

import os
import stat
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import click

from fedlabel.cli.output import print_progress
from fedlabel.errors import InvalidInputError

TABLE_SUFFIXES = (".parquet", ".csv", ".csv.gz", ".tsv")
IMAGE_SUFFIXES = (".png", ".tif", ".tiff", ".jpg", ".jpeg", ".rjpg", ".webp", ".bmp", ".gif")
_HIDDEN_PREFIXES = (".", "_")
"""Writers conventionally hide unfinished output behind these."""

paths_argument = click.argument(
    "paths", type=click.Path(exists=True, path_type=Path), nargs=-1, required=True
)


ErrorHandler = Callable[[Path, str], None]
"""Receives a directory or link that cannot be read, and the reason."""


def _raise_error(path: Path, reason: str) -> None:
    raise InvalidInputError(f"{click.format_filename(path)}: {reason}")


def _walk_directories(paths: Sequence[Path], on_error: ErrorHandler) -> Iterator[Path]:
    for directory in filter(Path.is_dir, paths):
        yield from sorted(_list_files(directory, frozenset(), on_error))


def _list_files(
    directory: Path, ancestors: frozenset[Path], on_error: ErrorHandler
) -> Iterator[Path]:
    """Follow symbolic links, except those that lead back to one of `ancestors`."""
    target = directory.resolve()
    if any(ancestor.is_relative_to(target) for ancestor in ancestors):
        return
    try:
        paths = [path for path in directory.iterdir() if not _is_hidden_file(path.name)]
    except OSError as error:
        _report_error(directory, error, on_error)
        return
    for path in paths:
        try:
            mode = path.stat().st_mode
        except OSError as error:
            _report_error(path, error, on_error)
            continue
        if stat.S_ISREG(mode):
            yield path
        elif stat.S_ISDIR(mode) and path.name != "lost+found":
            yield from _list_files(path, ancestors | {target}, on_error)


def _report_error(path: Path, error: OSError, on_error: ErrorHandler) -> None:
    """A `path` that was deleted since its directory was listed is no error."""
    if not isinstance(error, FileNotFoundError) or path.is_symlink():
        on_error(path, f"cannot be read: {error.strerror}")


def _is_hidden_file(name: str) -> bool:
    """Cameras name images like _DSC0001.JPG."""
    return name.startswith("." if name.lower().endswith(IMAGE_SUFFIXES) else _HIDDEN_PREFIXES)


def find_files(
    paths: Sequence[Path], suffixes: tuple[str, ...], on_error: ErrorHandler = _raise_error
) -> list[Path]:
    """Return the files among `paths`, and those with one of `suffixes` below the directories."""
    below = _walk_directories(paths, on_error)
    found = (path for path in below if path.name.lower().endswith(suffixes))
    files = [path for path in paths if not path.is_dir()]
    return list(dict.fromkeys([*files, *found]))


def print_skipped_files(paths: Sequence[Path], suffixes: tuple[str, ...]) -> None:
    counts = Counter(
        click.format_filename(path.suffix.lower()) or "without a suffix"
        for path in _walk_directories(paths, lambda path, reason: None)
        if not path.name.lower().endswith(suffixes)
    )
    if counts:
        kinds = ", ".join(f"{count:,} {suffix}" for suffix, count in counts.most_common(8))
        print_progress(f"Skipped {counts.total():,} files of other types: {kinds}.")


def require_files(
    paths: Sequence[Path], suffixes: tuple[str, ...], on_error: ErrorHandler = _raise_error
) -> list[Path]:
    print_skipped_files(paths, suffixes)
    if files := find_files(paths, suffixes, on_error):
        return files
    hint = "; give --extractor to read its images" if find_files(paths, IMAGE_SUFFIXES) else ""
    if suffixes == IMAGE_SUFFIXES:
        hint = "; convert CSV matrices and cameras' own formats to 16-bit or float TIFF"
    raise InvalidInputError(f"no {', '.join(suffixes)} file in {', '.join(map(str, paths))}{hint}")


def find_common_directory(paths: Sequence[Path]) -> Path:
    directories = [(path if path.is_dir() else path.parent).resolve() for path in paths]
    return Path(os.path.commonpath(directories))
