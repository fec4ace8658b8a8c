"""Selects what a security event may say about its action."""

import re
from collections.abc import Mapping
from datetime import datetime

import msgspec

from fedlabel.storage.store.security_log import Details

_RECORDED_NAMES = {
    "expires_at",
    "fingerprint",
    "first_round_index",
    "issuer",
    "name",
    "role",
    "round_index",
    "subject",
    "threshold",
    "version",
}
"""None holds a frame's id, features or label."""
_HASH_NAMES = {"assignment_id", "erasure_id"}
"""An erasure keeps these hashes. Another text in their place may be a frame's id."""
_HASH_PATTERN = re.compile("[0-9a-f]{16}")
_MAX_TEXT_LENGTH = 255


def _is_recorded(name: str, value: str | float) -> bool:
    if name in _HASH_NAMES:
        return bool(_HASH_PATTERN.fullmatch(str(value)))
    is_count = name.endswith("_count") and isinstance(value, int)
    return value is True or is_count or name in _RECORDED_NAMES


def select_details(*sources: object) -> Details:
    """Return the recorded fields, true flags and `*_count` fields of mappings and structs.

    Every other field is omitted, so a new parameter cannot put a secret or a frame into the log.
    """
    details: Details = {}
    for source in sources:
        fields = msgspec.structs.asdict(source) if isinstance(source, msgspec.Struct) else source
        for name, value in fields.items() if isinstance(fields, Mapping) else ():
            if isinstance(value, datetime):
                value = value.isoformat()
            if isinstance(value, str | int | float) and _is_recorded(name, value):
                details[name] = truncate_text(value) if isinstance(value, str) else value
    return details


def truncate_text(text: str) -> str:
    """Also replace surrogates, which headers and arguments can have and JSON cannot."""
    return text[:_MAX_TEXT_LENGTH].encode(errors="replace").decode()
