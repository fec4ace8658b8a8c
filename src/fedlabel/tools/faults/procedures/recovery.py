"""Backups, restores of a site, and rebuilds of the alliance store, as in the runbook."""

import contextlib
import math
import re
import shutil
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager
from datetime import datetime
from pathlib import Path

from fedlabel.client import Client
from fedlabel.storage.node.config import STORE_ROLES, Role
from fedlabel.tools.faults.frames import create_upload, parse_site_index
from fedlabel.tools.faults.history import SiteRestore
from fedlabel.tools.faults.injection import Target, copy_disks, erase_disks
from fedlabel.tools.faults.layout import get_organization
from fedlabel.tools.faults.procedures.absences import omit_site
from fedlabel.tools.faults.procedures.commands import FEDERATION, Operator
from fedlabel.tools.faults.testbed import Testbed

_MAX_BACKUP_AGE_SECONDS = 12.0
_RETAINED_BACKUP_COUNT = 2
_EXPOSURE_SECONDS = 3.0
"""How long servers run on a damaged store before the operator notices."""


@contextlib.contextmanager
def _stop_servers(testbed: Testbed, site: str | None) -> Iterator[None]:
    """Also read the records that the block may discard."""
    servers = testbed.list_nodes(site, Role.SITE_SERVER, Role.COORDINATOR)
    clients = testbed.workload.get_clients(site)
    clients.restart_time = math.inf  # Each command has its own timeout.
    testbed.start_requests(site)
    with testbed.stop_nodes(servers), testbed.network.close_listeners(servers):
        if site:
            testbed.record_replies(site)
            testbed.collector.read_site_store(site)
        yield
    clients.restart_time = time.time()
    _wait_for_nodes(testbed, servers)


def _wait_for_nodes(testbed: Testbed, nodes: Sequence[str]) -> None:
    testbed.retry_call("the nodes have started", lambda: testbed.cluster.wait_until_ready(nodes))


def _lose_disks(testbed: Testbed, site: str | None, *roles: Role, is_rollback: bool) -> None:
    with testbed.stop_nodes(nodes := testbed.list_nodes(site, *roles)):
        erase_disks(Target(testbed, nodes), is_rollback)
    _wait_for_nodes(testbed, testbed.list_nodes(site, Role.WORKER, *STORE_ROLES))


def _copy_store(testbed: Testbed, site: str | None) -> None:
    copy_disks(Target(testbed, testbed.list_nodes(site, *STORE_ROLES)))
    _age_backup(testbed)


def _age_backup(testbed: Testbed) -> None:
    time.sleep(testbed.random.uniform(0, testbed.random.choice([1, _MAX_BACKUP_AGE_SECONDS])))


def _create_backup(operator: Operator, site: str, *options: str) -> tuple[Path, float]:
    """Update the backup of the store's current generation. Return its directory and start time."""
    testbed, backups = operator.testbed, operator.backups.setdefault(site, {})
    generation_count = len(testbed.collector.get_site(site).generations)
    directory = get_organization(testbed.cluster, site).directory / f"backup-{generation_count}"
    backups[directory] = time.time()
    operator.run_command(site, "backup", directory, *options)
    for old_directory in list(backups)[:-_RETAINED_BACKUP_COUNT]:
        del backups[old_directory]
        shutil.rmtree(old_directory)
    return directory, backups[directory]


def _choose_backup(operator: Operator, site: str) -> tuple[Path, float]:
    """Return a new backup after some more work, or else an old one."""
    generator, backups = operator.testbed.random, list(operator.backups.get(site, {}).items())
    if backups and generator.random() < 0.3:
        return generator.choice(backups)
    backup = _create_backup(operator, site)
    _age_backup(operator.testbed)
    return backup


def _restore_backup(operator: Operator, site: str, directory: Path, *options: str) -> None:
    operator.run_command(site, "restore", directory, *options)
    operator.testbed.collector.start_generation(site)
    operator.testbed.collector.read_pool(site)


def _resume_uploads(operator: Operator, site: str) -> None:
    """Give the site exactly the files that its status asks for, if it asks for any."""
    workload = operator.testbed.workload.sites[site]
    warnings = " ".join(workload.clients.call(Client.get_status)[2]["warnings"])
    if not (match := re.search("has received (so far|since (.*?) UTC)", warnings)):
        return
    since = datetime.fromisoformat(f"{match[2]}Z").timestamp() if match[2] else 0
    batch_ids = [key for key, end in list(workload.upload_end_times.items()) if end >= since]
    with tempfile.TemporaryDirectory(dir=operator.testbed.cluster.directory) as directory:
        for batch_id in batch_ids:
            content = create_upload(parse_site_index(site), batch_id)
            Path(directory, f"batch{batch_id}.parquet").write_bytes(content)
        operator.run_command(site, "resume-uploads", directory if batch_ids else "--no-files")


