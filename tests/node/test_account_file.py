"""A node's copy of the account table."""

from types import SimpleNamespace

import pytest

from fedlabel.core import codec
from fedlabel.operations.migration.account_files import migrate_account_file
from fedlabel.storage.node.accounts import AccountFile, AccountTable
from fedlabel.storage.node.checked_files import read_checked_file
from fedlabel.storage.node.config import InitialToken, hash_token

TABLE = AccountTable((InitialToken("night-shift", "expert", hash_token("token")),))


@pytest.fixture
def config(tmp_path):
    return SimpleNamespace(is_local_cluster=False, data_directory=tmp_path)


async def test_a_flipped_bit_is_repaired_and_does_not_spread(config, tmp_path):
    await AccountFile(config).exchange_table(TABLE)
    path = tmp_path / "accounts.bin"
    content = path.read_bytes()
    for offset in range(len(content)):
        damaged = bytearray(content)
        damaged[offset] ^= 1
        path.write_bytes(damaged)
        assert await AccountFile(config).exchange_table(TABLE) == TABLE
        assert path.read_bytes() == content


async def test_a_file_without_a_checksum_is_migrated(config, tmp_path):
    path = tmp_path / "accounts.bin"
    path.write_bytes(codec.encode(TABLE))
    for _ in range(2):
        migrate_account_file(config)
    assert await AccountFile(config).exchange_table(AccountTable()) == TABLE
    assert read_checked_file(path, AccountTable) == TABLE
