"""Rebuilds the alliance store from the sites' copies of the public log.

The log resumes after the last entry that any site holds. The sites' stores are not changed, so a
repeated step gets its stored message, and a site refuses a wrong rebuild by its hash chain.
See journal/alliance-rebuild.md.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.core.lineage import Lineage
from fedlabel.core.messages import Proposal
from fedlabel.core.state import PublicState
from fedlabel.errors import ConflictError, InvalidInputError
from fedlabel.operations.backup.bulk_writes import delete_prefix, write_in_batches
from fedlabel.operations.migration.states import convert_checkpoint
from fedlabel.services.coordinator.driver import open_alliance_log
from fedlabel.services.coordinator.exchange import MAX_MISSING_ENTRY_COUNT
from fedlabel.services.coordinator.rounds import HISTORY_PREFIX, CurrentRound, RoundSummary
from fedlabel.services.protocol.models import ModelRegistry, create_lineage_writes
from fedlabel.services.site.rounds.records import EntryRecord
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.storage.node.checked_files import read_checked_file
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import LOG_PREFIX

# A restore adds two records that hold no entry.
_TAIL_RECORD_COUNT = MAX_MISSING_ENTRY_COUNT + 2


class Checkpoint(msgspec.Struct, frozen=True):
    """The end of one site's log. It holds only values that the coordinator knows."""

    site: str
    state: PublicState
    last_entries: list[Proposal]
    lineages: list[Lineage]
    format_version: Literal[4] = 4
    masking_keys: tuple[str, ...] = ()
    """Those of the installed federation file. The log has rotated keys only after a round."""


def read_checkpoint_file(path: Path) -> Checkpoint:
    return codec.decode(convert_checkpoint(read_checked_file(path, dict)), Checkpoint)


async def read_checkpoint(
    store: Store, site: str, federation: Federation | None = None
) -> Checkpoint:
    log = open_site_log(store)
    state = (await log.refresh()).public
    if log.state.is_upgrading:
        state = replace(state, round=None)
    records = await log.list_retained_records(
        log.record_count - _TAIL_RECORD_COUNT, log.record_count
    )
    entries = [record.proposal for record in records if isinstance(record, EntryRecord)]
    # A site can serve a version before it has stored the entry that publishes it.
    lineages = await ModelRegistry(store).list_lineages(state.lineage.version + 1)
    keys = tuple(member.masking_key for member in federation.members) if federation else ()
    return Checkpoint(site, state, entries, lineages, masking_keys=keys)


async def rebuild_alliance_store(
    store: Store, federation: Federation, checkpoints: Sequence[Checkpoint]
) -> PublicState:
    """Replace the log and the rounds. No coordinator may run. Repeat it after an interruption."""
    state = max((item.state for item in checkpoints), key=lambda state: state.next_index)
    _check_roster(federation, state, checkpoints)
    entries = _find_last_entries(state, checkpoints)
    _check_single_chain(state, entries, checkpoints)
    log = open_alliance_log(store)
    if (stored_count := await log.fetch_record_count()) > state.next_index:
        raise ConflictError(
            f"the alliance store has {stored_count} log entries and the checkpoints only "
            f"{state.next_index}; it needs no rebuild, or the checkpoints are out of date"
        )
    lineages = {lineage.version: lineage for item in checkpoints for lineage in item.lineages}
    writes = _create_round_writes(state, list(lineages.values()))
    for lineage in lineages.values():
        writes |= create_lineage_writes(lineage)
    await delete_prefix(store, LOG_PREFIX)
    await delete_prefix(store, HISTORY_PREFIX)
    await write_in_batches(store, writes)
    await log.initialize(state, state.next_index, entries)
    return state


def _check_roster(
    federation: Federation, state: PublicState, checkpoints: Sequence[Checkpoint]
) -> None:
    if state.federation is None:
        raise ConflictError("no site has a log entry, so there is nothing to rebuild")
    keys = {member.masking_key for member in federation.members}
    logged_keys = {member.masking_key for member in state.federation.members}
    latest = next(item for item in checkpoints if item.state is state)
    if keys.isdisjoint(logged_keys.union(latest.masking_keys)):
        raise InvalidInputError(
            f"the checkpoint of {latest.site} belongs to another federation; if all keys were "
            "rotated, install the current federation file there and export it again"
        )
    required = set(state.federation.site_names) - set(state.departed_sites)
    required.update(federation.required_site_names)
    if missing := required - {*federation.dropped_sites, *(item.site for item in checkpoints)}:
        raise InvalidInputError(
            f"the checkpoints of {', '.join(sorted(missing))} are missing; "
            "add them, or evict a site that will never return"
        )


def _find_last_entries(state: PublicState, checkpoints: Sequence[Checkpoint]) -> list[Proposal]:
    """Return the entries before `state` that a site may lack, oldest first."""
    known = {entry.digest: entry for item in checkpoints for entry in item.last_entries}
    entries: list[Proposal] = []
    digest = state.head_digest
    while digest in known and len(entries) < MAX_MISSING_ENTRY_COUNT:
        entries.insert(0, known[digest])
        digest = known[digest].entry.previous_digest
    return entries


def _check_single_chain(
    state: PublicState, entries: Sequence[Proposal], checkpoints: Sequence[Checkpoint]
) -> None:
    """A site that is further behind is joining or has regressed, which a round handles."""
    digests = {item.entry.index: item.entry.previous_digest for item in entries}
    digests[state.next_index] = state.head_digest
    for item in checkpoints:
        if digests.get(item.state.next_index) not in (None, item.state.head_digest):
            raise ConflictError(
                f"entry {item.state.next_index - 1} of {item.site} differs from that of another "
                "site; evict the sites of one side, and omit their checkpoints"
            )


def _create_round_writes(state: PublicState, lineages: Sequence[Lineage]) -> dict[str, bytes]:
    """The last round is undelivered, so a coordinator resumes it or repeats its end."""
    last_index = state.round_index
    tick = (state.round or state).time // state.get_federation().timing.round_seconds
    committed = set(state.lineage.rounds)
    published = {lineage.round_ranges[-1][1] - 1: lineage for lineage in lineages}
    writes: dict[str, bytes] = {}
    for index in range(last_index + 1):
        lineage = published.get(index)
        summary = RoundSummary(
            index,
            "committed" if index in committed else "aborted",
            is_scheduled=False,
            is_delivered=index < last_index,
            finished_at=lineage.published_at if lineage else None,
            model_version=lineage.version if lineage else None,
        )
        if index == last_index and state.round:
            summary = RoundSummary(index, "running", state.is_scheduled, is_rebuilt=True)
        writes |= CurrentRound(summary, (tick,)).create_writes(summary)
    return writes
