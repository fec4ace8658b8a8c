"""Runs the workload on a local cluster, injects faults, and collects the evidence."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from fedlabel.errors import UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.interface import Store
from fedlabel.tools.faults.catalog import FAULT_KINDS, OVERLAP, FaultKind
from fedlabel.tools.faults.clocks import ClusterClocks
from fedlabel.tools.faults.evidence import Evidence, collect_evidence
from fedlabel.tools.faults.history import (
    Fault,
    HistoryFile,
    Stall,
    Upload,
    read_history,
    select_events,
)
from fedlabel.tools.faults.injection import Target
from fedlabel.tools.faults.network import Network
from fedlabel.tools.faults.testbed import read_sent_messages
from fedlabel.tools.faults.workload import StallError, Workload

_RECOVERY_TIMEOUT_SECONDS = 120.0
_MAX_EXTRA_FAULT_SECONDS = 2.0
_OVERLAP_COUNT = 3
_POLL_SECONDS = 0.1
_CLOCK_UPDATE_SECONDS = 0.5


class FaultRunner:
    def __init__(
        self,
        cluster: LocalCluster,
        history: HistoryFile,
        seed: int,
        report_progress: Callable[[str], object],
    ) -> None:
        self._cluster = cluster
        self._history = history
        self._random = random.Random(seed)
        self._report_progress = report_progress
        self._network = Network(cluster)
        self._clocks = ClusterClocks(cluster)
        self._workload = Workload(cluster, history, seed)
        self._evidence = Evidence()

    def run_faults(self, fault_names: Sequence[str]) -> Evidence | None:
        """Return the stored records, or `None` if the cluster stopped making progress."""
        with self._network.run_proxies(), self._cluster, contextlib.suppress(StallError):
            with self._workload.run_clients():
                self._workload.start_loop(self._clocks.advance_time, _CLOCK_UPDATE_SECONDS)
                self._wait_for_recovery()
                for number, name in enumerate(fault_names, 1):
                    self._report_progress(f"Fault {number} of {len(fault_names)}: {name}")
                    if name == OVERLAP:
                        self._run_overlap()
                    else:
                        self._run_fault(name)
                    self._wait_for_recovery()
            self._report_progress("Collecting the stored records")
            self._finish_history()
            self._read_stores(partial(collect_evidence, earlier=self._evidence))
            return self._evidence
        return None

    def _choose_target(self, kind: FaultKind) -> Target:
        nodes = kind.choose_nodes(self._cluster, self._random)
        return Target(self._cluster, self._network, self._clocks, self._random, nodes)

    @contextlib.contextmanager
    def _inject_fault(self, name: str, kind: FaultKind) -> Iterator[None]:
        target = self._choose_target(kind)
        # A recovery ends with a commit. The delay spreads faults over the steps of a round.
        time.sleep(self._random.uniform(0, _MAX_EXTRA_FAULT_SECONDS))
        start_time = time.time()
        with kind.inject_fault(target):
            try:
                yield
            finally:
                is_cut_off = kind.is_site_cut_off and name != OVERLAP
                self._history.append_event(
                    Fault(start_time, time.time(), name, target.site, (*target.nodes,), is_cut_off)
                )

    def _run_fault(self, name: str) -> None:
        kind = FAULT_KINDS[name]
        duration_seconds = kind.min_seconds + self._random.uniform(0, _MAX_EXTRA_FAULT_SECONDS)
        with self._inject_fault(name, kind):
            end_time = time.monotonic() + duration_seconds
            if kind.requires_progress:
                for _ in range(2):  # The first round began before the fault.
                    self._wait_for_commit(self._cluster.federation.timing.scoring_deadline_seconds)
            time.sleep(max(0.0, end_time - time.monotonic()))

    def _run_overlap(self) -> None:
        kinds = [kind for kind in FAULT_KINDS.values() if kind.can_overlap]
        with contextlib.ExitStack() as stack:
            for kind in self._random.choices(kinds, k=_OVERLAP_COUNT):
                stack.enter_context(self._inject_fault(OVERLAP, kind))
                stack.callback(time.sleep, self._random.uniform(0, _MAX_EXTRA_FAULT_SECONDS))

    def _wait_until(
        self,
        condition: str,
        is_reached: Callable[[], object],
        timeout_seconds: float = _RECOVERY_TIMEOUT_SECONDS,
    ) -> None:
        start_time, reason = time.time(), ""
        while time.time() < start_time + timeout_seconds:
            try:
                if is_reached():
                    return
            except UnavailableError as error:
                reason = f" ({error})"
            time.sleep(_POLL_SECONDS)
        self._history.append_event(Stall(start_time, time.time(), condition + reason))
        raise StallError

    def _retry_call(self, condition: str, function: Callable[[], object]) -> None:
        self._wait_until(condition, lambda: [function()])

    def _wait_for_commit(self, timeout_seconds: float) -> None:
        workload, round_index = self._workload, self._workload.committed_round_index
        self._wait_until(
            "a round commits", lambda: workload.committed_round_index > round_index, timeout_seconds
        )

    def _wait_for_recovery(self) -> None:
        """A second disk may fail only when every copy of the data has been restored."""
        self._retry_call("every node is healthy", self._cluster.wait_until_ready)
        self._wait_for_commit(_RECOVERY_TIMEOUT_SECONDS)
        for site in self._cluster.description.sites:
            is_replicated = partial(self._is_pool_replicated, site.name)
            self._wait_until(f"every shard of {site.name} has all its replicas", is_replicated)
        self._read_stores(self._evidence.read_logs)

    def _is_pool_replicated(self, site: str) -> bool:
        with self._cluster.create_site_client(site) as client:
            return not client.get_status()["pool"]["under_replicated_shard_count"]

    def _read_stores(self, read: Callable[[Store, Mapping[str, Store]], Awaitable[object]]) -> None:
        async def open_and_read() -> None:
            configs = {
                config.site: config
                for config in self._cluster.configs.values()
                if config.store_members
            }
            async with contextlib.AsyncExitStack() as stack:
                stores = {
                    site: await stack.enter_async_context(open_store(config))
                    for site, config in configs.items()
                }
                await read(stores[None], {site: store for site, store in stores.items() if site})

        self._retry_call("the stores are readable", lambda: asyncio.run(open_and_read()))

    def _finish_history(self) -> None:
        """Make every label due, probe for every uploaded frame, and add the sent messages."""
        with self._cluster.create_coordinator_client() as client:
            for _ in range(2):
                self._workload.run_round(client)
            round_index = self._workload.committed_round_index
            self._wait_until(
                "the last round is delivered", lambda: client.get_round(round_index)["is_delivered"]
            )
        uploads = select_events(read_history(self._history.path), Upload)
        batches = {(upload.site, upload.batch_id) for upload in uploads}
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda batch: self._workload.upload_batch(*batch), batches))
        for message in read_sent_messages(self._cluster):
            self._history.append_event(message)
