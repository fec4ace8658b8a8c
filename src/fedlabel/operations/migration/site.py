"""Migrates a site store of release 0.1.0, or a backup of one. Only its log has changed format."""

import numpy as np
from msgspec.structs import replace

from fedlabel.core.state import Round
from fedlabel.operations.migration.old_ledger import OldSiteState
from fedlabel.operations.migration.old_log import read_log
from fedlabel.operations.migration.startup import find_old_head, serve_and_migrate
from fedlabel.operations.migration.states import convert_ledger, convert_public_state
from fedlabel.services.coordinator.exchange import MAX_MISSING_ENTRY_COUNT
from fedlabel.services.site.assignments import (
    Assignment,
    format_assignment_id,
    read_assignments,
    update_assignments,
)
from fedlabel.services.site.restore import create_restore_record
from fedlabel.services.site.server import run_site_server
from fedlabel.services.site.state import SiteState, apply_record, open_site_log
from fedlabel.storage.node.config import NodeConfig
from fedlabel.storage.store.interface import Store


async def run_migrating_server(config: NodeConfig) -> None:
    await serve_and_migrate(config, run_site_server, migrate_site_store)


async def migrate_site_store(store: Store) -> None:
    log = open_site_log(store)
    while found := await find_old_head(store):
        head, revision = found
        old, records = await read_log(store, head, OldSiteState)
        for record in records:
            old.apply_record(record)
        # The next index, so that an old snapshot at the head is deleted with its label features.
        await log.initialize(await _convert_state(store, old), head.record_count + 1, [], revision)
    await log.delete_compacted()


async def _convert_state(store: Store, old: OldSiteState) -> SiteState:
    state = SiteState()
    if old.public.federation:
        public = convert_public_state(old.public, MAX_MISSING_ENTRY_COUNT)
        await _copy_label_features(store, old)
        units = np.union1d(old.labels.units, old.unpublished_units).tolist()
        assignments = await read_assignments(store, list(map(format_assignment_id, units)))
        ledger = convert_ledger(old, public, assignments)
        if current := old.public.round:
            # A restore must know whether labels were cut off. The snapshot ends this round.
            ended = Round(
                current.time, 0, False, False, None, has_label_step=current.has_label_step
            )
            public = replace(public, round=ended)
        state = SiteState(public, ledger, is_upgrading=True)
    if old.restored_sequence is None:
        return state
    return apply_record(state, await create_restore_record(store, state, old.restored_sequence))


async def _copy_label_features(store: Store, old: OldSiteState) -> None:
    """Training now reads features from the assignments, which release 0.1.0 emptied."""
    assignment_ids = map(format_assignment_id, old.labels.units.tolist())
    features = dict(zip(assignment_ids, old.labels.features, strict=True))

    def add_features(assignment_id: str, stored: Assignment | None) -> Assignment | None:
        if stored is None or stored.state != "labeled" or len(stored.frame.features):
            return None
        return replace(stored, frame=replace(stored.frame, features=features[assignment_id]))

    await update_assignments(store, list(features), add_features)
