"""The kinds of fault that a run draws from."""

import itertools
import math
import random
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from functools import partial
from typing import NamedTuple

from fedlabel.storage.node.config import STORE_ROLES, Role
from fedlabel.tools.faults import injection
from fedlabel.tools.faults.procedures import (
    absences,
    draws,
    labels,
    maintenance,
    membership,
    recovery,
)
from fedlabel.tools.faults.procedures.commands import Operator
from fedlabel.tools.faults.testbed import Testbed

NodeChooser = Callable[[Testbed], list[str]]


class FaultKind(NamedTuple):
    choose_nodes: NodeChooser
    inject_fault: Callable[[injection.Target], AbstractContextManager[None]]
    min_seconds: float = 0.2
    requires_progress: bool = False
    """The fault lasts until a whole round has run under it, within the scoring deadline."""
    is_site_cut_off: bool = False
    can_overlap: bool = False
    starts_in_draw: bool = False
    count_effects: Callable[[injection.Target], int] | None = None
    """The fault is the only one, and lasts until this count has risen."""


def _has_invalid_time(target: injection.Target) -> bool:
    return (target.site, "invalid_time") in target.testbed.fetch_waiting_reasons().items()


def _create_node_chooser(*roles: Role) -> NodeChooser:
    def choose_node(testbed: Testbed) -> list[str]:
        role = testbed.random.choice(sorted(roles))
        return [testbed.random.choice(testbed.cluster.find_nodes(role))]

    return choose_node


def _choose_site(testbed: Testbed) -> list[str]:
    return testbed.list_nodes(testbed.random.choice(testbed.cluster.description.sites).name)


def _choose_required_site(testbed: Testbed) -> list[str]:
    return testbed.list_nodes(testbed.random.choice(testbed.cluster.federation.required_site_names))


def _choose_organization(testbed: Testbed) -> list[str]:
    return testbed.list_nodes(None) if testbed.random.random() < 0.3 else _choose_site(testbed)


def _choose_workers(testbed: Testbed) -> list[str]:
    """Return 5% of all workers, rounded up."""
    workers = testbed.cluster.find_nodes(Role.WORKER)
    return testbed.random.sample(workers, math.ceil(len(workers) / 20))


_choose_node = _create_node_chooser(*Role)
_choose_member = _create_node_chooser(*STORE_ROLES)
_choose_worker = _create_node_chooser(Role.WORKER)
_choose_server = _create_node_chooser(Role.SITE_SERVER)
_choose_coordinator = _create_node_chooser(Role.COORDINATOR)
_erase_disk = partial(injection.replace_disk, is_old=False)
_roll_back_disk = partial(injection.replace_disk, is_old=True)
_create_overlapping_kind = partial(FaultKind, can_overlap=True)
_create_single_node_kind = partial(
    FaultKind, min_seconds=2.0, requires_progress=True, can_overlap=True
)
_create_cut_off_kind = partial(
    FaultKind, _choose_site, min_seconds=6.0, is_site_cut_off=True, can_overlap=True
)

