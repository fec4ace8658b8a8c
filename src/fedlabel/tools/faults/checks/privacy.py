"""P3: retries repeat their bytes, spend stays within the cap, and every sum has every site."""

from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np

from fedlabel.core import codec
from fedlabel.core.state import PublicState, apply_results
from fedlabel.services.site.records import EntryRecord, RestoreRecord
from fedlabel.services.site.state import SiteState
from fedlabel.tools.audit.charges import ChargeReplay
from fedlabel.tools.faults.checks.ordering import find_regressions
from fedlabel.tools.faults.checks.replay import Transition
from fedlabel.tools.faults.evidence import Evidence, SiteEvidence
from fedlabel.tools.faults.history import (
    Event,
    PrivacyRead,
    RosterChange,
    SentMessage,
    select_events,
)


def check_privacy(
    evidence: Evidence, transitions: Sequence[Transition], history: Sequence[Event]
) -> Iterator[str]:
    messages, reads = select_events(history, SentMessage), select_events(history, PrivacyRead)
    epsilon_cap = transitions[-1].after.get_federation().privacy.epsilon
    for name, site in evidence.sites.items():
        yield from _check_log(name, site, transitions)
        yield from _check_charges(name, site, transitions)
        yield from _check_messages(site, [message for message in messages if message.site == name])
        yield from _check_reports([read for read in reads if read.site == name], epsilon_cap)
    yield from _check_rosters(evidence, transitions, select_events(history, RosterChange))
    yield from _check_opened_sums(evidence, transitions)


def _check_log(name: str, site: SiteEvidence, transitions: Sequence[Transition]) -> Iterator[str]:
    counts, is_restored = Counter[int](), False
    for item in site.records:
        if not isinstance(item, EntryRecord):
            is_restored = isinstance(item, RestoreRecord)
        elif item.contribution or not is_restored:  # A restored site may repeat a closing entry.
            counts[item.entry.index] += 1
    digests = {item.entry.index: item.after.head_digest for item in transitions}
    for index, record in site.index_entry_records().items():
        if counts[index] > 1:
            yield f"{name} was charged {counts[index]} times for entry {index}"
        if codec.compute_digest(record.entry) != digests.get(index):
            yield f"{name} acted on an entry {index} that the alliance's log does not hold"


def _check_charges(
    name: str, site: SiteEvidence, transitions: Sequence[Transition]
) -> Iterator[str]:
    charges, public = ChargeReplay(SiteState()), PublicState()
    for record in site.records:
        if isinstance(record, EntryRecord) and record.entry.index < len(transitions):
            before, entry, *_ = transitions[record.entry.index]
            public = apply_results(before, entry)
        charges.add_record(public, record)
    for violation in charges.list_violations():
        yield f"{name} exceeded its share of the cap: {violation}"


def _check_messages(site: SiteEvidence, messages: Sequence[SentMessage]) -> Iterator[str]:
    records = site.index_entry_records()
    for message in set(messages):
        name, index = message.site, message.entry_index
        record = records.get(index)
        if record is None or message != SentMessage.from_reply(name, index + 1, record.message):
            yield f"{name} sent bytes for entry {index} that differ from its stored message"


def _check_reports(reads: Sequence[PrivacyRead], epsilon_cap: float) -> Iterator[str]:
    for read in reads:
        if read.epsilon_spent > epsilon_cap:
            yield f"{read.site} reported epsilon {read.epsilon_spent}, above its cap"
    for earlier, later in find_regressions(reads, lambda read: read.epsilon_spent):
        yield f"epsilon at {later.site} fell from {earlier.epsilon_spent} to {later.epsilon_spent}"


def _check_rosters(
    evidence: Evidence, transitions: Sequence[Transition], changes: Sequence[RosterChange]
) -> Iterator[str]:
    """Without a recorded change, every round must have every site."""
    rosters = [set(change.sites) for change in changes] or [set(evidence.sites)]
    for transition in transitions:
        if set(transition.site_names) not in rosters:
            yield f"round {transition.round_index} has a roster that no operator installed"


def _check_opened_sums(evidence: Evidence, transitions: Sequence[Transition]) -> Iterator[str]:
    records_by_site = {name: site.index_entry_records() for name, site in evidence.sites.items()}
    for transition in transitions:
        entry = transition.entry
        if not len(entry.total):
            continue
        index = entry.index - 1
        site_records = [records_by_site[name] for name in transition.site_names]
        messages = [records[index].message for records in site_records if index in records]
        is_complete = sum(len(message) > 0 for message in messages) == len(site_records)
        if not is_complete or np.any(np.sum(messages, axis=0).view(np.int64) != entry.total):
            yield f"the opened sum of entry {index} is not the sum of every site's stored message"
