"""The entry point. A command's module is imported only when that command runs."""

import importlib
import os
import signal
import sys

import click

from fedlabel.cli.local_paths import require_local_paths
from fedlabel.cli.output import add_json_option
from fedlabel.errors import FedlabelError

# Command name -> ("module under fedlabel.cli:attribute", summary).
COMMANDS = {
    "alerts": ("alerts:export_alerts", "Write alert rules for Prometheus."),
    "alliance": ("alliance:alliance", "Rebuild a lost alliance store from the sites."),
    "audit": ("audit:audit", "Recompute a site's privacy spend, or run a privacy audit."),
    "backup": ("backup:backup", "Back up a running site to a directory or to S3."),
    "benchmark": ("benchmark:benchmark", "Time rounds on a local cluster."),
    "certificates": ("organization:certificates", "Renew certificates, or install your own."),
    "camera": ("accounts:camera", "Add, remove or list accounts that only send frames."),
    "cluster": ("cluster:cluster", "Start or stop a whole federation on this machine."),
    "coordinator": ("organization:coordinator", "Set up the coordinating organization."),
    "defects": (
        "defects:defects",
        "List the groups at a site that are suspect, or like an example.",
    ),
    "demo": ("demo:demo", "Run a simulated week on nine local sites and write report.html."),
    "evaluate": ("inference:evaluate", "Measure a model on a labeled file."),
    "events": ("events:list_events", "Print the security log of a site or of the coordinator."),
    "expert": ("accounts:expert", "Add, remove or list a site's experts."),
    "faults": ("faults:faults", "Inject faults into a local cluster and check its history."),
    "federation": ("federation:federation", "Create, edit, review or install the federation file."),
    "frames": ("frames:frames", "Erase a group from a site."),
    "ingest": ("ingest:ingest", "Upload frame files, or the features of images, to a site."),
    "keys": ("organization:keys", "Replace an organization's keys and revoke its certificates."),
    "labels": ("labels:labels", "Import, export, review or correct a site's labels."),
    "model": ("model:model", "Export or approve a published model."),
    "observer": ("accounts:observer", "Add, remove or list read-only accounts for monitoring."),
    "operator": ("accounts:operator", "Add, remove or list operators."),
    "predict": ("inference:predict", "Classify frame files or images."),
    "quality": ("quality:quality", "Show how good each model version is at a site."),
    "queue": ("queue:queue", "List, add to or cancel the frames that await a site's experts."),
    "restore": ("backup:restore", "Replace a site's data with a backup."),
    "resume-uploads": ("backup:resume", "Accept uploads again after a restore."),
    "rounds": ("rounds:rounds", "Start, list, abort, pause or resume rounds."),
    "scenario": ("scenario:scenario", "Create a scenario for simulations."),
    "serve": ("serve:serve", "Run an organization's nodes on this host."),
    "simulate": ("simulate:simulate", "Run a scenario on a simulated clock."),
    "site": ("organization:site", "Set up a site."),
    "sso": ("sso:sso", "Turn single sign-on for the pages on or off."),
    "status": ("status:show_status", "Show the state of a site or of the alliance."),
    "worker": ("worker:worker", "Add or remove a worker of a site."),
}


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        module_name, attribute = COMMANDS[cmd_name][0].split(":")
        module = importlib.import_module(f"fedlabel.cli.{module_name}")
        command: click.Command = getattr(module, attribute)
        command.help = command.help or COMMANDS[cmd_name][1]
        require_local_paths(command)
        if cmd_name != "serve":
            add_json_option(command)
        return command

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, COMMANDS[name][1]) for name in self.list_commands(ctx)])


@click.group(
    cls=_LazyGroup, context_settings={"show_default": True, "help_option_names": ["-h", "--help"]}
)
@click.version_option(package_name="fedlabel")
def root_command() -> None:
    """Private cross-site active learning."""


def main() -> None:
    # Many nodes share a machine, and a BLAS thread pool in each would oversubscribe it.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # Exit by exception, so that a terminated command stops the processes that it started.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    try:
        root_command(prog_name="fedlabel")
    except FedlabelError as error:
        sys.exit(f"Error: {error}")
    except OSError as error:
        detail = f"{error.filename}: {error.strerror}" if error.filename else error
        sys.exit(f"Error: {detail}")
