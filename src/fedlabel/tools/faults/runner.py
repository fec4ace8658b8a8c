"""Runs the workload on a local cluster, injects faults, and collects the evidence."""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.faults.catalog import FAULT_KINDS, OVERLAP, PROCEDURES, FaultKind
from fedlabel.tools.faults.clients import StallError
from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import (
    Fault,
    HistoryFile,
    RosterChange,
    SiteRestore,
    Upload,
    read_history,
    select_events,
)
from fedlabel.tools.faults.procedures.commands import Operator
from fedlabel.tools.faults.procedures.maintenance import end_shifts
from fedlabel.tools.faults.testbed import Testbed

_MAX_EXTRA_FAULT_SECONDS = 2.0
_OVERLAP_COUNT = 3
_POLL_SECONDS = 0.1
_MAX_BACKLOG_WAIT_SECONDS = 15.0
_SHIFT_FAULT_COUNT = 6
"""The faults after `shifts` that run under its calendars and scheduled rounds."""


class FaultRunner:
    def __init__(
        self,
        cluster: LocalCluster,
        history: HistoryFile,
        seed: int,
        report_progress: Callable[[str], object],
    ) -> None:
        self._testbed = Testbed(cluster, history, seed)
        self._operator = Operator(self._testbed)
        self._cluster = cluster
        self._history = history
        self._random = self._testbed.random
        self._report_progress = report_progress

    def run_faults(self, fault_names: Sequence[str]) -> Evidence | None:
        """Return the stored records, or `None` if the cluster stopped making progress."""
        testbed = self._testbed
        self._history.append_event(RosterChange(self._cluster.federation.site_names))
        with (
            testbed.network.run_proxies(),
            self._cluster,
            contextlib.suppress(StallError),
            testbed.workload.run_clients(),
        ):
            testbed.wait_for_recovery()
            for index, name in enumerate(fault_names):
                self._report_progress(f"Fault {index + 1} of {len(fault_names)}: {name}")
                self._run_fault(name)
                testbed.wait_for_recovery()
                if "shifts" not in fault_names[: index + 1][-_SHIFT_FAULT_COUNT:]:
                    end_shifts(self._operator)
            end_shifts(self._operator)
            for restore in select_events(read_history(self._history.path), SiteRestore):
                if restore.site in testbed.workload.sites:
                    testbed.wait_for_frame(restore.site, restore.end_time)
            self._report_progress("Collecting the stored records")
            finish_history(testbed)
            return testbed.collector.evidence
        return None

    def _run_fault(self, name: str) -> None:
        if name in PROCEDURES:
            self._testbed.wait_for_round()
            start_time, site = time.time(), PROCEDURES[name](self._operator)
            self._history.append_event(Fault(start_time, time.time(), name, site))
        elif name == OVERLAP:
            self._run_overlap()
        elif FAULT_KINDS[name].is_site_cut_off:
            self._cut_off_site(name, FAULT_KINDS[name])
        else:
            self._run_single_fault(name, FAULT_KINDS[name])

    def _draw_extra_seconds(self) -> float:
        return self._random.uniform(0, _MAX_EXTRA_FAULT_SECONDS)

    @contextlib.contextmanager
    def _inject_fault(self, name: str, kind: FaultKind) -> Iterator[str | None]:
        target = self._testbed.create_target(kind.choose_nodes(self._cluster, self._random))
        start_time = time.time()
        with kind.inject_fault(target):
            try:
                yield target.site
            finally:
                fault = Fault(start_time, time.time(), name, target.site, (*target.nodes,))
                self._history.append_event(fault)

    def _run_single_fault(self, name: str, kind: FaultKind) -> None:
        self._testbed.wait_for_round()
        with self._inject_fault(name, kind) as site:
            end_time = time.monotonic() + kind.min_seconds + self._draw_extra_seconds()
            if reason := kind.waiting_reason:
                self._testbed.wait_until(
                    f"a round waits for {site} with {reason}",
                    lambda: (site, reason) in self._testbed.fetch_waiting_reasons().items(),
                )
            if kind.requires_progress:
                timeout_seconds = self._cluster.federation.timing.scoring_deadline_seconds
                for _ in range(2):  # The first round began before the fault.
                    self._testbed.wait_for_commit(timeout_seconds)
            time.sleep(max(0.0, end_time - time.monotonic()))

    def _cut_off_site(self, name: str, kind: FaultKind) -> None:
        """The experts leave their queue for the second half of the partition."""
        target = self._testbed.create_target(kind.choose_nodes(self._cluster, self._random))
        site = self._testbed.workload.sites[str(target.site)]
        site.are_claims_paused, deadline = True, time.monotonic() + _MAX_BACKLOG_WAIT_SECONDS
        while not site.fetch_queued_count() and time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
        start_time = time.time()
        with kind.inject_fault(target):
            time.sleep((kind.min_seconds + self._draw_extra_seconds()) / 2)
            queued_count, elapsed_seconds = site.fetch_queued_count(), time.time() - start_time
            site.are_claims_paused = False
            time.sleep(elapsed_seconds)
        times = start_time, start_time + 2 * elapsed_seconds
        self._history.append_event(
            Fault(*times, name, site.name, (*target.nodes,), True, queued_count)
        )

    def _run_overlap(self) -> None:
        kinds = [kind for kind in FAULT_KINDS.values() if kind.can_overlap]
        self._testbed.wait_for_round()
        with contextlib.ExitStack() as stack:
            for kind in self._random.choices(kinds, k=_OVERLAP_COUNT):
                stack.enter_context(self._inject_fault(OVERLAP, kind))
                stack.callback(time.sleep, self._draw_extra_seconds())
                time.sleep(self._draw_extra_seconds())


def finish_history(testbed: Testbed) -> None:
    """Make the labels due, probe for every uploaded frame, and read what the sites stored."""
    workload = testbed.workload
    for _ in range(2):
        testbed.wait_for_version()
    for clients in workload.list_clients():
        clients.join_loops()
    coordinator = workload.coordinator.get_connection()
    testbed.wait_until(
        "the last round is delivered",
        lambda: next(coordinator.iterate_items("/v1/rounds"))["is_delivered"],
    )
    testbed.collector.read_logs()
    uploads = select_events(read_history(testbed.history.path), Upload)
    for name, site in workload.sites.items():
        batch_ids = {upload.batch_id for upload in uploads if upload.site == name}
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(site.upload_batch, batch_ids))
        site.read_privacy(is_final=True)
        testbed.collector.read_site_store(name)
        testbed.record_sent_messages(name)
