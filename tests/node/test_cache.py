"""The cache directory of an account without a writable home."""

import os
import tempfile

import pytest

from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.cache import prepare_cache_directory


@pytest.fixture(autouse=True)
def remove_home(monkeypatch, tmp_path):
    (tmp_path / "file").touch()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "file/cache"))
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))


def test_substitute_applies_only_to_an_unwritable_cache(tmp_path):
    assert prepare_cache_directory(tmp_path / "first") == tmp_path / "first/fedlabel"
    assert prepare_cache_directory(tmp_path / "second") == tmp_path / "first/fedlabel"
    assert os.environ["XDG_CACHE_HOME"] == str(tmp_path / "first")


def test_default_is_a_private_temporary_directory(tmp_path):
    directory = prepare_cache_directory().parent
    assert (directory.parent, directory.stat().st_mode & 0o777) == (tmp_path, 0o700)


@pytest.mark.parametrize("is_link", [False, True])
def test_directory_that_others_control_is_refused(tmp_path, is_link):
    path = tmp_path / f"fedlabel-cache-{os.geteuid()}"
    if is_link:
        path.symlink_to(tmp_path)
    else:
        path.mkdir()
        path.chmod(0o777)
    with pytest.raises(InvalidInputError, match="not private"):
        prepare_cache_directory()
