"""`fedlabel rounds`: start, list, abort, pause and resume rounds at the coordinator."""

import itertools

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.output import format_table, print_progress, print_result
from fedlabel.client import Client, JsonObject
from fedlabel.services.web.stalls import format_site_names

_coordinator_options = client_options(is_coordinator=True)


def format_rounds(summaries: list[JsonObject]) -> str:
    fields = ("round_index", "state", "finished_at", "model_version")
    rows = [
        (*(summary[field] for field in fields), format_site_names(summary["waiting_for"]) or None)
        for summary in summaries
    ]
    return format_table([("ROUND", "STATE", "ENDED", "VERSION", "WAITING FOR"), *rows])


def describe_schedule(schedule: JsonObject) -> str:
    return "paused" if schedule["is_paused"] else schedule["next_round_at"] or "manual"


rounds = click.Group("rounds")


@rounds.command("start")
@click.option("--wait/--no-wait", default=True, help="Wait until the round has ended.")
@click.option(
    "--timeout",
    "timeout_seconds",
    type=click.IntRange(min=1),
    default=600,
    help="Seconds after which to stop waiting. The round continues.",
)
@_coordinator_options
def start_round(client: Client, wait: bool, timeout_seconds: int) -> None:
    """Start a round now, or as soon as the scheduled round in progress has ended."""
    summary = client.start_round()
    if wait:
        absent_sites = format_site_names(summary["waiting_for"])
        activity = f"waiting for {absent_sites}" if absent_sites else "running"
        print_progress(f"Round {summary['round_index']} is {activity}.")
        summary = client.wait_for_round(summary["round_index"], timeout_seconds)
        if summary["is_scheduled"]:
            summary = client.run_round(timeout_seconds=timeout_seconds)
    lines = format_rounds([summary]), summary["note"]
    print_result(summary, "\n".join(filter(None, lines)))


@rounds.command("list")
@click.option("--limit", type=click.IntRange(min=1), default=20, help="The number of rounds.")
@_coordinator_options
def list_rounds(client: Client, limit: int) -> None:
    """List the most recent rounds."""
    summaries = list(itertools.islice(client.iterate_items("/v1/rounds"), limit))
    print_result(summaries, format_rounds(summaries))


@rounds.command("abort")
@click.argument("round_index", type=click.IntRange(min=0), required=False)
@_coordinator_options
def abort_round(client: Client, round_index: int | None) -> None:
    """Abandon the selection of a round (default: the running one).

    Training or an encoder fit that has started finishes first, so that no unit is charged twice.
    """
    if round_index is None:
        latest = next(client.iterate_items("/v1/rounds"), None)
        if latest is None or latest["state"] != "running":
            raise click.ClickException("no round is running")
        round_index = int(latest["round_index"])
    summary = client.abort_round(round_index)
    print_result(summary, f"Requested the abort of round {round_index}.")


@rounds.command("pause")
@_coordinator_options
def pause_rounds(client: Client) -> None:
    """Stop starting scheduled rounds. A running round and labeling continue."""
    print_result(client.set_rounds_paused(True), "Scheduled rounds are paused.")


@rounds.command("resume")
@_coordinator_options
def resume_rounds(client: Client) -> None:
    """Start scheduled rounds again."""
    schedule = client.set_rounds_paused(False)
    print_result(schedule, f"Resumed. Next round: {describe_schedule(schedule)}.")
