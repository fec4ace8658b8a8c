"""`fedlabel site`, `coordinator`, `certificates` and `keys`."""

import itertools
import re
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from fedlabel.cli.federation import OPTIONAL_EXPOSURE
from fedlabel.cli.options import (
    INPUT_FILE,
    image_bucket_option,
    image_directory_option,
    organization_option,
)
from fedlabel.cli.output import print_progress, print_result
from fedlabel.core.federation import WEEKDAYS, CoordinatorSettings, Member, Shift, Weekday
from fedlabel.learning.calendars import validate_new_calendar
from fedlabel.operations.deployment.company_certificate import install_company_certificate
from fedlabel.operations.deployment.organization import Organization
from fedlabel.operations.deployment.rotation import rotate_keys
from fedlabel.operations.deployment.setup import create_coordinator, create_site
from fedlabel.operations.deployment.topology import COORDINATOR_PREFIX, Topology
from fedlabel.storage.node.federation_file import compute_fingerprint
from fedlabel.storage.node.files import read_toml
from fedlabel.storage.node.tls import get_company_files, read_expiry_time

_hosts_option = click.option(
    "--host",
    "hosts",
    multiple=True,
    required=True,
    help="The name or IP address that clients use. Give three to survive the loss of a machine.",
)
_port_option = click.option(
    "--port",
    type=click.IntRange(1, 65_535),
    default=8440,
    help="The first of the consecutive ports that the nodes use.",
)
_listen_option = click.option(
    "--listen", metavar="IP", help="The address that servers bind, if --host is behind a NAT."
)


def _parse_weekdays(text: str) -> tuple[Weekday, ...]:
    """Parse a day such as `sat`, or a range such as `mon-fri`."""
    names = [str(day) for day in WEEKDAYS]
    first, _, last = text.strip().lower().partition("-")
    start, end = names.index(first), names.index(last or first)
    return (WEEKDAYS * 2)[start : start + (end - start) % len(WEEKDAYS) + 1]


def _parse_hours(text: str) -> float:
    """Parse `6`, `6:30` or `6.5`. Other fractions than quarters may be meant as minutes."""
    if match := re.fullmatch(r"\s*(\d+):([0-5]\d)\s*", text):
        return int(match[1]) + int(match[2]) / 60
    if re.search(r"\.(?!00|25)[0-5]\d\s*$", text):
        raise click.BadParameter(f"{text!r} is ambiguous; write hours and minutes like 06:30")
    return float(text)


def _parse_shift(text: str) -> Shift:
    try:
        start, duration, expert_count, *days = text.split(",")
        weekdays = tuple(day for item in days for day in _parse_weekdays(item)) or WEEKDAYS
        return Shift(None, _parse_hours(duration), int(expert_count), _parse_hours(start), weekdays)
    except ValueError as error:
        raise click.BadParameter(
            f"{text!r} is not START,HOURS,EXPERTS[,DAYS], such as 6,8,12 or 05:45,8,12,mon-fri"
        ) from error


def _print_created(public_file: Path, fingerprint: str) -> None:
    units = sorted(public_file.parent.glob("*.service"))
    lines = [
        f"Public file:   {public_file}",
        f"Fingerprint:   {fingerprint}",
        *(f"systemd unit:  {unit}" for unit in units),
        "Next: have the public file added to the federation file, and accept that with "
        "`fedlabel federation install`.",
    ]
    document = {"public_file": public_file, "fingerprint": fingerprint, "systemd_units": units}
    print_result(document, "\n".join(lines))


site = click.Group("site")


