"""Changes of classes, cancellations of picks, and erasures."""

import contextlib
import time
from functools import partial

from fedlabel.tools.faults.history import Cancellation, Erasure
from fedlabel.tools.faults.layout import list_configs
from fedlabel.tools.faults.procedures.commands import FEDERATION, Operator


def add_class(operator: Operator) -> str:
    """One site's operator uses the class as soon as that site has installed it."""
    with operator.reserve(FEDERATION):
        site, classes = operator.choose_site(), operator.testbed.cluster.federation.classes
        operator.edit_federation("add-class", f"{site}-defect-{len(classes)}")
        operator.install_federation()
    return site


def rename_class(operator: Operator) -> None:
    """The experts go on using the former name."""
    with operator.reserve(FEDERATION):
        name = operator.testbed.random.choice(operator.testbed.cluster.federation.classes)
        operator.edit_federation("rename-class", name, f"{name}_renamed")
        operator.install_federation()


def cancel_picks(operator: Operator) -> str:
    """The experts leave after their first frame of a release, and the operator cancels the rest."""
    testbed = operator.testbed
    with operator.reserve_site(FEDERATION) as name, testbed.allow_refusals(name):
        site = testbed.workload.sites[name]
        testbed.wait_for_frame(name, time.time())
        site.are_claims_paused, start_time = True, time.time()
        operator.run_command(name, "queue cancel", "--confirm")
        testbed.history.append_event(Cancellation(start_time, time.time(), name))
        site.are_claims_paused = False
    return name


def erase_group(operator: Operator) -> str:
    """Erase a group that was picked. The uploader may send its frames again at any time."""
    with operator.reserve_site() as site:
        start_time = time.time()
        if item := operator.testbed.workload.sites[site].label_changes.take_assignment():
            operator.run_command(site, "frames erase", "--group-id", item["group_id"])
            erasure = Erasure(
                start_time, time.time(), site, item["assignment_id"], item["group_id"]
            )
            operator.testbed.history.append_event(erasure)
            check_erased_groups(operator, site, timeout_seconds=0)
    return site


def check_erased_groups(operator: Operator, site: str, timeout_seconds: float = 120) -> None:
    """No file of a node may hold an erased id. A site needs some time to erase a restored one."""
    testbed = operator.testbed
    ids = [item.group_id for item in testbed.history.read_events(Erasure) if item.site == site]

    def is_absent(group_id: str) -> bool:
        for config in list_configs(testbed.cluster, site):
            for path in config.data_directory.rglob("*"):
                with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                    if group_id.encode() in path.read_bytes():
                        return False
        return True

    for group_id in ids if timeout_seconds else ids[-1:]:
        condition = f"no file at {site} holds the erased group {group_id}"
        testbed.wait_until(condition, partial(is_absent, group_id), timeout_seconds)
