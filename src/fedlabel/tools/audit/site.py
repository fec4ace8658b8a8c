"""The audit of one site's own store and outbound logs."""

import hashlib
import math
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedlabel.core.masks import MaskingKey
from fedlabel.errors import FormatError
from fedlabel.services.site.rounds.outbound_log import OUTBOUND_LOG_NAME, OutboundRecord
from fedlabel.services.site.rounds.reports import PrivacyReport, create_privacy_report
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.storage.store.interface import Store
from fedlabel.tools.audit.replay import LogAuditor
from fedlabel.tools.audit.units import list_unit_violations


class SiteAudit(msgspec.Struct, frozen=True):
    first_entry_index: int
    """Earlier entries have been compacted, so their charges are taken from a snapshot."""
    stored_message_count: int
    sent_message_count: int
    """Of the outbound logs' vectors from `first_entry_index` on, retries included."""
    recomputed: PrivacyReport
    ledger: PrivacyReport
    violations: list[str]


def read_outbound_records(data_directories: Iterable[Path]) -> Iterator[OutboundRecord]:
    """Yield the complete lines of the site servers' current and rotated outbound logs."""
    for directory in data_directories:
        for path in directory.glob(f"{OUTBOUND_LOG_NAME}*"):
            for number, line in enumerate(path.read_bytes().split(b"\n")[:-1], start=1):
                try:
                    yield msgspec.json.decode(line, type=OutboundRecord)
                except msgspec.DecodeError as error:
                    raise FormatError(f"{path}, line {number}: {error}") from error


async def audit_site(
    store: Store, masking_keys: list[MaskingKey], outbound_records: Iterable[OutboundRecord] = ()
) -> SiteAudit:
    """Replay the site's retained log. It only reads, so rounds may run meanwhile."""
    # Read before the store, so that the store must already hold every one of these vectors.
    sent = [record for record in outbound_records if record.kind == "vector"]
    first_state, records = await open_site_log(store).read_history()
    auditor = LogAuditor(first_state, masking_keys)
    await auditor.check_records(store, records)
    state = auditor.state
    end_index = state.public.next_index if state.restore else math.inf
    sent = [
        record
        for record in sent
        if first_state.public.next_index < record.next_index <= end_index
        and record.next_index - 1 not in auditor.lost_indexes
    ]
    violations = auditor.list_violations() + [
        f"the vector sent for entry {record.next_index - 1} is not the stored message"
        for record in sent
        if auditor.message_digests.get(record.next_index - 1) != record.vector_digest
    ]
    violations += await list_unit_violations(store)
    settings = state.public.get_federation().privacy
    ledger = create_privacy_report(state.ledger, settings)
    recomputed = create_privacy_report(
        replace(state.ledger, max_charges=auditor.charges.get_max_charges()), settings
    )
    if recomputed.epsilon_spent > ledger.epsilon_spent:
        violations.append(
            f"the ledger reports epsilon {ledger.epsilon_spent}, but the log gives "
            f"{recomputed.epsilon_spent}"
        )
    # The empty answer that ends a round without picks is sent as an acknowledgement.
    empty_digest = hashlib.sha256().hexdigest()
    stored_count = sum(digest != empty_digest for digest in auditor.message_digests.values())
    counts = first_state.public.next_index, stored_count, len(sent)
    return SiteAudit(*counts, recomputed, ledger, violations)
