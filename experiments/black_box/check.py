"""Checks the requests of `record` against the promises, without reading any store.

Usage: python -m experiments.black_box.check DIRECTORY
"""

import json
import sys
from collections import Counter
from pathlib import Path

from experiments.black_box.record import BUDGET


def select_replies(events, path_prefix):
    return [
        event
        for event in events
        if event.get("path", "").startswith(path_prefix) and 200 <= event["status"] < 204
    ]


def select_during(events, fault, margin_seconds=1):
    start, end = fault["start"] + margin_seconds, fault["end"]
    return [event for event in events if start < event["start"] and event["end"] < end]


def count_regressions(reads, field):
    points = [(read[key], key, read["reply"][field]) for read in reads for key in ("start", "end")]
    highest = count = 0
    for _, key, value in sorted(points):
        count += key == "start" and value < highest
        highest = max(highest, value) if key == "end" else highest
    return count


def index_assignments(events):
    pages = select_replies(events, "/v1/assignments")
    return {
        (page["site"], item["assignment_id"]): item
        for page in pages
        for item in page["reply"]["items"]
    }


def check_labels(events):
    stored, rounds = index_assignments(events), select_replies(events, "/v1/rounds")
    versions = {item["reply"]["round_index"]: item["reply"]["model_version"] for item in rounds}
    for save in select_replies(events, "/v1/labels/"):
        item = stored.get((save["site"], save["reply"]["assignment_id"]), {})
        yield "P1 label lost", item.get("label") != save["request"]["label"]
        later = next(read for read in rounds if read["start"] > save["end"])
        due_version = versions.get(later["reply"]["round_index"] + 1, max(versions.values()))
        yield "P1 label late", not 0 < (item.get("first_model_version") or 0) <= due_version
    (final_time,) = (event["final_time"] for event in events if "final_time" in event)
    for upload in select_replies(events, "/v1/frames"):
        if upload["start"] > final_time:
            reply = upload["reply"]
            yield "P1 frames lost", reply["accepted_count"] > 0 or not reply["duplicate_count"]


def check_claims(events):
    saves = reversed(select_replies(events, "/v1/labels/"))
    save_times, owners = {save["reply"]["frame_id"]: save["end"] for save in saves}, {}
    for claim in select_replies(events, "/v1/claims"):
        frame_id = claim["reply"]["frame_id"]
        owner = frame_id, claim["site"], claim["expert"]
        yield "P2 group sent twice", owners.setdefault(frame_id.split("-")[1], owner) != owner
        yield "P2 sent after its label", save_times.get(frame_id, claim["end"]) < claim["start"]
    for count in Counter(i["budget_day"] for i in index_assignments(events).values()).values():
        yield f"P2 day with {count} assignments above the budget", count > BUDGET


def check_reports(events):
    reports = select_replies(events, "/v1/privacy")
    sites = {report["site"] for report in reports}
    for report in reports:
        yield "P3 above the cap", report["reply"]["epsilon_spent"] > 8
    for site in sites:
        local = [report for report in reports if report["site"] == site]
        yield "P3 spend fell", count_regressions(local, "epsilon_spent") > 0
    reads = select_replies(events, "/v1/models/latest")
    yield "P4 version fell", count_regressions(reads, "version") > 0
    summaries = (item["reply"] for item in select_replies(events, "/v1/rounds"))
    versions = {item["round_index"]: item["model_version"] for item in summaries}
    for model in (read["reply"] for read in reads):
        expected = [index for index, version in versions.items() if version <= model["version"]]
        yield "P4 wrong lineage", (model["rounds"], set(model["sites"])) != (expected, sites)


def check_outages(events):
    for fault in (event for event in events if len(event.get("nodes", ())) > 1):
        reads = select_during(select_replies(events, "/v1/models/latest"), fault)
        yield "P3 published without a site", len({read["reply"]["version"] for read in reads}) > 1
        if fault["fault"] == "pause":
            yield "P4 unconfirmed latest version", bool(reads)
            for path in "/v1/claims", "/v1/labels/":
                yield (
                    "P5 labeling stopped",
                    not select_during(select_replies(events, path), fault, 6),
                )


def check_statuses(events):
    for event in (event for event in events if "path" in event):
        allowed = (0, 404, 503) if event["path"].endswith("latest") else ()
        yield "unexpected status", event["status"] not in (200, 201, 202, 204, *allowed)


def print_outage_seconds(events):
    labeling = [event for event in events if event.get("expert") is not None]
    for fault in (event for event in events if len(event.get("nodes", ())) == 1):
        seconds = max(
            event["end"] - event["start"]
            for event in labeling
            if event["start"] < fault["end"] and event["end"] > fault["start"]
        )
        print(fault["fault"], *fault["nodes"][0], f"longest claim or save: {seconds:.2f} s")


if __name__ == "__main__":
    history = json.loads((Path(sys.argv[1]) / "requests.json").read_text())
    checks = check_labels, check_claims, check_reports, check_outages, check_statuses
    results = Counter(result for check in checks for result in check(history))
    print_outage_seconds(history)
    for name in sorted({name for name, _ in results}):
        print(f"{name}: {results[name, True]} of {results[name, True] + results[name, False]}")
    sys.exit(any(is_violated for _, is_violated in results))
