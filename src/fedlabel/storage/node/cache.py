"""The cache of compiled kernels, etcd and the port cursor, also for an account without a home."""

import contextlib
import os
import stat
import tempfile
from pathlib import Path

import platformdirs

from fedlabel.errors import InvalidInputError


def _prepare_user_cache() -> Path | None:
    with contextlib.suppress(OSError, RuntimeError):
        path = platformdirs.user_cache_path("fedlabel")
        if path.is_absolute():  # Without HOME and a passwd entry, it starts with "~".
            path.mkdir(parents=True, exist_ok=True)
            tempfile.TemporaryFile(dir=path).close()
            return path
    return None


def _prepare_temporary_cache() -> Path:
    """The cache holds executable code, so no other account may have created the directory."""
    path = Path(tempfile.gettempdir(), f"fedlabel-cache-{os.geteuid()}")
    with contextlib.suppress(FileExistsError):
        path.mkdir(mode=0o700)
    status = path.lstat()
    if status.st_uid != os.geteuid() or status.st_mode & (stat.S_IRWXG | stat.S_IRWXO):
        raise InvalidInputError(
            f"{path} is not private to this account; set XDG_CACHE_HOME to a writable directory"
        )
    return path


def prepare_cache_directory(substitute: Path | None = None) -> Path:
    """Return the user's cache directory, after making sure that it is writable.

    If it is not, XDG_CACHE_HOME, which Numba and child processes also read, is set to
    `substitute`, by default a private temporary directory.
    """
    if path := _prepare_user_cache():
        return path
    os.environ["XDG_CACHE_HOME"] = str(substitute or _prepare_temporary_cache())
    return platformdirs.user_cache_path("fedlabel", ensure_exists=True)
