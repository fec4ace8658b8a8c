"""Checks a recorded history against the promises in README.md, without reading any store.

Usage: python -m experiments.black_box.check OUTPUT_DIRECTORY

Each check yields (name, is_violated, evidence) for every case that it examines.
"""

import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from experiments.black_box.cluster import NO_RESPONSE
from experiments.black_box.frames import compute_features, get_group_id
from experiments.black_box.history import History, has_overlap, is_within

EPSILON_CAP = 8
CLIENT_RETRY_SECONDS = 30
EXPECTED_REASONS = {
    None,
    "pending",
    "unreachable",
    "unavailable",
    "unapproved_federation",
    "diverged_log",
}
EXPECTED_STATUSES = defaultdict(
    lambda: {200},
    account={200, 201, 204},
    claim={200, 204},
    conflicting_save={409},
    replace={200, 409},
    invalid_import={400},
    interrupted_import={200, 503, NO_RESPONSE},
    revoked_token={401},
    latest_model={200, 404, 503, NO_RESPONSE},
    onnx={200, 404, 503, NO_RESPONSE},
    status={200, 503, NO_RESPONSE},
)


def find_regressions(reads, get_value):
    """Yield, for each read, whether one that ended before its start had a higher value."""
    points = [(read[key], key, read) for read in reads for key in ("last_start", "end")]
    highest = 0
    for _, key, read in sorted(points, key=lambda point: point[:2]):
        if key == "end":
            highest = max(highest, get_value(read))
        else:
            yield get_value(read) < highest, (highest, read)


def check_labels(history):
    versions = [
        (history.round_starts[item["round_index"]], item["model_version"])
        for item in history.commits
        if item["model_version"]
    ]
    first_read_times = {}
    for read in history.select("latest_model", status=200):
        first_read_times.setdefault(read["reply"]["version"], read["end"])
    for frame_id, writes in history.writes.items():
        durable_count = sum(not history.may_be_lost(event) for _, event in writes)
        if not durable_count:
            continue
        item, first_event = history.assignments.get(frame_id, {}), writes[0][1]
        allowed_labels = [label for label, _ in writes[durable_count - 1 :]]
        yield "P1 label lost", not item or item["label"] not in allowed_labels, (frame_id, item)
        label, event = writes[-1]
        if label is None or not item or history.may_be_lost(event):
            continue
        version = item["first_model_version"] or math.inf
        if event["reply"].get("training") != "none":
            save_time = history.get_recovery_time(event) or event["end"]
            due_version = next((due for start, due in versions if start > save_time), math.inf)
            yield "P1 label late", version > due_version, (due_version, event["site"], item)
        is_early = first_read_times.get(version, math.inf) < first_event["start"]
        yield "P1 label listed in an earlier version", is_early, item
    for correction in history.select("correction", status=200):
        if not history.may_be_lost(correction):
            item = history.labels.get(correction["frame_id"], {"history": []})
            former_labels = [answer["label"] for answer in item["history"]]
            yield "P1 history lost", correction["former_label"] not in former_labels, item
    for frame_id, item in history.labels.items():
        yield "P1 label has other features", item["features"] != compute_features(frame_id), item


def check_files(history):
    for event in history.select("slot_import", status=200):
        is_skipped = event["reply"]["skipped_count"] == len(event["frame_ids"])
        yield "import took an unclaimed slot", not is_skipped, event
    for event in history.select("import", "interrupted_import", "invalid_import"):
        stored_count = sum(frame_id in history.assignments for frame_id in event["frame_ids"])
        row_count = 0 if event["operation"] == "invalid_import" else len(event["frame_ids"])
        yield "P1 partial import", stored_count not in (0, row_count), (stored_count, event)
    uploads = {event["first_frame_id"]: event for event in history.select("upload", status=200)}
    for repeat in history.select("repeat_upload", status=200):
        upload = uploads.get(repeat["first_frame_id"])
        if upload and not history.may_be_lost(upload, "worker"):
            is_lost = repeat["reply"]["duplicate_count"] != repeat["row_count"]
            yield "P1 frames lost", upload["end"] < repeat["start"] and is_lost, (repeat, upload)


def check_assignments(history):
    label_times = {}
    for frame_id, writes in history.writes.items():
        event = writes[0][1]
        # No expert has seen the group of an import that was lost with the store.
        if event["operation"] == "save" or not history.may_be_missing(event):
            label_times[get_group_id(frame_id)] = event["end"]
    owners, open_frame_ids = {}, {}
    claims = history.select("claim", status=200)
    for claim in claims:
        frame_id = claim["reply"]["frame_id"]
        group_id, owner = get_group_id(frame_id), (frame_id, claim["site"], claim["expert"])
        yield "P2 group sent twice", owners.setdefault(group_id, owner) != owner, claim
        is_labeled = label_times.get(group_id, math.inf) < claim["last_start"]
        yield "P2 group sent after its label", is_labeled, claim
        has_other_features = claim["reply"]["features"] != compute_features(frame_id)
        yield "P2 claim has other features", has_other_features, claim
        is_missing = frame_id not in history.assignments and not history.may_be_lost(claim)
        is_erased = history.select("erasure", group_id=group_id)
        yield "P2 assignment not listed", is_missing and not is_erased, claim
    for event in sorted(claims + history.select("save"), key=lambda event: event["end"]):
        former = open_frame_ids.pop((event["site"], event["expert"]), None)
        if event["operation"] == "claim":
            open_frame_ids[event["site"], event["expert"]] = event
            if former and not is_across_restore(history, former, event):
                is_replaced = former["reply"]["frame_id"] != event["reply"]["frame_id"]
                yield "P2 open assignment replaced", is_replaced, (former, event)


