"""The stored records against which a history is checked, with those that a restore discards."""

import functools
import itertools
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from fedlabel.core import codec
from fedlabel.core.accounts import ReducedWeights
from fedlabel.core.entries import Commit, Entry
from fedlabel.core.ledger import Draw
from fedlabel.core.lineage import Lineage
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.messages import Proposal
from fedlabel.core.state import PublicState, apply_action, apply_results
from fedlabel.services.coordinator.driver import open_alliance_log
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.labels.assignments import iterate_assignments
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.rounds.records import (
    EntryRecord,
    RestoreRecord,
    SiteRecord,
    SnapshotRecord,
)
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.pool.segment import Segment
from fedlabel.storage.store.interface import Store
from fedlabel.tools.faults.history import SentMessage


class Transition(NamedTuple):
    before: PublicState
    entry: Entry
    during: PublicState
    """The state in which the entry's action runs."""
    after: PublicState

    @property
    def round_index(self) -> int:
        return self.after.round_index

    @property
    def site_names(self) -> tuple[str, ...]:
        return self.after.get_federation().site_names

    @property
    def absent_sites(self) -> tuple[str, ...]:
        """The optional sites that this entry omits, if it opens a round."""
        return self.entry.opening.absent_sites if self.entry.opening else ()

    @property
    def omitted_sites(self) -> tuple[str, ...]:
        """Adds the sites that were suspended while they were unreachable."""
        file = self.after.federation_file
        return self.absent_sites + ((file and file.unreachable_sites) or ())

    @property
    def published_version(self) -> int | None:
        version = self.after.lineage.version
        return version if version != self.before.lineage.version else None

    @property
    def committed_query(self) -> DrawQuery | None:
        """The query of the draw that this entry commits."""
        return self.during.get_round().draw if isinstance(self.entry.action, Commit) else None


class CommittedDraw(NamedTuple):
    step: Transition
    """The commit."""
    query: DrawQuery
    draw: Draw
    frames: list[Frame]
    """Of the first units, which are those with a slot."""


def index_weights(table: Draw | ReducedWeights) -> dict[str, int]:
    """Return the weights by assignment id. A discarded unit has 0."""
    ids = map(format_assignment_id, table.units.tolist())
    return dict(zip(ids, table.weights.tolist(), strict=True))


@dataclass
class Generation:
    """What a site wrote between two replacements of its store."""

    records: list[SiteRecord] = field(default_factory=list)
    assignments: dict[str, Assignment] = field(default_factory=dict)
    unit_sequences: dict[int, int] = field(default_factory=dict)
    """The first upload of each unit in the pool. A restore may renumber them."""

    def add_segments(self, segments: Iterable[Segment]) -> None:
        for segment in segments:
            pairs = zip(segment.run_units.tolist(), segment.unit_sequences.tolist(), strict=True)
            self.unit_sequences.update(pairs)


@dataclass
class SiteEvidence:
    generations: list[Generation] = field(default_factory=lambda: [Generation()])
    classifier_digests: dict[int, set[bytes]] = field(default_factory=dict)
    lineages: set[Lineage] = field(default_factory=set)
    is_evicted: bool = False
    _next_index: int = 0
    """Of the first unread record in the store's current log."""

    @property
    def assignments(self) -> dict[str, Assignment]:
        return self.generations[-1].assignments

    def list_all_assignments(self) -> list[Assignment]:
        return [item for generation in self.generations for item in generation.assignments.values()]

    def has_lost_label(self, assignment: Assignment, losable_ids: Collection[str]) -> bool:
        """Return whether a restore has lost its label, and only an import may have replaced it.

        `losable_ids` is the site's result of `list_losable_ids`.
        """
        has_stored_label = assignment.label is not None and not assignment.is_imported
        if assignment.assignment_id not in losable_ids or assignment.history or has_stored_label:
            return False
        copies = (item.assignments.get(assignment.assignment_id) for item in self.generations)
        earlier = itertools.takewhile(lambda copy: copy is not assignment, copies)
        return any(
            assignment.label is None
            or all(answer.event_id != assignment.event_id for answer in copy.list_answers())
            for copy in earlier
            if copy and copy.label is not None
        )

    def iterate_records(self) -> Iterator[SiteRecord]:
        return itertools.chain(*(generation.records for generation in self.generations))

    def list_entry_records(self) -> list[EntryRecord]:
        return [record for record in self.iterate_records() if isinstance(record, EntryRecord)]

    def count_entries(self) -> int:
        """Return the length of the longest public log that the site has held."""
        snapshots = (item for item in self.iterate_records() if isinstance(item, SnapshotRecord))
        counts = [item.public_state.next_index for item in snapshots]
        counts += (item.proposal.entry.index + 1 for item in self.list_entry_records())
        return max(counts, default=0)

    def list_stored_draws(self) -> list[Draw]:
        """Include those of aborted and of open rounds."""
        parts = (record.contribution for record in self.list_entry_records())
        return [part.draw for part in parts if part and part.draw]

    def index_answers(self) -> dict[bytes, EntryRecord]:
        """Return the records that have a message, by the digest of their entry."""
        records = self.list_entry_records()
        return {item.proposal.digest: item for item in records if item.message is not None}

    def drop_unsent_answers(self, name: str, messages: Collection[SentMessage]) -> None:
        """A step may be answered again if a rollback lost its record before anything was sent."""
        for earlier, later in itertools.pairwise(self.generations):
            for last, first in zip(earlier.records[-1:], later.records, strict=False):
                if isinstance(last, EntryRecord) and isinstance(first, EntryRecord):
                    next_index = last.proposal.entry.index + 1
                    if (
                        last.message is not None
                        and last.proposal.digest == first.proposal.digest
                        and SentMessage.from_reply(name, next_index, last.message) not in messages
                    ):
                        earlier.records.pop()

    async def read_log(self, store: Store) -> None:
        log = open_site_log(store)
        async for record in log.read_records(self._next_index, await log.fetch_record_count()):
            self._next_index += 1
            self.generations[-1].records.append(record)

    async def read_store(self, store: Store) -> None:
        """Call while no server runs: at the end, and before the store's content is replaced."""
        await self.read_log(store)
        async for assignment in iterate_assignments(store, ""):
            self.assignments[assignment.assignment_id] = assignment
        models = ModelRegistry(store)
        for lineage in await models.list_lineages(await models.get_latest_version() or 0):
            digest = codec.compute_digest(await models.get_classifier(lineage.version))
            self.classifier_digests.setdefault(lineage.version, set()).add(digest)
            self.lineages.add(lineage)

    async def start_generation(self, store: Store) -> None:
        """Call after the store's content was replaced, and before a server starts."""
        log = open_site_log(store)
        # All other records come from an earlier generation, and were read there.
        count = await log.fetch_record_count()
        is_restored = count > 0 and isinstance(await log.read_record(count - 1), RestoreRecord)
        self._next_index = count - is_restored
        self.generations.append(Generation())