@site.command("init")
@organization_option
@click.option("--name", required=True, help="The site's name in the federation.")
@_hosts_option
@_port_option
@_listen_option
@click.option(
    "--experts", "expert_count", type=int, required=True, help="The team's size (public)."
)
@click.option(
    "--daily-label-capacity",
    type=int,
    show_default="40 for each expert",
    help="The labels that all experts together can give in a full day (public).",
)
@click.option(
    "--hourly-label-capacity",
    type=int,
    show_default="the daily capacity, spread over the shifts",
    help="The labels of one hour, if experts on duty start within 10 minutes (public).",
)
@click.option(
    "--frame-seconds",
    type=float,
    show_default="60, or twice a frame's time on call",
    help="The time between an expert's claims. It should cover labeling a defect (public).",
)
@click.option(
    "--shift",
    "shifts",
    type=_parse_shift,
    multiple=True,
    metavar="START,HOURS,EXPERTS[,DAYS]",
    show_default="8 unknown hours a day",
    help="A labeling period, such as 05:45,8,12,mon-fri (public). Repeatable.",
)
@click.option("--time-zone", default="UTC", help="Of shifts and closed days, as Europe/Berlin.")
@click.option(
    "--closed-weekday",
    "closed_weekdays",
    type=click.Choice(WEEKDAYS, case_sensitive=False),
    multiple=True,
    help="A day of every week on which nobody labels (public). Repeatable.",
)
@click.option(
    "--monthly-frames",
    "monthly_frame_count",
    type=click.IntRange(1),
    show_default="the mean of the other sites",
    help="The approximate volume, which sets the site's usual share of the picks (public).",
)
@click.option(
    "--max-wait-hours",
    type=float,
    show_default="the site is required",
    help="Make the site optional: the alliance waits this long for it, and its defects can show.",
)
@click.option("--workers", default=2, help="The number of workers.")
@image_directory_option
@image_bucket_option
def initialize_site(
    directory: Path,
    name: str,
    hosts: tuple[str, ...],
    port: int,
    listen: str | None,
    workers: int,
    image_directory: Path | None,
    image_buckets: tuple[str, ...],
    max_wait_hours: float | None,
    **declarations: Any,
) -> None:
    """Generate a site's keys, node configurations and systemd units."""
    topology = Topology(name, name, hosts, itertools.count(port), workers, listen)
    member = Member(name, "", **declarations)
    if max_wait_hours is not None:
        member = replace(member, max_wait_hours=max_wait_hours)
        print_progress(OPTIONAL_EXPOSURE)
    validate_new_calendar(member)
    path = create_site(Organization(directory), topology, member, image_directory, image_buckets)
    _print_created(path, compute_fingerprint(read_toml(path, Member)))


coordinator = click.Group("coordinator")


@coordinator.command("init")
@organization_option
@_hosts_option
@_port_option
@_listen_option
def initialize_coordinator(
    directory: Path, hosts: tuple[str, ...], port: int, listen: str | None
) -> None:
    """Generate the coordinator's keys, node configurations and systemd units."""
    ports = itertools.count(port)
    topology = Topology(COORDINATOR_PREFIX, None, hosts, ports, server_listen_host=listen)
    path = create_coordinator(Organization(directory), topology)
    _print_created(path, compute_fingerprint(read_toml(path, CoordinatorSettings)))


certificates = click.Group("certificates")


@certificates.command("renew")
@organization_option
def renew_certificates(directory: Path) -> None:
    """Give every node a new key and certificate. No node restarts."""
    organization = Organization(directory)
    with organization.lock_directory():
        configs = organization.read_configs()
        organization.issue_identities(configs)
    expiry_time = read_expiry_time(configs[0].tls)
    document = {"nodes": [config.name for config in configs], "expires_at": expiry_time}
    text = f"Renewed {len(configs)} certificates. They expire on {expiry_time:%Y-%m-%d}."
    print_result(document, text)


@certificates.command("install")
@click.argument("chain_file", type=INPUT_FILE)
@click.argument("key_file", type=INPUT_FILE)
@click.option(
    "--ca-file",
    type=INPUT_FILE,
    show_default="that of the previous installation, or else the system's",
    help="The company's root certificate.",
)
@organization_option
def install_certificate(
    chain_file: Path, key_file: Path, ca_file: Path | None, directory: Path
) -> None:
    """Present the company's certificate to browsers and clients. Repeat this to renew it.

    CHAIN_FILE has the certificate and then its intermediates, in PEM. No node restarts.
    """
    organization = Organization(directory)
    install_company_certificate(organization, chain_file, key_file, ca_file)
    expiry_time = read_expiry_time(get_company_files(organization.directory))
    text = (
        f"Installed the certificate. It expires on {expiry_time:%Y-%m-%d}. Clients must now trust "
        "the company's authority instead of ca.pem."
    )
    print_result({"expires_at": expiry_time}, text)


keys = click.Group("keys")


@keys.command("rotate")
@organization_option
@click.option("--keep-tokens", is_flag=True, help="Confirm that no token can have been stolen.")
def replace_keys(directory: Path, keep_tokens: bool) -> None:
    """Replace the certificate authority, every node's key and a site's masking key.

    The nodes restart and refuse all earlier certificates and tokens. The name and the data are
    kept. Rounds wait until every organization has installed a federation file with the new keys.
    """
    public_file, entry = rotate_keys(Organization(directory), keep_tokens)
    fingerprint = compute_fingerprint(entry)
    lines = [
        f"Public file:   {public_file}",
        f"Fingerprint:   {fingerprint}",
        "Next: give the new ca.pem to your own clients, have the public file pinned with "
        "`fedlabel federation update-keys`, and install the result everywhere.",
        "Update your off-site copy of this directory. A restore needs its keys.",
    ]
    if not keep_tokens:
        lines.append("All tokens were revoked. client.json has a new one; add the accounts again.")
    document = {"public_file": public_file, "fingerprint": fingerprint}
    print_result(document, "\n".join(lines))
