"""Makes a root process act as the account that owns a file. Other processes are unaffected.

What it then writes belongs to that account, and it follows that account's symbolic links only
where the account itself could.
"""

import contextlib
import os
import pwd
from collections.abc import Iterator
from pathlib import Path


def _assume_owner(path: Path) -> bool:
    """Return whether the effective user has changed."""
    status = path.stat()
    if os.geteuid() != 0 or status.st_uid == 0:
        return False
    try:
        account = pwd.getpwuid(status.st_uid)
        group_ids = [*os.getgrouplist(account.pw_name, account.pw_gid), status.st_gid]
    except KeyError:  # Containers often use an id without a name.
        group_ids = [status.st_gid]
    os.setgroups(group_ids)
    os.setegid(status.st_gid)
    os.seteuid(status.st_uid)
    return True


@contextlib.contextmanager
def act_as_owner(path: Path) -> Iterator[None]:
    """This affects all threads."""
    group_id, group_ids = os.getegid(), os.getgroups()
    has_changed = _assume_owner(path)
    try:
        yield
    finally:
        if has_changed:
            os.seteuid(0)
            os.setegid(group_id)
            os.setgroups(group_ids)


def switch_to_owner(path: Path) -> None:
    """Give up root for good."""
    if _assume_owner(path):
        user_id, group_id = os.geteuid(), os.getegid()
        os.seteuid(0)
        os.setgid(group_id)
        os.setuid(user_id)
