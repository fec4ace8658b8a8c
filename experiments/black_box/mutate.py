"""Shows that every check can fail: each mutation of a recorded history must add a violation.

Usage: python -m experiments.black_box.mutate OUTPUT_DIRECTORY
"""

import gc
import multiprocessing
import sys

from experiments.black_box.check import CHECKS, read_history, run_checks
from experiments.black_box.history import History, is_within

SITE = "site_0"
"""It is never restored or absent, so no exemption applies to its events."""


def find_event(history, operation, index=-1):
    return history.select(operation, site=SITE, status=200)[index]


def find_labeled_claim(history):
    """Return the first claim whose frame got exactly one answer."""
    claims = history.select("claim", site=SITE, status=200)
    return next(
        claim for claim in claims if len(history.writes.get(claim["reply"]["frame_id"], ())) == 1
    )


def find_assignment(history):
    return history.assignments[find_labeled_claim(history)["reply"]["frame_id"]]


def find_imported_assignment(history):
    return history.assignments[find_event(history, "import")["frame_ids"][0]]


def remove_item(history, removed):
    for page in history.select("final_assignments", "final_labels"):
        items = page["reply"]["items"]
        items[:] = [item for item in items if item["frame_id"] != removed["frame_id"]]


def copy_event(history, event, time, **fields):
    times = {"start": time + 0.001, "last_start": time + 0.001, "end": time + 0.002}
    history.events.append(event | times | fields)


def edit_reply(operation, **fields):
    return lambda history: find_event(history, operation)["reply"].update(fields)


def edit_event(operation, **fields):
    return lambda history: history.select(operation)[-1].update(fields)


def repeat_claim(history, **fields):
    copy_event(history, find_labeled_claim(history), history.events[-1]["end"], **fields)


def replace_open_assignment(history):
    claim = find_labeled_claim(history)
    copy_event(history, claim, claim["end"], reply=find_event(history, "claim")["reply"])


def commit_without_site(history):
    fault = next(event for event in history.select("fault") if "absent_site" in event)
    copy_event(history, history.select("round")[-1], fault["start"], reply=history.commits[-1])


def hide_absent_site(history):
    for read in history.select("start_round", "round", status=200):
        read["reply"]["waiting_for"] = []


def repeat_model_read(history, operation, edit):
    read = find_event(history, operation)
    copy_event(history, read, read["end"], reply=edit(read["reply"]))


def serve_model_in_partition(history):
    (fault,) = history.select("fault", is_partition=True)
    copy_event(history, find_event(history, "latest_model"), fault["start"])


def refuse_saves_in_partition(history):
    (fault,) = history.select("fault", is_partition=True)
    for save in history.select("save"):
        if is_within(save, fault["start"], fault["end"]):
            save["status"] = 503


def claim_at_absent_site(history):
    absence = history.select("absence")[0]
    copy_event(history, find_event(history, "claim"), absence["absent_from"], site=absence["site"])


def delay_failover(history):
    start = history.select("fault", is_redundant=True)[0]["start"]
    copy_event(history, history.select("claim", status=204)[0], start, end=start + 31)


MUTATIONS = {
    "P1 label lost": lambda history: find_assignment(history).update(label=None),
    "P1 label late": lambda history: find_assignment(history).update(
        first_model_version=find_assignment(history)["first_model_version"] + 2
    ),
    "P1 label listed in an earlier version": lambda history: find_imported_assignment(
        history
    ).update(first_model_version=1),
    "P1 history lost": edit_event("correction", site=SITE, status=200, former_label="unknown"),
    "P1 label has other features": lambda history: next(iter(history.labels.values()))[
        "features"
    ].reverse(),
    "P1 partial import": lambda history: remove_item(history, find_imported_assignment(history)),
    "P1 frames lost": edit_reply("repeat_upload", duplicate_count=0),
    "P2 group sent twice": lambda history: repeat_claim(history, expert=-1),
    "P2 group sent after its label": repeat_claim,
    "P2 claim has other features": edit_reply("claim", features=[]),
    "P2 assignment not listed": lambda history: remove_item(history, find_assignment(history)),
    "P2 open assignment replaced": replace_open_assignment,
    "P2 budget exceeded": lambda history: history.budget_settings.update(daily_label_budget=100),
    "P2 upper bound too low": lambda history: history.commits[-1].update(budget_upper_bound=100),
    "batch closed with an open pick": repeat_claim,
    "P3 cap exceeded": edit_reply("privacy", epsilon_spent=8.001),
    "P3 spend fell": edit_reply("privacy", epsilon_spent=1),
    "P3 commit without a site": commit_without_site,
    "P3 absent site not named": hide_absent_site,
    "P4 version fell": edit_reply("latest_model", version=1),
    "P4 wrong lineage": lambda history: find_event(history, "latest_model")["reply"][
        "rounds"
    ].pop(),
    "P4 version has two documents": lambda history: repeat_model_read(
        history, "latest_model", lambda reply: reply | {"members": []}
    ),
    "P4 version has two ONNX files": lambda history: repeat_model_read(history, "onnx", str.upper),
    "P4 unconfirmed latest version": serve_model_in_partition,
    "P5 labeling stopped": refuse_saves_in_partition,
    "absent site did not refuse": claim_at_absent_site,
    "labeling did not resume": edit_event("restore", end=sys.float_info.max),
    "erased group remains": edit_event("erasure", files=["segment"]),
    "pool lost with the store": edit_event("older_backup", frame_counts=[1000, 0]),
    "site named without a fault": edit_event(
        "alliance_status", reply={"sites": [{"name": SITE, "waiting_reason": "failed"}]}
    ),
    "command failed": edit_event("command", exit_status=1),
    "no progress": edit_event("wait", is_satisfied=False),
    "failover above 30 s": delay_failover,
    "import took an unclaimed slot": edit_event("slot_import", reply={"skipped_count": 0}),
    "unexpected status": edit_event("invalid_import", status=200),
    "error without a problem document": edit_event("invalid_import", media_type="text/plain"),
}


def run_mutation(history, name, check, baseline_count):
    """Exit with status 0 if the mutation adds a violation. Runs in a fork, which owns `history`."""
    MUTATIONS[name](history)
    _, violations = run_checks(History(history.events), [check])
    sys.exit(len(violations[name]) <= baseline_count)


def main():
    gc.disable()  # A collection in a fork would copy the whole history.
    history, undetected_names = read_history(sys.argv[1]), set(MUTATIONS)
    for check in CHECKS:
        case_counts, baseline = run_checks(history, [check])
        for name in case_counts:
            arguments = history, name, check, len(baseline[name])
            process = multiprocessing.get_context("fork").Process(
                None, run_mutation, args=arguments
            )
            process.start()
            process.join()
            if process.exitcode:
                undetected_names.add(name)
            else:
                undetected_names.remove(name)
    print(f"{len(MUTATIONS)} mutations. Checks with no case or no detection: {undetected_names}")
    sys.exit(bool(undetected_names))


if __name__ == "__main__":
    main()
