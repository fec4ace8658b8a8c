"""Warnings about a failed site or a wrong clock. Coordinators and sites show the same."""

from collections.abc import Iterator, Mapping

from fedlabel.services.protocol.batch_status import BatchStatus

OVERDUE_SECONDS = 900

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


def list_stall_warnings(waiting_reasons: Mapping[str, str]) -> Iterator[str]:
    for name, reason in select_stalls(waiting_reasons).items():
        if reason == "unapproved_federation":  # Either of the two may have the newer file.
            yield (
                f"The round is waiting: the federation files of {name} and of the coordinator "
                f"differ ({reason}). No new frames or models are released, and sites keep "
                "labeling. Every member and the coordinator should install the newer file."
            )
            continue
        cause, remedy = _ADVICE_BY_REASON.get(reason, _DEFAULT_ADVICE)
        yield (
            f"The round is waiting for {name}: {reason} ({cause}). No new frames or models are "
            f"released, and healthy sites keep labeling. The operator of {name} should {remedy}."
        )


def list_clock_warnings(batch: BatchStatus | None) -> Iterator[str]:
    if batch and (seconds := batch.clock_jump_seconds):
        yield (
            f"The sites' time moved {'forward' if seconds > 0 else 'back'} by "
            f"{abs(seconds) / 3600:,.1f} hours between the last two rounds. Rounds and labeling "
            "continue, and the daily budget is still enforced. Unless rounds were paused or the "
            "clocks were corrected, check the time source of every site."
        )
