"""The order in which the etcd executable is looked up."""

import pytest

from fedlabel.errors import InvalidInputError
from fedlabel.storage.store_server.install import ETCD_VARIABLE, find_etcd


def test_the_setting_takes_precedence_over_path(tmp_path, monkeypatch):
    for name in ("etcd", "other"):
        (tmp_path / name).touch(mode=0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.delenv(ETCD_VARIABLE, raising=False)
    assert find_etcd() == tmp_path / "etcd"
    monkeypatch.setenv(ETCD_VARIABLE, str(tmp_path / "other"))
    assert find_etcd() == tmp_path / "other"
    monkeypatch.setenv(ETCD_VARIABLE, str(tmp_path / "missing"))
    with pytest.raises(InvalidInputError, match="missing is not an executable"):
        find_etcd()
