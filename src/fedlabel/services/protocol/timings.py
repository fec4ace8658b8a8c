"""The timing records that nodes write to their own logs. None of them is part of a message."""

import logging

import msgspec

from fedlabel.core.entries import Step, list_queries
from fedlabel.core.messages import Request, VerifyRequest

_logger = logging.getLogger(__name__)


class ReplyTiming(msgspec.Struct, frozen=True, tag="reply"):
    """One request at a site server. Its activities show the site's private workload."""

    name: str
    arrival_time: float
    seconds: dict[str, float]
    """By activity, from the arrival until the reply was ready to be sent."""


class ExchangeTiming(msgspec.Struct, frozen=True, tag="exchange"):
    """One request to all sites, at the coordinator."""

    name: str
    entry_count: int
    start_time: float
    reply_times: dict[str, float]
    seconds: dict[str, float]
    """By activity, since the previous exchange of the round."""


def describe_request(request: Request) -> str:
    """Return the names of the request's queries, or else of its last action or phase."""
    if isinstance(request, VerifyRequest):
        return "Verify"
    if not request.proposals:
        return "Prepare" if request.opening else "Sync"
    action = request.proposals[-1].entry.action
    parts = list_queries(action.query) if isinstance(action, Step) else [action]
    return "+".join(dict.fromkeys(type(part).__name__.removesuffix("Query") for part in parts))


def log_timing(timing: ReplyTiming | ExchangeTiming) -> None:
    _logger.info("timing of %s", timing.name, extra={"timing": msgspec.to_builtins(timing)})
