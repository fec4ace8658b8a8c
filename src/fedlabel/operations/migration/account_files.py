"""Adds the checksum that a node's account file lacked up to store format 3."""

import contextlib
import logging

from fedlabel.core import codec
from fedlabel.errors import FormatError
from fedlabel.storage.node.accounts import AccountTable, get_account_path
from fedlabel.storage.node.checked_files import write_checked_file
from fedlabel.storage.node.config import NodeConfig

_logger = logging.getLogger(__name__)


def migrate_account_file(config: NodeConfig) -> None:
    """Call it before the node's `AccountFile` is opened. A file with a checksum does not decode."""
    path = get_account_path(config)
    try:
        with contextlib.suppress(FileNotFoundError, FormatError):
            write_checked_file(path, codec.decode(path.read_bytes(), AccountTable))
    except OSError as error:  # Other copies then replace it, like a damaged one.
        _logger.warning("cannot migrate %s: %s", path, error)
