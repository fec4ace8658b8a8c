"""Converts the replayed states of both old formats. docs/upgrading.md has the argument."""

from msgspec.structs import replace

from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.state import PublicState
from fedlabel.learning.sections import write_sections
from fedlabel.learning.settings import compute_learner_settings
from fedlabel.operations.migration.learner import convert_classifier, convert_learner_state
from fedlabel.services.coordinator.exchange import MAX_MISSING_ENTRY_COUNT
from fedlabel.services.site.state import SiteState


def convert_public_state(old: PublicState, lag: int = MAX_MISSING_ENTRY_COUNT) -> PublicState:
    """Return `old` without its open round. A member may lack its last `lag` entries."""
    state, batch, version = replace(old, unconfirmed_arrays={}), old.batch, old.lineage.version
    if old.next_index <= lag:  # A member without entries accepts no model.
        state = replace(state, learner={}, published_arrays={})
    elif old.get_federation().learner == "default":  # A plugin converts in its `update_state`.
        settings = compute_learner_settings(old.get_federation())
        learner = convert_learner_state(old.learner, settings, version)
        published = convert_classifier(old.revert_learner(old.published_arrays if version else {}))
        state = replace(state, learner=learner, published_arrays=dict(write_sections(*published)))
    if version and batch.is_closed:  # A site may lack the entry that opened the barrier's sum.
        batch = replace(batch, is_closed=False, next_test_time=max(batch.deadline, old.time))
    return replace(
        state,
        first_index=old.next_index,
        min_member_index=max(old.min_member_index, old.next_index - lag),
        round=None,
        pending_query=None,
        batch=replace(batch, failed_test_count=0, doubling_count=0),
        budget=old.budget.start_period(old.budget.day),
    )


def convert_site_state(old: SiteState) -> SiteState:
    if old.public.federation is None:
        return old
    ledger, picks, next_version = old.ledger, old.ledger.reserved, old.public.lineage.version + 1
    if len(picks.units):  # Their commit may have been applied in part, so they pay for both ends.
        ledger = ledger.close_round(old.public, is_committed=False)
        budget = compute_budgets(old.public.federation.privacy)[Purpose.BARRIER]
        ledger = ledger.raise_max_charge(Purpose.BARRIER, budget)
    ledger = replace(
        ledger,
        units=ledger.units.add_step(old.public.round_index, picks.units, 0 * picks.charges, True),
        first_retained_version=int(ledger.labels.versions.min(initial=next_version)),
    )
    # A restore must know whether the open round has cut off labels. The snapshot ends that round.
    public = replace(convert_public_state(old.public), round=old.public.round)
    return replace(old, public=public, ledger=ledger, message=None, picks=[], is_upgrading=True)
