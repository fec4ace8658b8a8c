"""`fedlabel queue`."""

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.output import format_table, json_option, print_progress, print_result
from fedlabel.client import Client


@click.group()
def queue() -> None:
    """List a site's open frames, or cancel its unanswered picks."""


@queue.command("claims")
@client_options()
@json_option
def list_claims(client: Client, as_json: bool) -> None:
    """List who holds an unanswered frame, and since when."""
    claims = list(client.iterate_items("/v1/claims"))
    rows = [(claim["expert"], claim["frame_id"], claim["claimed_at"]) for claim in claims]
    print_result(claims, format_table([("EXPERT", "FRAME", "SINCE"), *rows]), as_json)


@queue.command("cancel")
@click.option("--confirm", is_flag=True, help="Accept what the cancellation exposes.")
@client_options()
@json_option
def cancel_picks(client: Client, confirm: bool, as_json: bool) -> None:
    """Permanently cancel the unanswered picks, so that the alliance stops waiting for them."""
    preview = client.preview_cancellation()
    print_progress(preview["exposure"])
    if not confirm:
        raise click.ClickException(f"add --confirm to cancel {preview['pick_count']:,} picks")
    result = client.cancel_picks(preview["first_round_index"])
    print_result(result, f"Cancelled {result['pick_count']:,} picks.", as_json)