FAULT_KINDS = {
    "kill-coordinator": _create_single_node_kind(_choose_coordinator, injection.kill_nodes),
    "kill-site-server": _create_single_node_kind(_choose_server, injection.kill_nodes),
    "kill-store": _create_single_node_kind(_choose_member, injection.kill_nodes),
    "kill-worker": _create_single_node_kind(_choose_workers, injection.kill_nodes),
    "kill-organization": _create_overlapping_kind(_choose_organization, injection.kill_nodes),
    "kill-everything": FaultKind(
        lambda testbed: testbed.cluster.find_nodes(), injection.kill_nodes
    ),
    "kill-node-in-draw": FaultKind(_choose_node, injection.kill_nodes, starts_in_draw=True),
    "kill-organization-in-draw": FaultKind(
        _choose_organization, injection.kill_nodes, starts_in_draw=True
    ),
    "pause-coordinator": _create_single_node_kind(_choose_coordinator, injection.pause_nodes),
    "pause-site-server": _create_single_node_kind(_choose_server, injection.pause_nodes),
    "pause-store": _create_single_node_kind(_choose_member, injection.pause_nodes),
    "pause-worker": _create_single_node_kind(_choose_worker, injection.pause_nodes),
    "slow-site": FaultKind(_choose_site, injection.throttle_nodes, requires_progress=True),
    "partition-node": _create_single_node_kind(_choose_node, injection.partition_nodes),
    "partition-node-one-way": _create_single_node_kind(_choose_node, injection.partition_one_way),
    "partition-site": _create_cut_off_kind(injection.partition_nodes),
    "partition-site-one-way": _create_cut_off_kind(injection.partition_one_way),
    "lost-replies": _create_overlapping_kind(
        _choose_organization,
        injection.lose_replies,
        3.0,
        count_effects=lambda target: target.testbed.count_resent_messages(),
    ),
    "duplicate-requests": _create_overlapping_kind(_choose_node, injection.delay_requests, 6.0),
    "latency": _create_overlapping_kind(_choose_organization, injection.add_latency, 2.0),
    "empty-store-disk": FaultKind(_choose_member, _erase_disk),
    "old-store-disk": FaultKind(_choose_member, _roll_back_disk),
    "empty-store-disk-restart": FaultKind(_choose_member, partial(_erase_disk, restarts_site=True)),
    "old-store-disk-restart": FaultKind(
        _choose_member, partial(_roll_back_disk, restarts_site=True)
    ),
    "empty-worker-disk": FaultKind(_choose_worker, _erase_disk),
    "old-worker-disk": FaultKind(_choose_worker, _roll_back_disk),
    "full-disk": FaultKind(_choose_node, injection.fill_disk, 2.0, requires_progress=True),
    "full-organization-disk": FaultKind(_choose_organization, injection.fill_disk),
    "corrupt-segments": FaultKind(_choose_worker, injection.corrupt_segments),
    "wrong-node-clock": FaultKind(
        _create_node_chooser(Role.SITE_SERVER, Role.COORDINATOR),
        injection.skew_clocks,
        requires_progress=True,
    ),
    # The prepare phase waits until each site has a server whose clock agrees with the others'.
    "wrong-organization-clock": FaultKind(
        _choose_required_site, injection.skew_clocks, count_effects=_has_invalid_time
    ),
    "wrong-coordinator-clock": FaultKind(
        lambda testbed: testbed.cluster.find_nodes(Role.COORDINATOR),
        injection.skew_clocks,
        requires_progress=True,
    ),
    "all-clocks-behind": FaultKind(
        lambda testbed: testbed.cluster.find_nodes(),
        injection.set_clocks_back,
        count_effects=lambda target: target.testbed.workload.latest_version,
    ),
    "midnight": _create_overlapping_kind(_choose_site, injection.change_date),
    "new-year": FaultKind(_choose_site, partial(injection.change_date, is_new_year=True)),
    "simultaneous-ticks": FaultKind(
        _choose_coordinator, injection.send_simultaneous_ticks, requires_progress=True
    ),
}
ABSENCE_PROCEDURES: dict[str, Callable[[Operator], str | None]] = {
    "absence": absences.run_without_site,
    "absence-in-draw": partial(absences.run_without_site, is_in_draw=True),
    "absence-killed": partial(absences.run_without_site, is_in_draw=True, is_killed=True),
    "absence-in-return": absences.interrupt_return,
    "absence-restore": partial(recovery.restore_site, lost_roles=STORE_ROLES, is_absent=True),
    "absence-old-store": partial(recovery.roll_back_site_store, is_absent=True),
    "absence-add-class": partial(absences.run_without_site, run_procedure=labels.add_class),
    "absence-join": partial(absences.run_without_site, run_procedure=membership.join_site),
    "absence-rotate-keys": partial(
        absences.run_without_site, run_procedure=maintenance.rotate_keys
    ),
}
"""They need an optional site."""
_EXCLUSIVE_PROCEDURES = ABSENCE_PROCEDURES | {
    "suspend-unreachable": absences.suspend_unreachable_site
}
"""Each is a step of its own, because a restart of the site's nodes would end its partition."""
PROCEDURES: dict[str, Callable[[Operator], str | None]] = {
    "backup": recovery.back_up_site,
    "restore-intact-site": partial(recovery.restore_site, lost_roles=()),
    "restore-empty-store": partial(recovery.restore_site, lost_roles=STORE_ROLES),
    "restore-old-store": recovery.roll_back_site_store,
    "restore-empty-site": partial(recovery.restore_site, lost_roles=tuple(Role)),
    "restore-in-draw": draws.restore_site,
    "rebuild-empty-store": partial(recovery.rebuild_alliance_store, is_rollback=False),
    "rebuild-old-store": partial(recovery.rebuild_alliance_store, is_rollback=True),
    "join": membership.join_site,
    "remove": partial(membership.remove_sites, evictions=[False]),
    "evict": partial(membership.remove_sites, evictions=[True]),
    "remove-and-evict": partial(membership.remove_sites, evictions=[True, False]),
    "suspend": membership.suspend_site,
    "replace-worker": maintenance.replace_worker,
    "renew-certificates": maintenance.renew_certificates,
    "rotate-keys": maintenance.rotate_keys,
    "shifts": maintenance.start_shifts,
    "add-class": labels.add_class,
    "rename-class": labels.rename_class,
    "cancel-picks": labels.cancel_picks,
    "erase": labels.erase_group,
    "change-drawn-units": draws.change_drawn_units,
    **_EXCLUSIVE_PROCEDURES,
}
OVERLAPPING_NAMES = [name for name, kind in FAULT_KINDS.items() if kind.can_overlap]
OVERLAP = "overlap"
"""Three faults at once, drawn from the kinds that can overlap."""
FAULT_NAMES = (*FAULT_KINDS, OVERLAP, *PROCEDURES)


def _get_category(name: str) -> str:
    """Only names of one category share a step."""
    if not (kind := FAULT_KINDS.get(name)):
        return "procedure" if name in PROCEDURES.keys() - _EXCLUSIVE_PROCEDURES else name
    is_alone = kind.is_site_cut_off or kind.count_effects or name == "kill-everything"
    return (
        name if is_alone else f"requires_progress={kind.requires_progress}, {kind.starts_in_draw}"
    )


def plan_faults(names: Sequence[str], fault_count: int | None, seed: int) -> list[list[str]]:
    """Return steps with `fault_count` names in all, or else with each of `names` at least once.

    A step has up to three faults, or two procedures and five faults that overlap them.
    """
    generator, plan = random.Random(seed), list[list[str]]()
    overlapping = [name for name in names if name in OVERLAPPING_NAMES]
    while (not plan) if fault_count is None else fault_count > 0:
        steps, shuffled = [], sorted(generator.sample(names, len(names)), key=_get_category)
        for category, group in itertools.groupby(shuffled, _get_category):
            size, extra_count = (2, min(5, len(overlapping))) if category == "procedure" else (3, 0)
            while step := list(itertools.islice(group, 1 if category in PROCEDURES else size)):
                steps.append(step + generator.sample(overlapping, extra_count))
        for step in generator.sample(steps, len(steps)):
            plan.append(step[:fault_count])
            fault_count = fault_count and fault_count - len(plan[-1])
    return list(filter(None, plan))
