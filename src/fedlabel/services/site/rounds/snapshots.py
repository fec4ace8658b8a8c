"""Snapshot installation, for a site that joins, resumes, was restored or was upgraded."""

from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Step
from fedlabel.core.ledger import Ledger
from fedlabel.core.messages import SyncRequest
from fedlabel.core.snapshots import find_departure_tail, has_missed_last_commit
from fedlabel.core.state import PublicState, move_budget
from fedlabel.learning.settings import export_classifier
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.labels.guards import DEPARTURE_KEY
from fedlabel.services.site.labels.training import publish_labels
from fedlabel.services.site.ledger_recovery import recover_ledger
from fedlabel.services.site.rounds.records import SnapshotRecord
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.services.site.slot_queue import raise_claim_count
from fedlabel.storage.store.interface import Store


def has_lost_steps(site_name: str, state: SiteState, request: SyncRequest) -> bool:
    """Return whether a restored site may have answered a step that its log lacks."""
    assert request.snapshot is not None
    public = request.snapshot.state
    members = public.federation.site_names if public.federation else ()
    former_members = *public.departure_indexes, *public.lineage.sites  # Format 1 lacks the indexes.
    if not (state.has_entries or site_name in members or site_name in former_members):
        return False  # It has never been in a round.
    next_index, entries = state.public.next_index, [item.entry for item in request.proposals]
    ends = [
        item for item in entries if item.index >= next_index and not isinstance(item.action, Step)
    ]
    return state.restore is not None and next_index + len(ends) < request.snapshot.state.next_index


def create_departure_writes(site_name: str, public: PublicState) -> dict[str, bytes | None]:
    """Make a site in the roster of `public` accept labels if a later round will train on them."""
    if not (public.federation and site_name in public.federation.site_names):
        return {}
    has_departed = site_name in public.departed_sites
    return {DEPARTURE_KEY: codec.encode(public.next_index) if has_departed else None}


async def _count_lost_claims(
    store: Store, site_name: str, ledger: Ledger, public: PublicState, now: float
) -> None:
    """Count as claimed every frame that the experts could have claimed before a restore."""
    site, frame_count = public.budget.get_site(site_name), ledger.get_day_counts(public).frame_count
    claim_count = min(site.claim_count, site.backlog_count + frame_count)
    await raise_claim_count(store, public.budget.day, claim_count)
    # Experts can claim the backlog from 00:00 UTC, before a round has started the day's period.
    if (budget := move_budget(public, int(now))).day > public.budget.day:
        await raise_claim_count(store, budget.day, budget.get_site(site_name).claim_count)


async def prepare_installation(
    store: Store,
    site_name: str,
    state: SiteState,
    request: SyncRequest,
    is_attested: bool,
    now: float,
) -> SnapshotRecord:
    """Write what the skipped commits would have written, and return the record to append."""
    assert request.snapshot is not None
    public, ledger, version = request.snapshot.state, state.ledger, state.public.lineage.version
    if public.lineage.version > version:
        models = ModelRegistry(store)
        if await models.get_latest_version() != public.lineage.version:
            await models.save_version(public.published_lineage, export_classifier(public))
        # An aborted round gives a label its account, but the next version may omit the site.
        if public.find_site_version(site_name, version + 1) == version + 1:
            await publish_labels(store, ledger.labels, version + 1)
    if has_lost_steps(site_name, state, request) or not is_attested:
        current = public
        if public.federation is None and request.opening:  # The log is empty.
            current = replace(public, federation=public.resolve_roster(request.opening)[0])
        # The coordinator's value is unsigned, so it is used only if the site's log lacks the join.
        has_joined = site_name in state.public.lineage.sites
        min_version = 0 if has_joined else request.snapshot.first_site_version
        ledger = await recover_ledger(
            store, site_name, state, current, request.proposals, is_attested, min_version
        )
    elif has_missed_last_commit(state.public, public, site_name):
        ledger = ledger.close_round(state.public, is_committed=True)
    elif find_departure_tail(state.public, public, site_name):  # It has applied any commit.
        ledger = ledger.close_round(state.public, is_committed=False)
    if state.restore and state.restore.replica:  # The site may have reported either spend.
        for source in state.ledger, state.restore.replica.ledger:
            for purpose, charge in source.max_charges.items():
                ledger = ledger.raise_max_charge(purpose, charge)
    if state.restore and public.federation:
        await _count_lost_claims(store, site_name, ledger, public, now)
    return SnapshotRecord(public, ledger, is_attested)
