"""Opens the watcher's `--state-file`, and converts the JSON file of format version 1."""

import contextlib
import json
import os
import sqlite3
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Literal

import msgspec

from fedlabel.cli.ingestion.index import NAMED_FILES_ID, FileIndex, FileRecord, wrap_version
from fedlabel.cli.input_files import is_hidden_name
from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.files import FileVersion, sync_directory


class _JsonState(msgspec.Struct):
    files: dict[str, FileVersion]
    """The uploaded files, by absolute path."""
    format_version: Literal[1] = 1


@contextlib.contextmanager
def open_index(
    state_file: Path | None, paths: Sequence[Path], suffixes: tuple[str, ...]
) -> Iterator[FileIndex]:
    """`paths` are absolute. Database errors in the block become `InvalidInputError`."""
    try:
        if state_file is not None:
            state_file.parent.mkdir(parents=True, exist_ok=True)
            if _is_json(state_file):
                _convert_json(state_file, paths, suffixes)
        with contextlib.closing(FileIndex(state_file)) as index:
            yield index
    except sqlite3.Error as error:
        name = f"--state-file {state_file}" if state_file else "the temporary index of files"
        is_busy = getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_BUSY
        reason = "another watcher has it open" if is_busy else error
        raise InvalidInputError(f"cannot use {name}: {reason}") from error


def _is_json(path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
        return file.read(64).lstrip().startswith(b"{")
    return False


def _convert_json(state_file: Path, paths: Sequence[Path], suffixes: tuple[str, ...]) -> None:
    """Replace `state_file` atomically, so that an interrupted conversion is repeated."""
    try:
        # Unlike msgspec, `json` reads the escaped surrogates of a name that is not UTF-8.
        versions = msgspec.convert(json.loads(state_file.read_bytes()), _JsonState).files
    except (ValueError, msgspec.ValidationError) as error:
        raise InvalidInputError(f"--state-file {state_file} is invalid: {error}") from error
    named_files = {str(path) for path in paths}
    directory_ids: dict[str, int | None] = {}
    with tempfile.TemporaryDirectory(prefix=".", dir=state_file.parent) as temporary_directory:
        new_file = Path(temporary_directory, "index")
        with contextlib.closing(FileIndex(new_file)) as index:
            for path, version in versions.items():
                directory, name = os.path.split(path)
                if directory not in directory_ids:
                    directory_ids[directory] = _add_directory(index, Path(directory), paths)
                keys = [(NAMED_FILES_ID, path)] if path in named_files else []
                if (key := directory_ids[directory]) and name.lower().endswith(suffixes):
                    keys.append((key, name))
                for directory_id, name in keys:
                    file = FileRecord(
                        directory_id, os.fsencode(name), path, wrap_version(version), 0
                    )
                    index.record_file(file, None)
            index.commit()
        new_file.replace(state_file)
    sync_directory(state_file.parent)


def _add_directory(index: FileIndex, directory: Path, roots: Sequence[Path]) -> int | None:
    """Return `None` for a directory that is not watched. Format 1 can list `@eaDir`."""
    routes = (directory.relative_to(root) for root in roots if directory.is_relative_to(root))
    if all(any(map(is_hidden_name, route.parts)) for route in routes):
        return None
    index.schedule_directory(str(directory))
    return index.find_directories([str(directory)])[0].directory_id
