"""`fedlabel status`: the content of a dashboard, for a terminal."""

from datetime import timedelta

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.estimates import format_interval
from fedlabel.cli.output import format_table, print_progress, print_result
from fedlabel.cli.rounds import describe_schedule, format_rounds
from fedlabel.client import Client, JsonObject
from fedlabel.services.web.stalls import format_site_names

_MAX_UNFILTERED_SITE_COUNT = 20


def _format_state(is_up: bool) -> str:
    return "up" if is_up else "DOWN"


def _format_model_version(version: int | None) -> object:
    return "1 (untrained, unless labels were imported first)" if version == 1 else version


def _format_versions(versions: JsonObject | None) -> str | None:
    return (
        "{software}, protocol {protocol}, learner {learner}".format(**versions)
        if versions
        else None
    )


def _list_budget_rows(batch: JsonObject | None) -> list[tuple[str, object]]:
    if batch is None:
        return []
    counts = batch["assigned_estimate"], batch["assigned_range"][1]
    return [
        ("Budget day", batch["budget_day"] + (", spent" if batch["is_budget_spent"] else "")),
        ("Assigned", "about {:,} at all sites, and at most {:,}".format(*counts)),
    ]


def _describe_quality(quality: JsonObject) -> str | None:
    for score in reversed(quality["versions"]):
        if (precision := score["test_average_precision"]) is not None:
            return f"AP {precision:.2f} for version {score['version']} on the test file"
    for estimate in quality["estimates"]:
        if shared := estimate["shared"]:
            rate = format_interval(shared["false_alarms_per_1000"])
            return f"{rate} false alarms in 1,000 packs for version {estimate['version']}"
    return None


def _describe_backup(backup: JsonObject | None) -> str:
    if not backup:
        return "none"
    age, kind = timedelta(seconds=round(backup["age_seconds"])), "continuous, "
    return f"{age} old, {kind * backup['is_continuous']}in {backup['location']}"


def _format_site(status: JsonObject) -> list[str]:
    pool, protocol, privacy = status["pool"], status["protocol"], status["privacy"]
    counts, uploads, quality = status["labeling"], status["uploads"], status["quality"]
    coverage = f"{protocol['coverage']:.0%} of the shards in the last scan"
    epsilon = "{epsilon_spent:.2f} of {epsilon_cap:g} at delta {delta:g}".format(**privacy)
    summary = [
        ("Site", status["site"]),
        ("Slots left", "{slot_count:,}, of which {today_slot_count:,} today".format(**protocol)),
        ("Queue", f"{counts['queued_count']:,} queued, {counts['claimed_count']:,} with experts"),
        ("Labels", f"{counts['labeled_count']:,}, {counts['unpublished_count']:,} not in a model"),
        ("To review", f'{counts["review_count"]:,} answers of "other defect"'),
        ("Uploads", "{file_count:,} files, {rejected_count:,} rejected rows".format(**uploads)),
        ("Last upload", uploads["last_upload_at"]),
        ("Next admission", status["schedule"]["next_admission_at"] or "the next manual round"),
        ("Pool", f"{pool['frame_count']:,} frames, {pool['byte_count'] / 1e6:,.1f} MB a replica"),
        ("Shards", "{shard_count}, {under_replicated_shard_count} under-replicated".format(**pool)),
        ("Backup", _describe_backup(status.get("backup"))),
        ("Coverage", coverage if protocol.get("has_coverage", True) else None),
        ("Round", protocol["round_index"]),
        ("Next round", describe_schedule(status["schedule"])),
        ("Model version", _format_model_version(protocol["model_version"])),
        ("Approved version", quality["approved_version"]),
        ("Quality", _describe_quality(quality)),
        *_list_budget_rows(protocol["batch"]),
        ("Software", _format_versions(protocol["versions"])),
        ("Epsilon", "unknown until the site rejoins" if privacy.get("is_provisional") else epsilon),
        ("Exhausted units", f"{privacy['exhausted_unit_count']:,}"),
    ]
    spends = [
        (spend["title"], f"{spend['rho_spent']:.4f}", f"{spend['rho_cap']:.4f}")
        for spend in privacy["spend_by_purpose"].values()
    ]
    links = [(url, _format_state(is_up)) for url, is_up in status["coordinator_links"].items()]
    return [
        format_table(summary),
        format_table([("PURPOSE", "RHO SPENT", "RHO CAP"), *spends]),
        format_table([("COORDINATOR", "LINK"), *links]),
    ]


