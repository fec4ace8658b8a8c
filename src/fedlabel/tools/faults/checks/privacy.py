"""P3: retries repeat their bytes, spend stays within the cap, and every sum has every site."""

from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np

from fedlabel.core.entries import Abort
from fedlabel.tools.faults.checks.charges import UnitCharges
from fedlabel.tools.faults.checks.rosters import check_noise, check_rosters
from fedlabel.tools.faults.evidence import Evidence, SiteEvidence, Transition
from fedlabel.tools.faults.history import (
    Event,
    PrivacyRead,
    RosterChange,
    SentMessage,
    find_regressions,
    select_events,
)


def check_privacy(evidence: Evidence, history: Sequence[Event]) -> Iterator[str]:
    messages, reads = select_events(history, SentMessage), select_events(history, PrivacyRead)
    transitions = evidence.transitions
    epsilon_cap = transitions[-1].after.get_federation().privacy.epsilon
    for name, site in evidence.sites.items():
        charges = UnitCharges(name, evidence)
        yield from charges.list_violations()
        yield from _check_log(name, site, transitions)
        yield from _check_messages(name, site, {item for item in messages if item.site == name})
        site_reads = [read for read in reads if read.site == name]
        yield from _check_reports(site_reads, charges.compute_max_epsilon(), epsilon_cap)
    yield from check_rosters(evidence, select_events(history, RosterChange))
    yield from check_noise(evidence)
    yield from _check_opened_sums(evidence)


def _check_log(name: str, site: SiteEvidence, transitions: Sequence[Transition]) -> Iterator[str]:
    records, digests = site.list_entry_records(), {item.after.head_digest for item in transitions}
    counts = Counter(item.proposal.entry.index for item in records if item.message is not None)
    for index, count in counts.items():
        if count > 1:
            yield f"{name} was charged {count} times for entry {index}"
    # A rebuild omits an evicted site, which alone may have received the last entry.
    for record in records[:-1] if site.is_evicted else records:
        if record.proposal.digest not in digests:
            index = record.proposal.entry.index
            yield f"{name} acted on an entry {index} that the alliance's log does not hold"


def _check_messages(name: str, site: SiteEvidence, messages: set[SentMessage]) -> Iterator[str]:
    stored = {
        SentMessage.from_reply(name, record.proposal.entry.index + 1, record.message)
        for record in site.list_entry_records()
        if record.message is not None
    }
    for sent in messages - stored:
        yield f"{name} sent bytes for entry {sent.entry_index} that differ from its stored message"


def _check_reports(
    reads: Sequence[PrivacyRead], true_epsilon: float, epsilon_cap: float
) -> Iterator[str]:
    for read in reads:
        if read.epsilon_spent > epsilon_cap:
            yield f"{read.site} reported epsilon {read.epsilon_spent}, above its cap"
        if read.is_final and read.epsilon_spent < true_epsilon:
            yield f"{read.site} reported epsilon {read.epsilon_spent}, but spent {true_epsilon}"
    for earlier, later in find_regressions(reads, lambda read: read.epsilon_spent):
        yield f"epsilon at {later.site} fell from {earlier.epsilon_spent} to {later.epsilon_spent}"


def _check_opened_sums(evidence: Evidence) -> Iterator[str]:
    answers = {name: site.index_answers() for name, site in evidence.sites.items()}
    for item in evidence.transitions:
        entry = item.entry
        if item.before.pending_query is None or isinstance(entry.action, Abort):
            continue
        records = [answers[name].get(entry.previous_digest) for name in item.site_names]
        messages = [record.message for record in records if record and record.message is not None]
        total = np.sum(messages, axis=0, dtype=np.uint64).view(np.int64)
        if len(messages) < len(records) or not np.array_equal(total, entry.total):
            yield f"the sum in entry {entry.index} is not the sum of every site's stored message"
