"""Checks a recorded history and the stored records against the five promises."""

from collections.abc import Sequence

import msgspec

from fedlabel.tools.faults.checks.assignments import check_assignments
from fedlabel.tools.faults.checks.availability import check_availability
from fedlabel.tools.faults.checks.durability import check_durability
from fedlabel.tools.faults.checks.models import check_models
from fedlabel.tools.faults.checks.privacy import check_privacy
from fedlabel.tools.faults.checks.replies import check_copies, check_replies
from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import (
    Event,
    Refusal,
    RefusalPeriod,
    SentMessage,
    Stall,
    UnexpectedError,
    select_events,
)

_CHECKS = {
    "P1": check_durability,
    "P2": check_assignments,
    "P3": check_privacy,
    "P4": check_models,
    "P5": check_availability,
    "attribution": check_copies,
}


class Violation(msgspec.Struct, frozen=True):
    promise: str
    """P1 to P5, "attribution", "progress" or "API"."""
    message: str


def check_client_failures(history: Sequence[Event]) -> list[Violation]:
    """Return the violations that need no stored record."""
    stalls, periods = select_events(history, Stall), select_events(history, RefusalPeriod)
    messages = [error.message for error in select_events(history, UnexpectedError)]
    messages += [
        f"{refusal.site or 'the coordinator'} refused a valid request: {refusal.message}"
        for refusal in select_events(history, Refusal)
        if not any(item.site == refusal.site and item.overlaps(refusal) for item in periods)
    ]
    return [
        *(Violation("attribution", message) for message in dict.fromkeys(check_replies(history))),
        *(Violation("progress", f"timed out waiting until {stall.condition}") for stall in stalls),
        *(Violation("API", message) for message in dict.fromkeys(messages)),
    ]


def check_promises(evidence: Evidence, history: Sequence[Event]) -> list[Violation]:
    messages = set(select_events(history, SentMessage))
    for name, site in evidence.sites.items():
        site.drop_unsent_answers(name, messages)
    if not evidence.transitions:
        return [Violation("progress", "no round was opened, so there is nothing to check")]
    return check_client_failures(history) + [
        Violation(promise, message)
        for promise, check in _CHECKS.items()
        for message in dict.fromkeys(check(evidence, history))
    ]
