"""Runs the workload on a local cluster, injects faults, and collects the evidence."""

import contextlib
import math
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from fedlabel.tools.faults.catalog import FAULT_KINDS, OVERLAP, OVERLAPPING_NAMES, PROCEDURES
from fedlabel.tools.faults.clients import StallError
from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import Fault, RosterChange, SiteRestore, UnexpectedError, Upload
from fedlabel.tools.faults.injection import Target
from fedlabel.tools.faults.procedures import labels, maintenance, membership
from fedlabel.tools.faults.procedures.commands import Operator
from fedlabel.tools.faults.testbed import BATCH_TIMEOUT_SECONDS, Testbed

_MAX_EXTRA_FAULT_SECONDS = 2.0
_MAX_PROCEDURE_DELAY_SECONDS = 8.0
_OVERLAP_COUNT = 3
_TARGET_ATTEMPT_COUNT = 20
_POLL_SECONDS = 0.1


class FaultRunner:
    def __init__(self, testbed: Testbed, report_progress: Callable[[str], object]) -> None:
        self._testbed = testbed
        self._operator = Operator(testbed)
        self._record = testbed.history.append_event
        self._random = testbed.random
        self._report_progress = report_progress

    def run_faults(self, plan: Sequence[Sequence[str]], max_seconds: float) -> Evidence | None:
        """Return the stored records, or `None` if the cluster stopped making progress."""
        testbed, deadline = self._testbed, time.time() + max_seconds
        self._record(RosterChange.from_federation(testbed.cluster.federation))
        with (
            testbed.network.run_proxies(),
            testbed.cluster,
            contextlib.suppress(StallError),
            testbed.workload.run_clients(),
        ):
            for site in testbed.workload.sites.values():
                site.start_label_changes()
            labels.add_class(self._operator)
            testbed.wait_for_recovery()
            for index, names in enumerate(plan):
                if time.time() < deadline:
                    self._report_progress(f"Step {index + 1} of {len(plan)}: {', '.join(names)}")
                    self._run_step(names)
                    testbed.wait_for_recovery()
            maintenance.end_shifts(self._operator)
            for restore in testbed.history.read_events(SiteRestore):
                if restore.site in testbed.workload.sites:
                    testbed.wait_for_frame(restore.site, restore.end_time)
            self._report_progress("Collecting the stored records")
            finish_history(testbed)
            for name in testbed.workload.sites:
                labels.check_erased_groups(self._operator, name)
            return testbed.collector.evidence
        for name in testbed.workload.sites:
            testbed.record_replies(name)
        return None

    def _run_step(self, names: Sequence[str]) -> None:
        if names[0] in PROCEDURES:
            maintenance.end_shifts(self._operator)
            if roster_changes := membership.plan_roster_changes(self._operator, names):
                self._run_procedures(roster_changes)
                self._testbed.wait_for_recovery()
            self._run_procedures(names)
        elif names[0] == OVERLAP:
            self._run_overlap()
        elif FAULT_KINDS[names[0]].is_site_cut_off:
            self._cut_off_site(names[0])
        else:
            self._run_separate_faults(names)

    def _draw_extra_seconds(self) -> float:
        return self._random.uniform(0, _MAX_EXTRA_FAULT_SECONDS)

    def _choose_target(self, name: str) -> Target:
        return Target(self._testbed, FAULT_KINDS[name].choose_nodes(self._testbed))

    @contextlib.contextmanager
    def _inject_fault(self, name: str, reported_name: str, target: Target) -> Iterator[None]:
        """The fault lasts for its minimum time, even if the block ends earlier."""
        self._testbed.start_requests(target.site)
        kind, start_time = FAULT_KINDS[name], time.time()
        with kind.inject_fault(target):
            end_time = time.time() + kind.min_seconds + self._draw_extra_seconds()
            try:
                yield
                time.sleep(max(0.0, end_time - time.time()))
            finally:
                self._record(
                    Fault(start_time, time.time(), reported_name, target.site, target.nodes)
                )

    def _run_separate_faults(self, names: Sequence[str]) -> None:
        """Hit each organization with at most one fault. One that finds no free target waits."""
        testbed, targets = self._testbed, dict[str | None, tuple[str, Target]]()
        remaining = list(names)
        for name in list(names) * _TARGET_ATTEMPT_COUNT:
            if name in remaining and (target := self._choose_target(name)).site not in targets:
                targets[target.site] = name, target
                remaining.remove(name)
        if FAULT_KINDS[name].starts_in_draw:
            testbed.wait_for_draw()
        else:
            testbed.wait_for_activity()
        count_effects = FAULT_KINDS[name].count_effects
        initial_count = count_effects(target) if count_effects else 0
        with contextlib.ExitStack() as stack:
            for name, target in targets.values():
                stack.enter_context(self._inject_fault(name, name, target))
            if count_effects:
                testbed.wait_for_rounds(
                    f"{name} takes effect", lambda: count_effects(target) > initial_count
                )
            for _ in range(2 * FAULT_KINDS[name].requires_progress):  # The first began earlier.
                testbed.check_commit_deadline()
        if remaining:
            testbed.wait_for_recovery()
            self._run_separate_faults(remaining)

    def _cut_off_site(self, name: str) -> None:
        """The experts leave their queue for the second half, and then work outside shifts too."""
        kind, target = FAULT_KINDS[name], self._choose_target(name)
        site = self._testbed.workload.sites[str(target.site)]
        # This timeout is no violation, because a small site may get too few picks.
        deadline = time.monotonic() + BATCH_TIMEOUT_SECONDS * self._testbed.read_hold_factor()
        while not site.retain_queue() and time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
        self._testbed.start_requests(site.name)
        start_time, shifts, site.shifts = time.time(), site.shifts, ()
        with kind.inject_fault(target):
            time.sleep((kind.min_seconds + self._draw_extra_seconds()) / 2)
            queued_count, elapsed_seconds = site.fetch_queued_count(), time.time() - start_time
            site.resume_claims()
            time.sleep(elapsed_seconds)
        end_time, site.shifts = start_time + 2 * elapsed_seconds, shifts
        self._record(Fault(start_time, end_time, name, site.name, target.nodes, True, queued_count))

    def _run_overlap(self) -> None:
        self._testbed.wait_for_activity()
        with contextlib.ExitStack() as stack:
            for name in self._random.choices(OVERLAPPING_NAMES, k=_OVERLAP_COUNT):
                stack.enter_context(self._inject_fault(name, OVERLAP, self._choose_target(name)))
                time.sleep(self._draw_extra_seconds())

    def _run_procedures(self, names: Sequence[str]) -> None:
        """Run the procedures of `names` concurrently, and meanwhile its faults in turn."""
        testbed, procedure_names = self._testbed, [name for name in names if name in PROCEDURES]
        testbed.wait_for_activity()
        with ThreadPoolExecutor(len(procedure_names)) as executor, self._record_failure():
            for name in names:
                if name in PROCEDURES:
                    executor.submit(self._run_procedure, name)
                else:
                    testbed.fault_end_time = math.inf
                    with self._inject_fault(name, "during-procedures", self._choose_target(name)):
                        pass
                    testbed.fault_end_time = time.time()
                time.sleep(self._random.uniform(0, _MAX_PROCEDURE_DELAY_SECONDS) / len(names))

    def _run_procedure(self, name: str) -> None:
        with self._record_failure():
            start_time, site = time.time(), PROCEDURES[name](self._operator)
            self._record(Fault(start_time, time.time(), name, site))

    @contextlib.contextmanager
    def _record_failure(self) -> Iterator[None]:
        """An error ends the waits of all other threads too."""
        try:
            yield
        except Exception as error:
            self._testbed.has_failed = True
            if not isinstance(error, StallError):
                self._record(UnexpectedError(time.time(), time.time(), traceback.format_exc()))


def finish_history(testbed: Testbed) -> None:
    """Make the labels due, probe for every uploaded frame, and read what the sites stored."""
    workload = testbed.workload
    for _ in range(2):
        testbed.wait_for_version()
    for clients in workload.list_clients():
        clients.join_loops()
    testbed.wait_for_rounds(
        "the last round is delivered", lambda: workload.read_round()["is_delivered"]
    )
    testbed.collector.read_logs()
    uploads = testbed.history.read_events(Upload)
    for name, site in workload.sites.items():
        batch_ids = {upload.batch_id for upload in uploads if upload.site == name}
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(site.upload_batch, batch_ids))
        site.read_privacy(is_final=True)
        site.read_weights()
        testbed.collector.read_site_store(name)
        testbed.record_replies(name)
