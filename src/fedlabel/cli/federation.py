"""`fedlabel federation`."""

import time
from pathlib import Path
from typing import Any

import click
from msgspec.structs import asdict, replace

from fedlabel.cli.cadence import describe_cadence, describe_shift, list_improvements
from fedlabel.cli.extractor_options import check_feature_count, pin_options
from fedlabel.cli.options import (
    INPUT_FILE,
    OUTPUT_FILE,
    feature_names_option,
    organization_option,
    parse_names,
    request_quota_option,
)
from fedlabel.cli.output import print_result
from fedlabel.core.federation import (
    DEFAULT_PRIVACY,
    CoordinatorSettings,
    ExtractorSettings,
    Federation,
    Member,
    TimingSettings,
)
from fedlabel.errors import InvalidInputError
from fedlabel.learning.cadence import forecast_cadence
from fedlabel.learning.calendars import validate_new_calendar
from fedlabel.operations.deployment import federation_edits
from fedlabel.operations.deployment.membership import install_federation
from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.node.federation_file import (
    compute_fingerprint,
    read_federation,
    write_federation,
)
from fedlabel.storage.node.files import read_toml

_MANUAL_WARNING = (
    "manual rounds have no deadlines and no timing protection; use them only in trials"
)
_JOIN_EXPOSURE = (
    "A defect that first appears in the models after {name} has joined can be attributed to it. "
    "Sites that join in one file hide among each other."
)
_LEAVE_EXPOSURE = (
    "A defect that disappears from the sums after {name} has left can be attributed to it, and so "
    "can its pool size. Sites that leave in one file hide among each other."
)
_EVICTION_EXPOSURE = _LEAVE_EXPOSURE + " Its labels of the open batch enter no model."
_SUSPENSION_EXPOSURE = (
    "A defect that disappears from the sums during the suspension of {names}, or returns after "
    "it, can be attributed there. So can the change in pool size, and the last round can show an "
    "unfinished queue. Each unit's privacy cap still holds. Sites that are suspended and resumed "
    "in the same files hide among each other."
)
_UNREACHABLE_EXPOSURE = (
    "The open batch trains without the labels of {names}, so a defect that it lacks, or that "
    "follows the resumption, can be attributed there. A round that waits there is aborted, and "
    "what its sums have cost is not refunded."
)
OPTIONAL_EXPOSURE = (
    "The alliance goes on without an optional site after its max_wait_hours, so that site's "
    "defects, counts and attendance are not hidden, and required sites hide only among themselves."
)
_CLASS_EXPOSURE = (
    "The file does not say which site found the defect, but the other members learn who proposes "
    "it. Let a neutral party propose it, if that matters."
)

_file_argument = click.argument("file", type=INPUT_FILE)


def _read_new_member(path: Path) -> Member:
    validate_new_calendar(member := read_toml(path, Member))
    return member


def _describe_member(site: Member) -> str:
    wait = f"  optional after {site.max_wait_hours:g} hours" if site.is_optional else ""
    return f"{compute_fingerprint(site)}  {site.name}{wait}"


def _describe_extractor(extractor: ExtractorSettings) -> str:
    return ", ".join(f"{name} {value}" for name, value in asdict(extractor).items() if value)


def _describe_holds(timing: TimingSettings) -> str:
    """Name each setting that shortens the holds, which hide a site's workload in reply times."""
    if timing.manual_rounds:
        return "OFF (manual_rounds is true), so reply times show each site's workload"
    values, defaults = asdict(timing), asdict(TimingSettings())
    causes = ", ".join(
        f"{name} is {values[name]:g} instead of {defaults[name]:g}"
        for name in ("step_reply_seconds", "pool_reply_seconds", "max_hold_factor")
        if values[name] < defaults[name]
    )
    if not timing.has_planned_holds:
        return f"OFF ({causes}), so reply times show each site's workload"
    return f"shortened ({causes}), so reply times may show a site's workload" if causes else "on"