def _format_round_ranges(ranges: list[list[int]]) -> str:
    return ", ".join(
        f"{start}-{end - 1}" if end - start > 1 else str(start) for start, end in ranges
    )


def _format_members(status: JsonObject, filter_text: str | None) -> str:
    """Without `filter_text`, a large alliance's table has only the sites that need attention."""
    states, words = list(status["site_counts"]), (filter_text or "").lower().split()
    is_short = filter_text is None and len(status["sites"]) > _MAX_UNFILTERED_SITE_COUNT
    rows = [
        (
            site["name"],
            _format_state(site["is_connected"]),
            site["state"],
            site["waiting_reason"] or site["absence_reason"],
            "required" if site["max_wait_hours"] is None else "optional",
            _format_versions(site["versions"]),
        )
        for site in sorted(status["sites"], key=lambda site: states.index(site["state"]))
        if not (is_short and site["state"] == "ok")
    ]
    rows = [row for row in rows if all(word in format_table([row]).lower() for word in words)]
    counts = ", ".join(f"{count} {state}" for state, count in status["site_counts"].items())
    lines = [f"Sites: {counts}." + is_short * " `--filter ok` lists those that are ok."]
    heading = "SITE", "LINK", "STATE", "REASON", "ROLE", "SOFTWARE"
    return "\n".join(lines + [format_table([heading, *rows])] * bool(rows))


def _format_alliance(status: JsonObject, filter_text: str | None) -> list[str]:
    budget = status["budget"]
    summary = [
        ("Next round", describe_schedule(status["schedule"])),
        *_list_budget_rows(status["batch"]),
        ("Daily budget", f"{budget['daily_label_budget']:,}"),
        ("Software", _format_versions(status["versions"])),
        *(("Last round", item["note"]) for item in status["rounds"][:1] if item["note"]),
    ]
    models = [
        (
            _format_model_version(model["version"]),
            _format_round_ranges(model["round_ranges"]),
            format_site_names(model["sites"]),
        )
        for model in status["models"]
    ]
    return [
        format_table(summary),
        format_rounds(status["rounds"]),
        _format_members(status, filter_text),
        format_table([("VERSION", "ROUNDS", "SITES"), *models]),
    ]


@click.command("status")
@client_options(is_coordinator=True)
@click.option("--filter", "filter_text", help="List the alliance's sites that match these words.")
def show_status(client: Client, filter_text: str | None) -> None:
    """Show the state of a site or of the alliance.

    For a local cluster, the default is the alliance, and --site selects a site.
    """
    report = client.check_nodes()
    if not any(node["is_healthy"] for node in report["nodes"]):
        print_progress("\n".join(f"Warning: {warning}" for warning in report["warnings"]))
    status = client.get_status()
    sections = ["\n".join(filter(None, status["outlook"].values()))]
    sections += _format_site(status) if "site" in status else _format_alliance(status, filter_text)
    nodes = [
        (
            node["name"],
            node["role"],
            "FULL" if node["is_full"] else _format_state(node["is_healthy"]),
        )
        for node in status["nodes"]
    ]
    sections.append(format_table([("NODE", "ROLE", "STATE"), *nodes]))
    sections += [f"Warning: {warning}" for warning in status["warnings"]]
    print_result(status, "\n\n".join(sections))
