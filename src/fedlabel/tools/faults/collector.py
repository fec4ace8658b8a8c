"""Reads the evidence from the stores and workers of a running cluster."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.worker.client.pool_client import open_worker_links
from fedlabel.services.worker.manifest import ManifestStore
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.store.etcd import open_store
from fedlabel.storage.store.interface import Store
from fedlabel.tools.faults.evidence import Evidence, SiteEvidence
from fedlabel.tools.faults.layout import get_server

Retrier = Callable[[str, Callable[[], object]], None]
"""Repeats a function while it raises `UnavailableError`. The string describes its success."""


class Collector:
    def __init__(self, cluster: LocalCluster, retry_call: Retrier) -> None:
        self.evidence = Evidence()
        self._cluster = cluster
        self._retry_call = retry_call
        self._segment_names: set[str] = set()

    def get_site(self, name: str) -> SiteEvidence:
        return self.evidence.sites.setdefault(name, SiteEvidence())

    def read_logs(self) -> None:
        """Logs are truncated and pools are compacted, so call this after every fault."""
        self.read_alliance_log()
        for site in self._cluster.description.sites:
            self.read_site_log(site.name)
            self.read_pool(site.name)

    def read_alliance_log(self, was_rebuilt: bool = False) -> None:
        self._read_store(None, partial(self.evidence.read_alliance_log, was_rebuilt=was_rebuilt))

    def read_site_log(self, name: str) -> None:
        self._read_store(name, self.get_site(name).read_log)

    def read_site_store(self, name: str) -> None:
        self._read_store(name, self.get_site(name).read_store)

    def start_generation(self, name: str) -> None:
        self._read_store(name, self.get_site(name).start_generation)

    def read_pool(self, name: str) -> None:
        async def read_new_segments(store: Store) -> None:
            async with open_worker_links(get_server(self._cluster, name)) as links:
                manifest = await ManifestStore(store, links.get_worker_hosts).read()
                for file_name, workers in manifest.locate_files().items():
                    if file_name not in self._segment_names:
                        segment = Segment(await links.get_segment(workers, file_name))
                        self.get_site(name).generations[-1].add_segments([segment])
                        self._segment_names.add(file_name)

        self._read_store(name, read_new_segments)

    def _read_store(self, site: str | None, read: Callable[[Store], Awaitable[None]]) -> None:
        async def open_and_read() -> None:
            async with open_store(get_server(self._cluster, site)) as store:
                await read(store)

        condition = f"the records of {site or 'the coordinator'} are readable"
        self._retry_call(condition, lambda: asyncio.run(open_and_read()))
