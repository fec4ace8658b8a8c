"""`fedlabel queue`."""

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.output import format_table, print_progress, print_result
from fedlabel.client import Client

queue = click.Group("queue")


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
