"""`fedlabel audit`."""

import asyncio
from pathlib import Path

import click

from fedlabel.cli.options import DIRECTORY, FiniteFloatRange
from fedlabel.cli.output import format_table, json_option, print_result
from fedlabel.cli.site_servers import find_site_servers, site_option
from fedlabel.core.federation import TimingSettings
from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.masking_keys import read_masking_keys
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.audit.attribution import SETTINGS, AttributionOptions, audit_attribution
from fedlabel.tools.audit.endurance import audit_endurance
from fedlabel.tools.audit.membership import MembershipOptions, audit_membership
from fedlabel.tools.audit.site import SiteAudit, audit_site, read_outbound_records
from fedlabel.tools.audit.timing import audit_timing

_trials_option = click.option(
    "--trials", "trial_count", type=click.IntRange(10), default=400, show_default=True
)
_seed_option = click.option("--seed", type=click.IntRange(0), default=0, help="Of the first trial.")
_processes_option = click.option(
    "--processes", "process_count", type=click.IntRange(1), help="Default: one for each core."
)


@click.group(invoke_without_command=True)
@click.option(
    "--directory",
    type=DIRECTORY,
    envvar="FEDLABEL_DIRECTORY",
    help="The site's directory, or a local cluster.",
)
@site_option
@json_option
@click.pass_context
def audit(context: click.Context, directory: Path | None, site: str | None, as_json: bool) -> None:
    """Recompute a running site's privacy spend from its log. Exits with 1 on a violation.

    The subcommands measure leakage on simulated alliances, and need no deployment.
    """
    if context.invoked_subcommand:
        return
    if directory is None:
        raise click.UsageError("give --directory to audit a site, or a subcommand")
    result = asyncio.run(_audit_servers(find_site_servers(directory, site)))
    rows = [["purpose", "recomputed rho", "ledger rho", "budget"]]
    for purpose, spend in result.recomputed.spend_by_purpose.items():
        values = spend.rho_spent, result.ledger.spend_by_purpose[purpose].rho_spent, spend.rho_cap
        rows.append([purpose, *(f"{value:.5f}" for value in values)])
    summary = (
        f"{format_table(rows)}\n"
        f"Epsilon {result.recomputed.epsilon_spent:.2f} of {result.ledger.epsilon_cap:g}, from "
        f"{result.stored_message_count} stored and {result.sent_message_count} sent messages since "
        f"entry {result.first_entry_index}."
    )
    _print_verdict(result, summary, result.violations, as_json)


async def _audit_servers(configs: list[NodeConfig]) -> SiteAudit:
    key_file = configs[0].masking_key_file
    if key_file is None:
        raise InvalidInputError(f"{configs[0].config_file} must set masking_key_file")
    records = read_outbound_records(config.data_directory for config in configs)
    async with open_store(configs[0]) as store:
        return await audit_site(store, read_masking_keys(key_file)[0], records)


def _print_verdict(document: object, summary: str, violations: list[str], as_json: bool) -> None:
    lines = [f"Violation: {text}" for text in violations] or ["No violation."]
    print_result(document, "\n".join([summary, *lines]), as_json)
    if violations:
        raise SystemExit(1)


@audit.command("attribution")
@click.option("--setting", type=click.Choice(list(SETTINGS)), default="equal", show_default=True)
@click.option(
    "--window/--no-window",
    "has_training_window",
    default=True,
    help="The training window of the shift and capacity defences.",
)
@click.option(
    "--rounds", "round_count", type=click.IntRange(2), default=AttributionOptions.round_count
)
@click.option(
    "--defects",
    "defect_count",
    type=click.IntRange(1),
    default=AttributionOptions.defect_count,
    help="Frames of the rare defect.",
)
@_trials_option
@_seed_option
@_processes_option
@json_option
def run_attribution_audit(
    setting: str,
    has_training_window: bool,
    round_count: int,
    defect_count: int,
    trial_count: int,
    seed: int,
    process_count: int | None,
    as_json: bool,
) -> None:
    """Guess which of two simulated sites holds a rare defect. Chance is 50%."""
    options = AttributionOptions(setting, has_training_window, round_count, defect_count)
    result = audit_attribution(options, range(seed, seed + trial_count), process_count)
    rows = [["Coalition's view", result.accuracy], ["Without masks", result.unmasked_accuracy]]
    print_result(result, format_table(rows), as_json)


@audit.command("timing")
@click.option(
    "--pool-reply-seconds", default=TimingSettings().pool_reply_seconds, show_default=True
)
@click.option(
    "--step-reply-seconds", default=TimingSettings().step_reply_seconds, show_default=True
)
@_trials_option
@_seed_option
@json_option
def run_timing_audit(
    pool_reply_seconds: float, step_reply_seconds: float, trial_count: int, seed: int, as_json: bool
) -> None:
    """Guess the same from reply times, on a temporary local cluster. Chance is 50%."""
    timing = TimingSettings(
        pool_reply_seconds=pool_reply_seconds, step_reply_seconds=step_reply_seconds
    )
    accuracies = audit_timing(trial_count, seed, timing)
    print_result(accuracies, format_table(list(accuracies.items())), as_json)


@audit.command("membership")
@click.option(
    "--noise-scale",
    type=FiniteFloatRange(0.001, 1),
    default=1.0,
    help="Simulate a faulty build with this fraction of the noise.",
)
@click.option(
    "--rounds", "round_count", type=click.IntRange(1), default=MembershipOptions.round_count
)
@_trials_option
@_seed_option
@_processes_option
@json_option
def run_membership_audit(
    noise_scale: float,
    round_count: int,
    trial_count: int,
    seed: int,
    process_count: int | None,
    as_json: bool,
) -> None:
    """Bound epsilon from below by testing for a canary unit. Exits with 1 above the cap."""
    options = MembershipOptions(noise_scale, round_count)
    result = audit_membership(options, range(seed, seed + trial_count), process_count)
    summary = (
        f"Accuracy {result.accuracy}. Epsilon is at least {result.epsilon_lower_bound:.2f} "
        f"({result.distribution_free_lower_bound:.2f} without assuming Gaussian noise)."
    )
    is_exceeded = result.epsilon_lower_bound > result.declared_epsilon
    violations = [f"the declared epsilon is {result.declared_epsilon:g}"] if is_exceeded else []
    _print_verdict(result, summary, violations, as_json)


@audit.command("endurance")
@click.option("--days", "day_count", type=click.IntRange(1), default=365, show_default=True)
@click.option("--retry-rate", type=FiniteFloatRange(0, 1), default=0.1, show_default=True)
@_seed_option
@json_option
def run_endurance_audit(day_count: int, retry_rate: float, seed: int, as_json: bool) -> None:
    """Simulate a year with retried rounds, and audit every site's log."""
    result = audit_endurance(day_count, retry_rate, seed)
    summary = (
        f"{result.round_count:,} rounds, {result.retried_round_count:,} retried. Epsilon "
        f"{result.epsilon_spent:.2f}. Assigned in the last days: "
        f"{result.daily_assignment_counts[-7:]}."
    )
    _print_verdict(result, summary, result.violations, as_json)
