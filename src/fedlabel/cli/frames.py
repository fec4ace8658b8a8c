"""`fedlabel frames erase`."""

import time

import click

from fedlabel.cli.connection import client_options
from fedlabel.cli.options import FiniteFloatRange
from fedlabel.cli.output import print_progress, print_result
from fedlabel.client import Client, JsonObject
from fedlabel.errors import UnavailableError

_POLL_SECONDS = 0.5
_STAGE_DESCRIPTIONS = {
    "workers": "Rewriting the segments on every worker",
    "servers": "Waiting for every site server",
    "store": "Purging the log and the history of every store member",
}

frames = click.Group("frames")


def _wait_for_erasure(client: Client, erasure: JsonObject, timeout_seconds: float) -> JsonObject:
    deadline, previous_text = time.monotonic() + timeout_seconds, ""
    while erasure["stage"] != "done":
        parts = _STAGE_DESCRIPTIONS[erasure["stage"]], erasure["last_error"]
        if (text := ": ".join(filter(None, parts))) != previous_text:
            print_progress(previous_text := text)
        if time.monotonic() >= deadline:
            raise UnavailableError(
                f"the erasure is recorded, but incomplete after {timeout_seconds:g} s. The site "
                "finishes it once all of its nodes run; repeat this command to wait for the end"
            )
        time.sleep(_POLL_SECONDS)
        erasure = client.get_erasure(erasure["erasure_id"])
    return erasure


@frames.command("erase")
@click.option("--group-id", default="", help="The group to erase.")
@click.option("--frame-id", default="", help="A frame without a group to erase.")
@click.option(
    "--timeout-seconds", type=FiniteFloatRange(0), default=600.0, help="How long to wait."
)
@client_options()
def erase_frames(client: Client, group_id: str, frame_id: str, timeout_seconds: float) -> None:
    """Erase a group's frames and label from every disk of its site. This cannot be undone."""
    if bool(group_id) == bool(frame_id):
        raise click.UsageError("give either --group-id or --frame-id")
    erasure = client.start_erasure(group_id=group_id, frame_id=frame_id)
    erasure = _wait_for_erasure(client, erasure, timeout_seconds)
    version = erasure["first_model_version"]
    lines = [
        f"Erased {erasure['frame_count']:,} frames. The site keeps only their hashes.",
        "Published models keep their differentially private share of pool statistics"
        + (f", and from version {version} on that of their label." if version else "."),
        "Delete their source files, images and exports yourself. A restore does not bring them "
        "back, but earlier backups still hold them: run `fedlabel backup` into each backup "
        "directory again, or delete it.",
    ]
    print_result(erasure, "\n".join(lines))