def is_across_restore(history, earlier, later):
    return any(
        earlier["start"] < restore["restart_time"] and later["end"] > restore["stop_time"]
        for restore in history.select("restore", site=later["site"])
    )


def count_daily_assignments(history):
    """Count listed assignments by day. Claims that a restore lost count on their own date."""
    items = history.index_items("final_assignments", "assignment_id")
    claims = reversed(history.select("claim", status=200))
    dates = {claim["reply"]["assignment_id"]: claim["date"] for claim in claims}
    counts = Counter(item["budget_day"] for item in items.values() if item["budget_day"])
    counts.update(date for assignment_id, date in dates.items() if assignment_id not in items)
    return counts


def check_budget(history):
    budget = history.budget_settings["daily_label_budget"]
    bounds = {item["budget_day"]: item["budget_upper_bound"] for item in history.commits}
    for day, count in count_daily_assignments(history).items():
        yield "P2 budget exceeded", count > budget, (count, budget)
        yield "P2 upper bound too low", count > bounds[day], (count, bounds[day])


def check_batches(history):
    """A version closes the batch, so no earlier pick may be handed out after its publication."""
    publications = [
        (read["reply"]["round_index"], read["end"])
        for read in history.select("round", status=200)
        if read["reply"]["state"] == "committed" and read["reply"]["model_version"]
    ]
    for claim in history.select("claim", status=200):
        if item := history.assignments.get(claim["reply"]["frame_id"]):
            close_times = (end for index, end in publications if index > item["round_index"])
            is_closed = next(close_times, math.inf) < claim["last_start"]
            yield "batch closed with an open pick", is_closed, (item, claim)


def check_privacy(history):
    reads = history.select("privacy", status=200)
    for read in reads:
        purposes = read["reply"]["spend_by_purpose"].values()
        is_overdrawn = any(purpose["rho_spent"] > purpose["rho_cap"] for purpose in purposes)
        yield "P3 cap exceeded", is_overdrawn or read["reply"]["epsilon_spent"] > EPSILON_CAP, read
    for site in {read["site"] for read in reads}:
        site_reads = history.select("privacy", status=200, site=site)
        for result in find_regressions(site_reads, lambda read: read["reply"]["epsilon_spent"]):
            yield "P3 spend fell", *result
    for fault in (event for event in history.select("fault") if "absent_site" in event):
        reads = history.select("start_round", "round", status=200)
        rounds = [read["reply"] for read in reads if is_within(read, fault["start"], fault["end"])]
        commits = [item["round_index"] for item in rounds if item["state"] == "committed"]
        has_committed = any(history.round_starts[index] > fault["start"] for index in commits)
        yield "P3 commit without a site", has_committed, fault
        is_named = any(item["waiting_for"] == [fault["absent_site"]] for item in rounds)
        yield "P3 absent site not named", not is_named, fault


def check_models(history):
    reads = history.select("latest_model", status=200)
    definite_reads = reads + history.select("latest_model", status=404)
    for result in find_regressions(definite_reads, lambda read: read["reply"].get("version", 0)):
        yield "P4 version fell", *result
    round_indexes = [item["round_index"] for item in history.commits]
    lineages = {
        item["model_version"]: round_indexes[: index + 1]
        for index, item in enumerate(history.commits)
    }
    sites, models, digests = sorted({read["site"] for read in reads}), {}, {}
    for model in (read["reply"] for read in reads):
        is_expected = (model["rounds"], model["sites"]) == (lineages.get(model["version"]), sites)
        yield "P4 wrong lineage", not is_expected, model
        yield (
            "P4 version has two documents",
            models.setdefault(model["version"], model) != model,
            model,
        )
    for read in history.select("onnx", status=200):
        digest = digests.setdefault(read["version"], read["reply"])
        yield "P4 version has two ONNX files", digest != read["reply"], read


def check_partition(history):
    for fault in history.select("fault", is_partition=True):
        interval = fault["start"], fault["end"]
        for read in history.select("latest_model"):
            if is_within(read, *interval):
                yield "P4 unconfirmed latest version", read["status"] == 200, read
        for queue in history.select("queue", status=200):
            if is_within(queue, *interval) and queue["reply"]["queued_count"]:
                for operation in "claim", "save":
                    events = history.select(operation, status=200, site=queue["site"])
                    has_continued = any(is_within(event, *interval) for event in events)
                    yield "P5 labeling stopped", not has_continued, queue


