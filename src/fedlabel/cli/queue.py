"""`fedlabel queue`."""

from typing import BinaryIO

import click
import msgspec

from fedlabel.cli.connection import client_options
from fedlabel.cli.output import format_table, print_progress, print_result
from fedlabel.client import Client, JsonObject

queue = click.Group("queue")


class _PackList(msgspec.Struct):
    items: list[JsonObject]


@queue.command("add")
@click.option("--group-id", "group_ids", multiple=True, help="A pack. It may be repeated.")
@click.option("--frame-id", "frame_ids", multiple=True, help="The frame that experts see.")
@click.option(
    "--packs",
    type=click.File("rb"),
    help="The --json output of `defects similar` or `defects list`, or - for standard input.",
)
@client_options()
def request_labels(
    client: Client, group_ids: tuple[str, ...], frame_ids: tuple[str, ...], packs: BinaryIO | None
) -> None:
    """Put chosen packs before the experts with the next draws, within the daily quota.

    The exit status is 1 if any pack is refused. The others are still added.
    """
    choices = [{"group_id": x} for x in group_ids] + [{"frame_id": x} for x in frame_ids]
    try:
        choices += msgspec.json.decode(packs.read(), type=_PackList).items if packs else []
    except msgspec.DecodeError as error:
        raise click.UsageError(f"--packs is no JSON list of packs: {error}") from error
    if not choices:
        raise click.UsageError("give at least one pack, by --group-id, --frame-id or --packs")
    result = client.request_labels(choices)
    rows = [
        (item["group_id"], item["frame_id"], item["reason"] or "waits for a draw")
        for item in result["items"]
    ]
    print_result(result, format_table([("GROUP", "FRAME", "RESULT"), *rows]))
    print_progress(f"The quota has room for {result['remaining_quota']} more.")
    if refused_count := sum(item["refusal"] is not None for item in result["items"]):
        raise click.ClickException(f"{refused_count:,} of {len(rows):,} packs were refused")


@queue.command("requests")
@client_options()
def list_requests(client: Client) -> None:
    """List the packs of `queue add` that no draw has queued yet."""
    items = client.list_requests()
    rows = [(item["assignment_id"], item["requested_by"], item["requested_at"]) for item in items]
    print_result(items, format_table([("ASSIGNMENT", "OPERATOR", "SINCE"), *rows]))


@queue.command("claims")
@client_options()
def list_claims(client: Client) -> None:
    """List who holds an unanswered frame, and since when."""
    claims = list(client.iterate_items("/v1/claims"))
    rows = [(claim["expert"], claim["frame_id"], claim["claimed_at"]) for claim in claims]
    print_result(claims, format_table([("EXPERT", "FRAME", "SINCE"), *rows]))


@queue.command("cancel")
@click.option("--confirm", is_flag=True, help="Accept what the cancellation exposes.")
@client_options()
def cancel_picks(client: Client, confirm: bool) -> None:
    """Permanently cancel the unanswered picks. Each unclaimed one becomes a blank."""
    preview = client.preview_cancellation()
    print_progress(preview["exposure"])
    if not confirm:
        raise click.ClickException(f"add --confirm to cancel {preview['pick_count']:,} picks")
    result = client.cancel_picks(preview["first_round_index"])
    print_result(result, "All unanswered picks are cancelled.")
