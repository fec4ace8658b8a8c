"""Removes the sites' verification of the coordinator, to measure what it adds to a round.

    PYTHONPATH=$PWD/experiments/scan/without_verification fedlabel benchmark round --frames 36000000

No reply is signed or forwarded, and no site verifies a sum, a model or a plan. Openings
keep the replies, which hold only times. See journal/round-time.md.
"""

import sys


def remove_verification() -> None:
    from fedlabel.services.coordinator import exchange
    from fedlabel.services.coordinator.driver import RoundDriver
    from fedlabel.services.site.rounds import entry_records, participant

    plan_next_entry = RoundDriver._plan_next_entry

    async def plan_without_replies(*arguments):
        proposal = await plan_next_entry(*arguments)
        return proposal if not proposal or proposal.entry.opening else proposal.remove_proof()

    for owner, name, replacement in (
        (RoundDriver, "_plan_next_entry", plan_without_replies),
        (exchange, "is_signed_by", lambda *_: True),
        (entry_records, "verify_plan", lambda *_: None),
        (entry_records, "verify_replies", lambda *_: None),
        (participant, "compute_sync_context", lambda *_: b""),
        (participant, "sign_reply", lambda reply, *_: reply),
    ):
        if not hasattr(owner, name):
            raise SystemExit(f"{owner.__name__} has no attribute {name}")
        setattr(owner, name, replacement)


if sys.orig_argv[-1].endswith(".fork_server"):
    remove_verification()