def check_procedures(history):
    for absence in history.select("absence"):
        interval = absence["absent_from"], absence.get("absent_until", math.inf)
        for event in history.select("claim", "save", "import", "correction", site=absence["site"]):
            if is_within(event, *interval):
                yield "absent site did not refuse", event["status"] != 409, event
    for event in history.select("restore", "absence"):
        if not event.get("is_permanent"):
            saves = history.select("save", status=200, site=event["site"])
            yield "labeling did not resume", saves[-1]["start"] < event["end"], event
    for erasure in history.select("erasure"):
        group_ids = {item["group_id"] for item in history.assignments.values()}
        yield "erased group remains", erasure["files"] or erasure["group_id"] in group_ids, erasure
    for backup in history.select("older_backup"):
        count_before, count_after = backup["frame_counts"]
        yield "pool lost with the store", count_after < count_before, backup
    for read in history.select("alliance_status", status=200):
        for site in read["reply"]["sites"]:
            is_restored = site["waiting_reason"] == "restored" and any(
                has_overlap(read, restore["restart_time"], restore["end"] + CLIENT_RETRY_SECONDS)
                for restore in history.select("restore", site=site["name"])
            )
            is_expected = is_restored or site["waiting_reason"] in EXPECTED_REASONS
            yield "site named without a fault", not is_expected, site
    for command in history.select("command"):
        yield "command failed", command["exit_status"] != 0, command
    for wait in history.select("wait"):
        yield "no progress", not wait["is_satisfied"], wait
    for fault in history.select("fault", is_redundant=True):
        seconds = measure_outage_seconds(history, fault)
        yield "failover above 30 s", seconds > CLIENT_RETRY_SECONDS, (seconds, fault)


def check_statuses(history):
    claims = {}
    for claim in history.select("claim", status=200):
        claims.setdefault(claim["reply"]["frame_id"], claim)
    for event in (event for event in history.events if "status" in event):
        status, claim = event["status"], claims.get(event.get("frame_id"))
        is_expected = status in EXPECTED_STATUSES[event["operation"]]
        is_expected |= event["operation"] == "claim" and event["is_early"]
        if not is_expected and status in (401, 403, 404, 409):
            is_cancelled = claim and is_across_restore(history, claim, event)
            if event["operation"] == "correction":
                writes = history.writes.get(event["frame_id"], ())
                is_cancelled = any(history.may_be_missing(save) for _, save in writes)
            is_expected = is_cancelled or history.may_be_refused(event)
        yield "unexpected status", not is_expected, event
        if status >= 400:
            is_problem = event["media_type"].startswith("application/problem+json")
            yield "error without a problem document", not is_problem, event


CHECKS = [
    check_labels,
    check_files,
    check_assignments,
    check_budget,
    check_batches,
    check_privacy,
    check_models,
    check_partition,
    check_procedures,
    check_statuses,
]


def run_checks(history, checks=CHECKS):
    """Return the number of cases, and the evidence of each violation, by the check's name."""
    case_counts, violations = Counter(), defaultdict(list)
    for check in checks:
        for name, is_violated, evidence in check(history):
            case_counts[name] += 1
            if is_violated:
                violations[name].append(evidence)
    return case_counts, violations


def measure_outage_seconds(history, fault):
    events = history.select("claim", "save")
    events = [event for event in events if has_overlap(event, fault["start"], fault["end"])]
    return max(event["end"] - event["start"] for event in events)


def print_summary(history):
    faults = history.select("fault")
    figures = {
        "seconds": round(history.events[-1]["end"] - history.events[0]["start"]),
        "requests": sum("status" in event for event in history.events),
        "retried requests": sum(event.get("attempt_count", 0) > 1 for event in history.events),
        "skipped steps": [step["name"] for step in history.select("step", is_skipped=True)],
        "faults": len(faults),
        "node failures": sum(len(fault["nodes"]) for fault in faults),
        "committed rounds": len(history.commits),
        "versions": sum(bool(item["model_version"]) for item in history.commits),
        "scheduled versions": sum(
            bool(item["model_version"]) for item in history.commits if item["is_scheduled"]
        ),
        "assignments by day": dict(count_daily_assignments(history)),
        "budget": history.budget_settings["daily_label_budget"],
    }
    for operation in "save", "import", "correction", "upload":
        figures[f"{operation}s"] = len(history.select(operation, status=200))
    print(json.dumps(figures))
    for fault in history.select("fault", is_redundant=True):
        names = sorted({name.split("-", 1)[1] for name in fault["nodes"]})
        seconds = measure_outage_seconds(history, fault)
        print(fault["kind"], *names, f"- longest claim or save: {seconds:.1f} s")


def read_history(output_directory):
    return History(json.loads((Path(output_directory) / "history.json").read_text()))


def main():
    history = read_history(sys.argv[1])
    print_summary(history)
    case_counts, violations = run_checks(history)
    for name, case_count in sorted(case_counts.items()):
        print(f"{name}: {len(violations[name])} of {case_count}")
        for evidence in violations[name][:3]:
            print("   ", str(evidence)[:700])
    sys.exit(any(violations.values()))


if __name__ == "__main__":
    main()