@dataclass
class Evidence:
    sites: dict[str, SiteEvidence] = field(default_factory=dict)
    _stored_proposals: list[Proposal] = field(default_factory=list)
    _next_index: int = 0

    @functools.cached_property
    def transitions(self) -> list[Transition]:
        """The replay of the hash chain that ends at the alliance's last entry."""
        records = [record for site in self.sites.values() for record in site.list_entry_records()]
        known = [*(record.proposal for record in records), *self._stored_proposals]
        proposals, chain = {item.digest: item for item in known}, self._stored_proposals[-1:]
        while chain and chain[-1].entry.index:
            chain.append(proposals[chain[-1].entry.previous_digest])
        state, transitions = PublicState(), []
        for proposal in reversed(chain):
            before, during = state, apply_results(state, proposal.entry)
            state = apply_action(during, proposal.entry, proposal.digest)
            transitions.append(Transition(before, proposal.entry, during, state))
        return transitions

    def list_received(self, name: str) -> list[Transition]:
        """Return the entries of the site's rounds that it has applied, or should have.

        A restore may skip entries. So may a site that never returns, if no round waits for it.
        """
        site, first_index, is_restored = self.sites[name], 0, False
        for record in site.iterate_records():
            if is_restored and isinstance(record, SnapshotRecord):
                first_index, is_restored = record.public_state.next_index, False
            is_restored |= isinstance(record, RestoreRecord)
        indexes = {record.proposal.entry.index for record in site.list_entry_records()}
        steps = [item for item in self.transitions if name in item.site_names]
        is_optional = steps and steps[-1].after.get_federation().get_member(name).is_optional
        may_be_away = is_optional or name in self.transitions[-1].omitted_sites or site.is_evicted
        end_index = site.count_entries() if may_be_away else len(self.transitions)
        indexes.update(range(first_index, end_index))
        return [item for item in steps if item.entry.index in indexes]

    def list_due_publications(self, name: str) -> list[Transition]:
        """Leave out those from an omission of the site until it is in a round again."""
        publications, is_omitted = [], False
        for item in self.transitions:
            is_omitted = name not in item.site_names and (is_omitted or name in item.omitted_sites)
            if item.published_version and not is_omitted:
                publications.append(item)
        return publications

    def list_draws(self, name: str) -> list[CommittedDraw]:
        """Return the draws with which the site answered a round that was then committed."""
        answers = self.sites[name].index_answers()
        return [
            CommittedDraw(step, query, record.contribution.draw, record.picks)
            for step in self.transitions
            if (query := step.committed_query)
            and (record := answers.get(step.before.head_digest))
            and record.contribution
            and record.contribution.draw
        ]

    def index_weights(self, name: str) -> dict[str, int]:
        """Return each drawn unit's weight. A restore may also apply a draw that was aborted."""
        site, weights = self.sites[name], dict[str, int]()
        drawn_ids = {key for draw in site.list_stored_draws() for key in index_weights(draw)}
        for record in site.iterate_records():
            if isinstance(record, SnapshotRecord):
                reduced = index_weights(record.ledger.reduced_weights)
                weights |= {key: reduced[key] for key in drawn_ids.intersection(reduced)}
        for item in self.list_draws(name):
            weights |= index_weights(item.draw)
        return weights

    async def read_alliance_log(self, store: Store, was_rebuilt: bool = False) -> None:
        """Add the new entries. Long runs call this repeatedly, because logs are truncated."""
        log = open_alliance_log(store)
        end_index = await log.fetch_record_count()
        start_index = end_index - 1 if was_rebuilt else self._next_index
        async for proposal in log.read_records(start_index, end_index):
            self._stored_proposals.append(proposal.remove_proof())
        self._next_index = end_index
