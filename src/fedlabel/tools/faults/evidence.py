"""The stored records against which a history is checked."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, TypeVar

from fedlabel.core import codec
from fedlabel.core.entries import Entry
from fedlabel.services.coordinator.driver import open_alliance_log
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.assignments import ASSIGNMENT_PREFIX, Assignment
from fedlabel.services.site.records import AdoptionRecord, EntryRecord, SiteRecord
from fedlabel.services.site.state import open_site_log
from fedlabel.storage.store.interface import Store, iterate_items
from fedlabel.storage.store.log import ReplicatedLog

Record = TypeVar("Record")


async def _read_new_records(
    log: ReplicatedLog[Any, Record], records: list[Record], lost_count: int = 0
) -> None:
    async for record in log.read_records(len(records) - lost_count, await log.fetch_record_count()):
        records.append(record)


@dataclass
class SiteEvidence:
    records: list[SiteRecord] = field(default_factory=list)
    """In the order of their writes, including those that a restore has discarded."""
    assignments: dict[str, Assignment] = field(default_factory=dict)
    classifier_digests: dict[int, bytes] = field(default_factory=dict)
    lost_record_count: int = 0
    replaced_assignments: list[Assignment] = field(default_factory=list)
    """All assignments as they were before each restore."""
    is_evicted: bool = False

    def list_all_assignments(self) -> list[Assignment]:
        return [*self.replaced_assignments, *self.assignments.values()]

    def may_lack_entry(self, index: int) -> bool:
        """Return whether the site was evicted, or restored, before it could store the entry."""
        is_skipped = self.is_evicted or any(
            isinstance(item, AdoptionRecord)
            and item.public_state
            and item.public_state.next_index > index
            for item in self.records
        )
        return is_skipped and index not in self.index_entry_records()

    async def record_restore(self, store: Store, backup: Store) -> None:
        """Call before `backup` replaces the content of `store`."""
        await self.read_log(store)
        await self.read_outputs(store)
        self.replaced_assignments += self.assignments.values()
        self.lost_record_count = (
            len(self.records) - await open_site_log(backup).fetch_record_count()
        )

    async def read_log(self, store: Store) -> None:
        await _read_new_records(open_site_log(store), self.records, self.lost_record_count)

    def index_entry_records(self) -> dict[int, EntryRecord]:
        return {item.entry.index: item for item in self.records if isinstance(item, EntryRecord)}

    async def read_outputs(self, store: Store) -> None:
        items = [item async for item in iterate_items(store, ASSIGNMENT_PREFIX)]
        assignments = (codec.decode(item.value, Assignment) for item in items)
        self.assignments = {assignment.assignment_id: assignment for assignment in assignments}
        models = ModelRegistry(store)
        for lineage in await models.list_lineages(await models.get_latest_version() or 0):
            classifier = await models.get_classifier(lineage.version)
            self.classifier_digests[lineage.version] = codec.compute_digest(classifier)


@dataclass
class Evidence:
    """Every log from its first record."""

    entries: list[Entry] = field(default_factory=list)
    sites: dict[str, SiteEvidence] = field(default_factory=dict)

    async def read_logs(self, alliance_store: Store, site_stores: Mapping[str, Store]) -> None:
        """Add the new records. Long runs call this repeatedly, because logs are truncated."""
        await _read_new_records(open_alliance_log(alliance_store), self.entries)
        for name, store in site_stores.items():
            await self.sites.setdefault(name, SiteEvidence()).read_log(store)


async def collect_evidence(
    alliance_store: Store, site_stores: Mapping[str, Store], earlier: Evidence | None = None
) -> Evidence:
    """Read the stores. Clients must have stopped, and the last round must have been delivered."""
    evidence = earlier or Evidence()
    await evidence.read_logs(alliance_store, site_stores)
    for name, store in site_stores.items():
        await evidence.sites[name].read_outputs(store)
    return evidence
