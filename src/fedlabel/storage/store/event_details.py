"""Selects what a security event may say about its action."""

from collections.abc import Mapping
from datetime import datetime

import msgspec

from fedlabel.storage.store.security_log import Details

_RECORDED_NAMES = {
    "assignment_id",
    "erasure_id",
    "expires_at",
    "fingerprint",
    "first_round_index",
    "name",
    "role",
    "round_index",
    "subject",
    "threshold",
    "version",
}
"""None holds a frame's id, features or label. The two ids are hashes that an erasure keeps."""
_MAX_TEXT_LENGTH = 255


def select_details(*sources: object) -> Details:
    """Return the recorded fields, true flags and `*_count` fields of mappings and structs.

    Every other field is omitted, so a new parameter cannot put a secret or a frame into the log.
    """
    details: Details = {}
    for source in sources:
        fields = msgspec.structs.asdict(source) if isinstance(source, msgspec.Struct) else source
        for name, value in fields.items() if isinstance(fields, Mapping) else ():
            if (
                value is True
                or (name.endswith("_count") and isinstance(value, int))
                or (name in _RECORDED_NAMES and isinstance(value, int | float))
            ):
                details[name] = value
            elif name in _RECORDED_NAMES and isinstance(value, str | datetime):
                text = value.isoformat() if isinstance(value, datetime) else value
                details[name] = truncate_text(text)
    return details


def truncate_text(text: str) -> str:
    """Also replace surrogates, which headers and arguments can have and JSON cannot."""
    return text[:_MAX_TEXT_LENGTH].encode(errors="replace").decode()
