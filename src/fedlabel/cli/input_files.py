"""The files that a command's PATHS argument names."""

import os
from collections import Counter
from collections.abc import Iterator, Sequence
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


def _walk_directories(paths: Sequence[Path]) -> Iterator[Path]:
    for directory in filter(Path.is_dir, paths):
        files = []
        for parent, directory_names, file_names in os.walk(directory):
            directory_names[:] = [
                name for name in directory_names if not name.startswith(_HIDDEN_PREFIXES)
            ]
            files += [Path(parent, name) for name in file_names if not _is_hidden_file(name)]
        yield from sorted(files)


def _is_hidden_file(name: str) -> bool:
    """Cameras name images like _DSC0001.JPG."""
    return name.startswith("." if name.lower().endswith(IMAGE_SUFFIXES) else _HIDDEN_PREFIXES)


def find_files(paths: Sequence[Path], suffixes: tuple[str, ...]) -> list[Path]:
    """Return the files among `paths`, and those with one of `suffixes` below the directories."""
    found = (path for path in _walk_directories(paths) if path.name.lower().endswith(suffixes))
    files = [path for path in paths if not path.is_dir()]
    return list(dict.fromkeys([*files, *filter(Path.is_file, found)]))


def print_skipped_files(paths: Sequence[Path], suffixes: tuple[str, ...]) -> None:
    counts = Counter(
        click.format_filename(path.suffix.lower()) or "without a suffix"
        for path in _walk_directories(paths)
        if not path.name.lower().endswith(suffixes)
    )
    if counts:
        kinds = ", ".join(f"{count:,} {suffix}" for suffix, count in counts.most_common(8))
        print_progress(f"Skipped {counts.total():,} files of other types: {kinds}.")


def require_files(paths: Sequence[Path], suffixes: tuple[str, ...]) -> list[Path]:
    print_skipped_files(paths, suffixes)
    if files := find_files(paths, suffixes):
        return files
    hint = "; give --extractor to read its images" if find_files(paths, IMAGE_SUFFIXES) else ""
    if suffixes == IMAGE_SUFFIXES:
        hint = "; convert CSV matrices and cameras' own formats to 16-bit or float TIFF"
    raise InvalidInputError(f"no {', '.join(suffixes)} file in {', '.join(map(str, paths))}{hint}")


def find_common_directory(paths: Sequence[Path]) -> Path:
    directories = [(path if path.is_dir() else path.parent).resolve() for path in paths]
    return Path(os.path.commonpath(directories))
