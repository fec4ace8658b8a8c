"""`fedlabel audit`."""

import asyncio
import math
import tempfile
import time
from pathlib import Path
from typing import Any, get_args

import click

from fedlabel.cli.options import (
    COUNT,
    DIRECTORY,
    SEED,
    FiniteFloatRange,
    OptionTable,
    processes_option,
    settings_options,
    site_option,
)
from fedlabel.cli.output import format_table, print_result
from fedlabel.cli.site_servers import find_site_servers
from fedlabel.core.federation import TimingSettings
from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.node.masking_keys import read_masking_keys
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.audit.endurance import audit_endurance
from fedlabel.tools.audit.location import audit_location
from fedlabel.tools.audit.membership import MembershipOptions, audit_membership
from fedlabel.tools.audit.removal import audit_removal
from fedlabel.tools.audit.settings import SETTINGS, WorldOptions
from fedlabel.tools.audit.site import SiteAudit, audit_site, read_outbound_records
from fedlabel.tools.audit.timing import (
    MIN_TRIAL_COUNT,
    Activity,
    TrialOptions,
    evaluate_trials,
    record_trials,
)

_WORLD_OPTIONS: OptionTable = {
    "--setting": ("setting", click.Choice(list(SETTINGS)), None),
    "--barrier/--no-barrier": ("has_barrier", bool, "Without it, the audit must find a leak."),
    "--rounds": ("round_count", click.IntRange(2), None),
    "--defects": ("defect_count", COUNT, "Frames of the rare defect."),
    "--camera-offset": (
        "camera_offset",
        FiniteFloatRange(0, 100),
        "The difference of one feature between the two sites, in standard deviations.",
    ),
    "--features": ("feature_count", click.IntRange(8, 4096), None),
    "--frames": ("frames_per_site", click.IntRange(100), "Ordinary frames of each site."),
    "--frame-seconds": ("frame_seconds", FiniteFloatRange(1, 600), "Declared by every site."),
    "--miss-rate": ("miss_rate", FiniteFloatRange(0, 1), "Of the defect's frames, labeled normal."),
    "--strategy": ("strategy", click.Choice(["default", "margin"]), None),
}
_MEMBERSHIP_OPTIONS: OptionTable = {
    "--noise-scale": (
        "noise_scale",
        FiniteFloatRange(0.001, 1),
        "Simulate a faulty build with this fraction of the noise.",
    ),
    "--rounds": ("round_count", COUNT, None),
}
_seed_option = click.option("--seed", type=SEED, default=0, help="Of the first trial.")
_trials_option = click.option("--trials", type=click.IntRange(10), default=400)
_paired_trials_option = click.option("--trials", type=COUNT, default=8)


@click.group(invoke_without_command=True)
@click.option(
    "--directory",
    type=DIRECTORY,
    envvar="FEDLABEL_DIRECTORY",
    help="The site's directory, or a local cluster.",
)
@site_option
@click.pass_context
def audit(context: click.Context, directory: Path | None, site: str | None) -> None:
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
    _print_verdict(result, summary, result.violations)


async def _audit_servers(configs: list[NodeConfig]) -> SiteAudit:
    key_file = configs[0].masking_key_file
    if key_file is None:
        raise InvalidInputError(f"{configs[0].config_file} must set masking_key_file")
    records = read_outbound_records(config.data_directory for config in configs)
    async with open_store(configs[0]) as store:
        return await audit_site(store, read_masking_keys(key_file), records)


def _print_verdict(document: object, summary: str, violations: list[str]) -> None:
    lines = [f"Violation: {text}" for text in violations] or ["No violation."]
    print_result(document, "\n".join([summary, *lines]))
    if violations:
        raise SystemExit(1)


@audit.command("location")
@settings_options("options", WorldOptions("equal"), _WORLD_OPTIONS)
@_paired_trials_option
@_seed_option
@processes_option
def run_location_audit(
    options: WorldOptions, trials: int, seed: int, process_count: int | None
) -> None:
    """Move a defect between two simulated sites, and measure the change of all that is opened."""
    result = audit_location(options, range(seed, seed + trials), process_count)
    summary = (
        f"Mean rho {result.mean_rho:.2g}, with a standard error of {result.rho_error:.2g}. The "
        f"barrier differed in {result.differing_trial_count} of {result.trial_count} trials, after "
        f"{result.batch_count} equal batches in all."
    )
    _print_verdict(result, summary, result.list_violations())


