"""`fedlabel events`."""

import contextlib
import json
import time
from collections.abc import Iterator

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.output import format_table, print_progress, print_result
from fedlabel.client import Client, JsonObject
from fedlabel.errors import UnavailableError

_POLL_SECONDS = 2.0


def _follow_events(client: Client, after: int) -> Iterator[JsonObject]:
    while True:
        try:
            for event in client.iterate_events(after):
                after = event["sequence"]
                yield event
        except UnavailableError as error:
            print_progress(f"Retrying: {error}")
        time.sleep(_POLL_SECONDS)


def _format_row(event: JsonObject) -> list[object]:
    """JSON escapes the control characters of texts that callers have chosen."""
    outcome = f"{event['outcome']} {event['status'] or ''}".strip()
    if event["count"] > 1:
        outcome += f" ({event['count']} times)"
    actor = event["actor"] and json.dumps(event["actor"], ensure_ascii=False)[1:-1]
    details = " ".join(f"{name}={json.dumps(value)}" for name, value in event["details"].items())
    source = event["address"] or event["node"]
    return [f"{event['time'][:19]}Z", actor, source, event["action"], outcome, details]


@click.command()
@click.option(
    "--after",
    type=click.IntRange(0, 2**63 - 1),
    default=0,
    metavar="SEQUENCE",
    help="Omit the events up to this sequence number.",
)
@click.option("--json-lines", is_flag=True, help="Print one JSON object for each event.")
@click.option("--follow", is_flag=True, help="Keep printing new events as JSON lines until Ctrl-C.")
@client_options(is_coordinator=True)
def list_events(client: Client, after: int, json_lines: bool, follow: bool) -> None:
    """Print the security log of a site or of the coordinator, oldest first."""
    if not (json_lines or follow):
        events = list(client.iterate_events(after))
        header = ["time", "actor", "from", "action", "outcome", "details"]
        print_result(events, format_table([header, *map(_format_row, events)]))
        return
    if click.get_current_context().meta.get("as_json"):
        raise click.UsageError("--json prints one document; omit --json-lines and --follow")
    with contextlib.suppress(KeyboardInterrupt) if follow else contextlib.nullcontext():
        for event in _follow_events(client, after) if follow else client.iterate_events(after):
            click.echo(json.dumps(event))