def back_up_site(operator: Operator) -> str:
    with operator.reserve_site() as site:
        _create_backup(operator, site)
    return site


def _reserve_site(operator: Operator, is_absent: bool) -> AbstractContextManager[str]:
    """No other procedure runs during an absence."""
    if is_absent:
        return contextlib.nullcontext(operator.choose_optional_site())
    return operator.reserve_site()


def _omit_site(operator: Operator, site: str, is_absent: bool) -> AbstractContextManager[None]:
    """The site's restarted servers are no longer cut off, so it returns after its repair."""
    is_in_draw = is_absent and operator.testbed.random.random() < 0.5
    return omit_site(operator, site, is_in_draw) if is_absent else contextlib.nullcontext()


def restore_site(
    operator: Operator,
    lost_roles: Sequence[Role],
    is_in_draw: bool = False,
    is_absent: bool = False,
) -> str:
    """Erase the disks of a site's nodes with `lost_roles`, and restore a backup."""
    testbed, are_workers_lost = operator.testbed, Role.WORKER in lost_roles
    with _reserve_site(operator, is_absent) as site:
        directory, backup_time = _choose_backup(operator, site)
        if is_in_draw:
            testbed.wait_for_draw()
        with _omit_site(operator, site, is_absent), testbed.allow_refusals(site):
            with _stop_servers(testbed, site):
                testbed.collector.read_pool(site)
                if lost_roles:
                    _lose_disks(testbed, site, *lost_roles, is_rollback=False)
                options = [] if are_workers_lost else ["--workers-intact"]
                _restore_backup(operator, site, directory, *options)
                restore = SiteRestore(backup_time, time.time(), site, not are_workers_lost)
                testbed.history.append_event(restore)
            _resume_uploads(operator, site)
    return site


def roll_back_site_store(operator: Operator, is_absent: bool = False) -> str:
    """Return all three store disks to a snapshot, run the servers on them, and then recover."""
    testbed = operator.testbed
    with _reserve_site(operator, is_absent) as site:
        snapshot_time = time.time()
        _copy_store(testbed, site)
        with _omit_site(operator, site, is_absent), testbed.allow_refusals(site):
            with _stop_servers(testbed, site):
                testbed.collector.read_pool(site)
                _lose_disks(testbed, site, *STORE_ROLES, is_rollback=True)
                testbed.collector.start_generation(site)
                testbed.history.append_event(SiteRestore(snapshot_time, time.time(), site, True))
            time.sleep(_EXPOSURE_SECONDS)
            with _stop_servers(testbed, site):
                directory, _ = _create_backup(operator, site, "--skip-lost-shards")
                _restore_backup(operator, site, directory, "--workers-intact")
            _resume_uploads(operator, site)
    return site


def rebuild_alliance_store(operator: Operator, is_rollback: bool) -> None:
    """Every organization takes part, so only a pending federation and faults can overlap it."""
    testbed = operator.testbed
    with (
        operator.reserve(FEDERATION),
        operator.reserve(None, *testbed.workload.sites),
        testbed.allow_refusals(None),
    ):
        if is_rollback:
            _copy_store(testbed, None)
        with _stop_servers(testbed, None):
            testbed.collector.read_alliance_log()
            _lose_disks(testbed, None, *STORE_ROLES, is_rollback=is_rollback)
        time.sleep(_EXPOSURE_SECONDS)
        if not _is_log_diverged(testbed):
            testbed.collector.read_alliance_log(was_rebuilt=True)
            return  # No site had an entry that the snapshot lacks.
        with _stop_servers(testbed, None):
            directory = testbed.cluster.directory
            files = {site: directory / f"checkpoint-{site}" for site in testbed.workload.sites}
            for site, path in files.items():
                with _stop_servers(testbed, site):
                    operator.run_command(site, "alliance checkpoint", path)
            operator.run_command(None, "alliance rebuild", *files.values())
            testbed.collector.read_alliance_log(was_rebuilt=True)


def _is_log_diverged(testbed: Testbed) -> bool:
    """Wait until the status shows the runbook's symptom, or a new round commits."""
    workload, round_index = testbed.workload, testbed.workload.committed_round_index

    def has_symptom() -> bool:
        return "diverged_log" in testbed.fetch_waiting_reasons().values()

    testbed.wait_for_rounds(
        "a round commits, or waits with diverged_log",
        lambda: workload.committed_round_index > round_index or has_symptom(),
    )
    return workload.committed_round_index == round_index
