"""The files that a command's PATHS argument names."""

import os
from collections.abc import Iterator, Sequence
from pathlib import Path

import click

from fedlabel.errors import InvalidInputError

TABLE_SUFFIXES = (".parquet", ".csv", ".csv.gz", ".tsv")
IMAGE_SUFFIXES = (".png", ".tif", ".tiff", ".jpg", ".jpeg", ".webp", ".bmp", ".gif")
_HIDDEN_PREFIXES = (".", "_")
"""Writers conventionally hide unfinished output behind these."""

paths_argument = click.argument(
    "paths", type=click.Path(exists=True, path_type=Path), nargs=-1, required=True
)


def _walk_directory(directory: Path, suffixes: tuple[str, ...]) -> Iterator[Path]:
    # Cameras name images like _DSC0001.JPG.
    hidden_file_prefixes = (".",) if suffixes == IMAGE_SUFFIXES else _HIDDEN_PREFIXES
    for parent, directory_names, file_names in os.walk(directory):
        directory_names[:] = [
            name for name in directory_names if not name.startswith(_HIDDEN_PREFIXES)
        ]
        for name in file_names:
            if name.lower().endswith(suffixes) and not name.startswith(hidden_file_prefixes):
                yield Path(parent, name)


def find_files(paths: Sequence[Path], suffixes: tuple[str, ...]) -> list[Path]:
    """Return the files among `paths`, and those with one of `suffixes` below the directories."""
    files = [path for path in paths if not path.is_dir()]
    for directory in filter(Path.is_dir, paths):
        files += sorted(filter(Path.is_file, _walk_directory(directory, suffixes)))
    return list(dict.fromkeys(files))


def require_files(paths: Sequence[Path], suffixes: tuple[str, ...]) -> list[Path]:
    if files := find_files(paths, suffixes):
        return files
    hint = "; give --extractor to read its images" if find_files(paths, IMAGE_SUFFIXES) else ""
    raise InvalidInputError(f"no {', '.join(suffixes)} file in {', '.join(map(str, paths))}{hint}")


def find_common_directory(paths: Sequence[Path]) -> Path:
    directories = [(path if path.is_dir() else path.parent).resolve() for path in paths]
    return Path(os.path.commonpath(directories))