def _print_summary(
    settings: Federation, changes: list[str] | None = None, exposure: str = ""
) -> None:
    privacy, timing = settings.privacy, settings.timing
    fingerprint = compute_fingerprint(settings)
    schedule = "on request" if timing.manual_rounds else f"every {timing.round_seconds} s"
    active = settings.select_active()
    cadence = forecast_cadence(active, int(time.time()))
    advice = [_MANUAL_WARNING] if timing.manual_rounds else list_improvements(active, cadence)
    if names := ", ".join(settings.suspended_sites):
        exposure = f"{exposure} {_SUSPENSION_EXPOSURE.format(names=names)}".lstrip()
    if names := ", ".join(settings.unreachable_sites or ()):
        exposure = f"{exposure} {_UNREACHABLE_EXPOSURE.format(names=names)}"
    if any(site.is_optional for site in settings.members):
        exposure = f"{exposure} {OPTIONAL_EXPOSURE}".lstrip()
    lines = [
        f"Fingerprint:  {fingerprint}",
        f"Classes:      {', '.join(settings.classes)} ({settings.feature_count} features)",
        f"Features:     {', '.join(settings.feature_names) or 'a list, or numbered columns'}",
        *(
            [f"Extractor:    {_describe_extractor(settings.extractor)}"]
            if settings.extractor
            else []
        ),
        f"Rounds:       {schedule}, {settings.daily_label_budget} labels a day",
        f"Requests:     {settings.request_quota} packs a day for each site's `queue add`",
        f"Privacy:      epsilon {privacy.epsilon:g}, delta {privacy.delta:g}, "
        f"colluding sites at most {len(settings.members) - settings.honest_site_count}",
        *(
            [f"Admission:    every {hours} hours, which needs equal upload hours at all sites"]
            if (hours := timing.admission_hours)
            else []
        ),
        f"Reply holds:  {_describe_holds(timing)}",
        f"Cadence:      {describe_cadence(cadence)}",
        *(f"Advice:       {line}" for line in advice),
        f"Coordinator:  {compute_fingerprint(settings.coordinator)}  "
        + " ".join(settings.coordinator.urls),
        *(f"Site:         {_describe_member(site)}" for site in settings.members),
        *(
            f"Shift:        {site.name}  {describe_shift(site, shift)}"
            for site in settings.members
            for shift in site.shifts
        ),
        *(f"Suspended:    {name}" for name in settings.suspended_sites),
        *(f"Evicted:      {name}" for name in settings.evicted_sites),
        *(f"Change:       {change}" for change in changes or []),
        *([f"Exposure:     {exposure}"] if exposure else []),
    ]
    document = {
        "fingerprint": fingerprint,
        "federation": settings,
        "changes": changes or [],
        "holds": _describe_holds(timing),
        "cadence": cadence,
        "advice": advice,
        "exposure": exposure or None,
    }
    print_result(document, "\n".join(lines))


def _save_federation(file: Path, settings: Federation, exposure: str = "") -> None:
    write_federation(file, settings)
    _print_summary(settings, exposure=exposure)


@click.group()
def federation() -> None:
    """Create, edit, review or install the federation file. It holds only public data."""


@federation.command("create")
@click.argument("file", type=OUTPUT_FILE)
@click.argument("member_files", type=INPUT_FILE, nargs=-1, required=True)
@click.option("--coordinator", type=INPUT_FILE, required=True, help="The coordinator.toml file.")
@click.option(
    "--classes",
    type=parse_names,
    metavar="A,B,C",
    required=True,
    help="Class names. The first is normal.",
)
@pin_options
@feature_names_option
@click.option("--daily-label-budget", default=2000, help="Assignments per UTC day over all sites.")
@request_quota_option
@click.option("--epsilon", default=DEFAULT_PRIVACY.epsilon, help="The lifetime cap of a unit.")
@click.option("--round-seconds", default=TimingSettings().round_seconds, help="The round period.")
def create_file(
    file: Path,
    member_files: tuple[Path, ...],
    coordinator: Path,
    epsilon: float,
    round_seconds: int,
    **fields: Any,
) -> None:
    """Write FILE from the public files of the coordinator and of at least three sites."""
    if file.exists():
        raise InvalidInputError(f"{file} already exists; the first argument must be a new file")
    if fields["feature_count"] is None:
        raise click.UsageError("give --feature-count or --extractor")
    settings = Federation(
        **fields,
        members=tuple(map(_read_new_member, member_files)),
        privacy=replace(DEFAULT_PRIVACY, epsilon=epsilon),
        timing=TimingSettings(round_seconds=round_seconds),
        coordinator=read_toml(coordinator, CoordinatorSettings),
    )
    _save_federation(file, settings)


@federation.command("show")
@_file_argument
def show_file(file: Path) -> None:
    """Validate FILE, and print its settings and fingerprints."""
    _print_summary(read_federation(file))


@federation.command("add-site")
@_file_argument
@click.argument("member_file", type=INPUT_FILE)
def add_site(file: Path, member_file: Path) -> None:
    """Add a site to FILE. It joins once every organization has installed FILE."""
    settings = federation_edits.add_member(read_federation(file), _read_new_member(member_file))
    exposure = _JOIN_EXPOSURE.format(name=settings.members[-1].name)
    _save_federation(file, settings, exposure)


