"""Warnings about a failed site or a wrong clock. Coordinators and sites show the same."""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping

from fedlabel.services.protocol.batch_status import BatchStatus

OVERDUE_SECONDS = 900
_MAX_NAME_COUNT = 10
_MAX_SEPARATE_WARNING_COUNT = 3

_DEFAULT_ADVICE = "it refuses the request", "compare its version and plugins with the coordinator's"
_ADVICE_BY_REASON = {
    "unreachable": (
        "none of its servers is connected",
        "check its servers, outbound connection and certificates",
    ),
    "unavailable": ("its store or disks are failing", "restart the nodes that its dashboard names"),
    "diverged_log": (
        "its store or the alliance's was lost or rolled back",
        "follow the runbook together with the coordinator's operator",
    ),
    "version_mismatch": (
        "its software differs from the coordinator's",
        "agree on one release with the coordinator's operator",
    ),
    "invalid_time": ("its clock differs from the other sites'", "correct its servers' clocks"),
    "invalid_sum": (
        "it cannot verify a sum that the coordinator opened",
        "report the reason in its log to all members",
    ),
    "invalid_reply": (
        "its reply has an invalid signature or length",
        "restart its servers, and follow the runbook if this persists",
    ),
    "failed": ("its servers hit an internal error", "check their logs and restart them"),
    "overdue": (
        f"it has not replied for {OVERDUE_SECONDS // 60} minutes",
        "check its servers' load and restart them",
    ),
    "behind": ("it is catching up with the log", "check its servers' logs if this persists"),
    "restored": ("it is rejoining after a restore", "check its servers' logs if this persists"),
}


def select_stalls(waiting_reasons: Mapping[str, str]) -> dict[str, str]:
    """Omit the sites that are still computing: which ones are says something about their load."""
    return {name: reason for name, reason in waiting_reasons.items() if reason != "pending"}


def format_site_names(names: Collection[str]) -> str:
    """Shorten a long list, for a sentence. The alliance's status names every site."""
    if len(names) <= _MAX_NAME_COUNT:
        return ", ".join(names)
    shown_names = list(names)[: _MAX_NAME_COUNT // 2]
    return f"{', '.join(shown_names)} and {len(names) - len(shown_names)} more"


def list_stall_warnings(waiting_reasons: Mapping[str, str]) -> Iterator[str]:
    """Yield one for each site, or for each reason that many sites share."""
    names_by_reason = defaultdict[str, list[str]](list)
    for name, reason in select_stalls(waiting_reasons).items():
        names_by_reason[reason].append(name)
    for reason, names in names_by_reason.items():
        if len(names) > _MAX_SEPARATE_WARNING_COUNT:
            yield _describe_stall(format_site_names(names), reason, "each")
        else:
            yield from (_describe_stall(name, reason, name) for name in names)


def _describe_stall(names: str, reason: str, subject: str) -> str:
    if reason == "unapproved_federation":  # Either of the two may have the newer file.
        return (
            f"The round is waiting: the federation files of {names} and of the coordinator "
            f"differ ({reason}). No new frames or models are released, and sites keep "
            "labeling. Every member and the coordinator should install the newer file."
        )
    cause, remedy = _ADVICE_BY_REASON.get(reason, _DEFAULT_ADVICE)
    return (
        f"The round is waiting for {names}: {reason} ({cause}). No new frames or models are "
        f"released, and healthy sites keep labeling. The operator of {subject} should {remedy}."
    )


def list_clock_warnings(batch: BatchStatus | None) -> Iterator[str]:
    if batch and (seconds := batch.clock_jump_seconds):
        yield (
            f"The sites' time moved {'forward' if seconds > 0 else 'back'} by "
            f"{abs(seconds) / 3600:,.1f} hours between the last two rounds. Rounds and labeling "
            "continue, and the daily budget is still enforced. Unless rounds were paused or the "
            "clocks were corrected, check the time source of every site."
        )
