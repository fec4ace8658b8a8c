"""The stored records against which a history is checked."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, TypeVar

from fedlabel import codec
from fedlabel.coordinator.driver import open_alliance_log
from fedlabel.protocol.entries import Entry
from fedlabel.protocol.models import ModelRegistry
from fedlabel.site.assignments import ASSIGNMENT_PREFIX, Assignment
from fedlabel.site.records import EntryRecord, SiteRecord
from fedlabel.site.state import open_site_log
from fedlabel.store.interface import Store, iterate_items
from fedlabel.store.log import ReplicatedLog

Record = TypeVar("Record")


async def _read_new_records(log: ReplicatedLog[Any, Record], records: list[Record]) -> None:
    async for record in log.read_records(len(records), await log.fetch_record_count()):
        records.append(record)


@dataclass
class SiteEvidence:
    records: list[SiteRecord] = field(default_factory=list)
    assignments: dict[str, Assignment] = field(default_factory=dict)
    classifier_digests: dict[int, bytes] = field(default_factory=dict)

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
    """Every log from its first record. The checker assumes that the roster never changes."""

    entries: list[Entry] = field(default_factory=list)
    sites: dict[str, SiteEvidence] = field(default_factory=dict)

    async def read_logs(self, alliance_store: Store, site_stores: Mapping[str, Store]) -> None:
        """Add the new records. Long runs call this repeatedly, because logs are truncated."""
        await _read_new_records(open_alliance_log(alliance_store), self.entries)
        for name, store in site_stores.items():
            site = self.sites.setdefault(name, SiteEvidence())
            await _read_new_records(open_site_log(store), site.records)


async def collect_evidence(
    alliance_store: Store, site_stores: Mapping[str, Store], earlier: Evidence | None = None
) -> Evidence:
    """Read the stores. Clients must have stopped, and the last round must have been delivered."""
    evidence = earlier or Evidence()
    await evidence.read_logs(alliance_store, site_stores)
    for name, store in site_stores.items():
        await evidence.sites[name].read_outputs(store)
    return evidence