@federation.command("remove-site")
@_file_argument
@click.argument("name")
@click.option(
    "--evict",
    is_flag=True,
    help="Skip the site's last training round. Only for a site that will never reconnect.",
)
@click.option(
    "--already-removed",
    is_flag=True,
    help="With --evict: accept a NAME that FILE no longer lists, but that rounds still wait for.",
)
def remove_site(file: Path, name: str, evict: bool, already_removed: bool) -> None:
    """Remove a site from FILE. It leaves after one last round that trains on its labels."""
    previous = read_federation(file)
    settings = federation_edits.remove_member(
        previous, name, is_evicted=evict, was_removed=already_removed
    )
    exposure = (_EVICTION_EXPOSURE if evict else _LEAVE_EXPOSURE).format(name=name)
    if not evict and previous.get_member(name).is_optional:
        exposure += " If it is absent, it gets no last round, and its new labels enter no model."
    _save_federation(file, settings, exposure)


@federation.command("suspend-site")
@_file_argument
@click.argument("name")
@click.option(
    "--unreachable",
    is_flag=True,
    help="Skip the site's last round, because it is down. Its labels train once it has resumed.",
)
def suspend_site(file: Path, name: str, unreachable: bool) -> None:
    """Suspend a site in FILE. After one last round with it, the others continue without it."""
    settings = federation_edits.suspend_member(
        read_federation(file), name, is_unreachable=unreachable
    )
    _save_federation(file, settings)


@federation.command("resume-site")
@_file_argument
@click.argument("name")
def resume_site(file: Path, name: str) -> None:
    """End a site's suspension in FILE. It rejoins with its name, frames, labels and ledger."""
    settings = federation_edits.resume_member(read_federation(file), name)
    _save_federation(file, settings, _JOIN_EXPOSURE.format(name=name))


@federation.command("add-class")
@_file_argument
@click.argument("name")
def add_class(file: Path, name: str) -> None:
    """Add a defect class to FILE. A class can be renamed later, but not removed."""
    settings = federation_edits.add_class(read_federation(file), name)
    _save_federation(file, settings, _CLASS_EXPOSURE)


@federation.command("rename-class")
@_file_argument
@click.argument("old_name")
@click.argument("new_name")
def rename_class(file: Path, old_name: str, new_name: str) -> None:
    """Rename a class in FILE. Files and requests may still use OLD_NAME."""
    settings = federation_edits.rename_class(read_federation(file), old_name, new_name)
    _save_federation(file, settings)


@federation.command("update-keys")
@_file_argument
@click.argument("member_files", type=INPUT_FILE, nargs=-1)
@click.option("--coordinator", type=INPUT_FILE, help="The coordinator's new coordinator.toml file.")
def pin_new_keys(file: Path, member_files: tuple[Path, ...], coordinator: Path | None) -> None:
    """Pin the keys from `fedlabel keys rotate` in FILE. Sites keep their names and data."""
    if not member_files and coordinator is None:
        raise click.UsageError("give a site's member file, or --coordinator")
    settings = read_federation(file)
    for path in member_files:
        settings = federation_edits.update_keys(settings, read_toml(path, Member))
    if coordinator is not None:
        settings = federation_edits.update_keys(
            settings, read_toml(coordinator, CoordinatorSettings)
        )
    _save_federation(file, settings)


@federation.command("set-extractor")
@_file_argument
@pin_options
def set_extractor(file: Path, feature_count: int, extractor: ExtractorSettings | None) -> None:
    """Pin in FILE the model with which all sites compute features from images."""
    if extractor is None:
        raise click.UsageError("give --extractor")
    settings = replace(read_federation(file), extractor=extractor)
    check_feature_count(feature_count, settings.feature_count)
    _save_federation(file, settings)


@federation.command("set-quota")
@_file_argument
@click.argument("count", type=int)
def set_request_quota(file: Path, count: int) -> None:
    """Let each site's `queue add` take COUNT slots a day. All sites reserve them, used or not."""
    _save_federation(file, replace(read_federation(file), daily_request_quota=count))


@federation.command("install")
@_file_argument
@organization_option
@click.option(
    "--reorder-classes",
    is_flag=True,
    help="Accept another order of the classes that no round has used, and convert their labels.",
)
def install_file(file: Path, directory: Path, reorder_classes: bool) -> None:
    """Accept FILE for this organization. Running nodes apply it without a restart."""
    if (directory / "cluster.json").exists():
        directory /= "alliance"
    for member in read_federation(file).members:
        validate_new_calendar(member)
    changes = install_federation(Organization(directory), file, reorder_classes)
    _print_summary(read_federation(file), changes)
