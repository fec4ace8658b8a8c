"""The account table, and the copies of it that outlive a loss or rollback of the store."""

import asyncio
import logging
from pathlib import Path

import msgspec

from fedlabel.errors import FormatError
from fedlabel.storage.node.checked_files import read_checked_file, write_checked_file
from fedlabel.storage.node.config import InitialToken, NodeConfig

ACCOUNTS_KEY = "accounts"
FALLBACK_ACCOUNTS_KEY = "fallback_accounts"
"""Replaces the table if a restored site finds that its workers were rolled back after all."""
UNREAD_COPIES_PREFIX = "unread_account_copies/"
"""Followed by a `key_id`. Lists the coordinators whose copy a rebuilt store has yet to receive."""

_logger = logging.getLogger(__name__)


class AccountTable(msgspec.Struct, frozen=True):
    """The changes to the initial tokens. Copies merge in any order, and a revocation wins."""

    added: tuple[InitialToken, ...] = ()
    revoked_hashes: frozenset[str] = msgspec.field(
        default=frozenset(), name="revoked_initial_hashes"
    )
    generation: int = 0
    """A table supersedes those of lower generations. Only generation 0 has the initial tokens."""
    key_id: str = ""
    """The `NodeConfig.key_id` under which the tokens were issued."""

    def merge_table(self, other: "AccountTable") -> "AccountTable":
        """`other` is ignored if it has another `key_id`."""
        if self.key_id != other.key_id:
            return self
        if self.generation != other.generation:
            return self if self.generation > other.generation else other
        revoked = self.revoked_hashes | other.revoked_hashes
        added = [item for item in self.added + other.added if item.token_hash not in revoked]
        return AccountTable(tuple(dict.fromkeys(added)), revoked, self.generation, self.key_id)

    def merge_revocations(self, other: "AccountTable") -> "AccountTable":
        """Like `merge_table`, but without any account that only `other` has added."""
        known = set(self.added)
        added = tuple(item for item in other.added if item in known)
        return self.merge_table(msgspec.structs.replace(other, added=added))

    def list_accounts(self, initial_tokens: tuple[InitialToken, ...]) -> list[InitialToken]:
        accounts = self.added if self.generation else initial_tokens + self.added
        return [item for item in accounts if item.token_hash not in self.revoked_hashes]


def get_account_path(config: NodeConfig) -> Path:
    """A local cluster keeps the file outside the simulated disk, like its tokens."""
    directory = config.config_file.parent if config.is_local_cluster else config.data_directory
    return directory / "accounts.bin"


class AccountFile:
    """One node's copy."""

    def __init__(self, config: NodeConfig) -> None:
        self._path = get_account_path(config)
        self._lock = asyncio.Lock()
        self._stored: AccountTable | None = None
        self.table = AccountTable()
        try:
            self.table = self._stored = read_checked_file(self._path, AccountTable)
        except FileNotFoundError:
            self._stored = self.table
        except (OSError, FormatError) as error:
            _logger.warning(
                "%s is damaged, and other copies will replace it: %s", self._path, error
            )

    async def exchange_table(self, table: AccountTable) -> AccountTable:
        """Store and return the merge of `table` and this copy."""
        async with self._lock:
            self.table = table.merge_table(self.table)
            if self.table != self._stored:
                try:
                    await asyncio.to_thread(write_checked_file, self._path, self.table)
                    self._stored = self.table
                except OSError as error:  # A full disk must not prevent a revocation.
                    _logger.warning("cannot write %s: %s", self._path, error)
            return self.table