@audit.command("removal")
@settings_options("options", WorldOptions("equal", round_count=192), _WORLD_OPTIONS)
@_paired_trials_option
@_seed_option
@processes_option
def run_removal_audit(
    options: WorldOptions, trials: int, seed: int, process_count: int | None
) -> None:
    """Remove one drawn unit at a time, and compare all that changes with its charges."""
    result = audit_removal(options, range(seed, seed + trials), process_count)
    summary = (
        f"In {result.replay_count} replays, the largest change was rho {result.max_rho:.3f}, and "
        f"at most {result.max_pool_ratio:.1%} of the unit's charges for the pool and "
        f"{result.max_label_ratio:.1%} of those for labels. Another unit's draw changed in "
        f"{result.draw_change_count} replays, and a batch's end or another label's version in "
        f"{result.timing_change_count}."
    )
    count = result.violation_count
    violations = [f"{count} units changed more than they paid for"] if count else []
    _print_verdict(result, summary, violations)


@audit.command("timing")
@click.option("--pool-reply-seconds", default=TimingSettings().pool_reply_seconds)
@click.option("--step-reply-seconds", default=TimingSettings().step_reply_seconds)
@click.option("--trials", type=click.IntRange(0), default=400)
@_seed_option
@click.option("--clusters", "cluster_count", type=click.IntRange(1), default=1, help="In parallel.")
@click.option(
    "--activity",
    type=click.Choice(get_args(Activity)),
    default="uploads",
    help="What the busy site does beside its uploads.",
)
@click.option("--index", "has_index", is_flag=True, help="Also fit the private index.")
@click.option("--minutes", type=FiniteFloatRange(0), help="Start no trial after this time.")
@click.option(
    "--directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="Add the trials to this directory, and evaluate all in it, also with --trials 0.",
)
def run_timing_audit(
    trials: int,
    seed: int,
    cluster_count: int,
    activity: Activity,
    has_index: bool,
    minutes: float | None,
    directory: Path | None,
    **delays: Any,
) -> None:
    """Guess the same from reply times, on a temporary local cluster. Chance is 50%."""
    if trials < MIN_TRIAL_COUNT and not directory:
        raise click.UsageError(f"--trials must be at least {MIN_TRIAL_COUNT} without --directory")
    end_time = math.inf if minutes is None else time.time() + 60 * minutes
    options = TrialOptions(TimingSettings(**delays), activity, has_index, end_time)
    with tempfile.TemporaryDirectory(prefix="fedlabel-") as temporary_directory:
        directory = directory or Path(temporary_directory)
        if trials:
            directory.mkdir(parents=True, exist_ok=True)
            record_trials(directory, trials, seed, cluster_count, options)
        result = evaluate_trials(directory)
    print_result(result, format_table(list(result.items())))


@audit.command("membership")
@settings_options("options", MembershipOptions(), _MEMBERSHIP_OPTIONS)
@_trials_option
@_seed_option
@processes_option
def run_membership_audit(
    options: MembershipOptions, trials: int, seed: int, process_count: int | None
) -> None:
    """Bound epsilon from below by testing for a canary unit. Exits with 1 above the cap."""
    result = audit_membership(options, range(seed, seed + trials), process_count)
    summary = (
        f"Accuracy {result.accuracy}. Epsilon is at least {result.epsilon_lower_bound:.2f} "
        f"({result.distribution_free_lower_bound:.2f} without assuming Gaussian noise)."
    )
    is_exceeded = result.epsilon_lower_bound > result.declared_epsilon
    violations = [f"the declared epsilon is {result.declared_epsilon:g}"] if is_exceeded else []
    _print_verdict(result, summary, violations)


@audit.command("endurance")
@click.option("--days", "day_count", type=click.IntRange(1), default=365)
@click.option("--retry-rate", type=FiniteFloatRange(0, 1), default=0.1)
@_seed_option
@click.option("--learner-option", "learner_options", type=(str, float), multiple=True)
def run_endurance_audit(**options: Any) -> None:
    """Simulate a year with retried rounds, and audit every site's log."""
    result = audit_endurance(**options)
    summary = (
        f"{result.round_count:,} rounds, {result.retried_round_count:,} retried, "
        f"{result.version_count:,} versions. Epsilon "
        f"{result.epsilon_spent:.2f}. Assigned in the last days: "
        f"{result.daily_assignment_counts[-7:]}."
    )
    _print_verdict(result, summary, result.violations)
