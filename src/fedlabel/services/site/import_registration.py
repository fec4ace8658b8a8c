"""Keeps a label import from giving a unit a second privacy budget, or from moving a slot."""

import asyncio
from collections.abc import Sequence

import numpy as np

from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.site.labels.imports import PendingDrawError
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.rounds.participant import Participant
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import Store

_DRAW_TIMEOUT_SECONDS = 10.0
_POLL_SECONDS = 0.05


async def _wait_for_draw_outcome(participant: Participant) -> SiteState:
    """Return a state without a pending padded draw.

    No unit pays for the noisy counts of an aborted draw, so its units must not affect an import.
    """
    get_time = asyncio.get_running_loop().time
    deadline = get_time() + _DRAW_TIMEOUT_SECONDS
    while True:
        state = await participant.log.refresh()
        if not ((draw := state.ledger.pending_draw) and draw.is_padded):
            return state
        if get_time() >= deadline:
            raise PendingDrawError(
                f"nothing was imported, because the draw of round {state.public.round_index} is "
                "neither committed nor aborted; repeat the import once that round has ended"
            )
        await asyncio.sleep(_POLL_SECONDS)


async def list_blocked_units(store: Store, participant: Participant) -> np.ndarray:
    """Return the units of padded draws that were discarded, or that no expert has claimed yet.

    A discarded unit has paid its training budget for its effect on other labels. A label for an
    unclaimed slot would make it a blank, and so change when the experts reach the later slots.
    """
    state = await _wait_for_draw_outcome(participant)
    reduced = state.ledger.reduced_weights
    parts = [reduced.units[reduced.weights == 0]]
    batch, has_backlog = state.public.batch, participant.name in state.public.backlogs
    # A backlog outlasts the batch of its draw, and the next batch may have no draw.
    if batch.padding != "none" or (batch.is_timed and has_backlog):
        parts.append((await read_index(store)).table.list_units("queued"))
    return np.concatenate(parts)


async def register_import(services: SiteServices, frames: Sequence[Frame]) -> list[int]:
    """Record the units of `frames` on the workers, and refuse those whose spend is unknown.

    Return those that have expired, so that the ledger has no charges of them.
    """
    units = await asyncio.to_thread(
        lambda: np.unique(np.fromiter((x.unit for x in frames), np.uint64))
    )
    await services.store.verify_watermarks()
    state = await services.participant.log.refresh()
    if state.restore and frames:
        raise UnavailableError("this site was restored, and imports no label until it has rejoined")
    sequences, ledger = await services.pool.register_units(units), state.ledger
    is_retired = (sequences > 0) & (sequences <= ledger.retired_sequence)
    is_retired |= np.isin(units, ledger.imported_units)
    if retired_units := units[is_retired & ~ledger.labels.find_rows(units)[1]].tolist():
        frame = next(frame for frame in frames if frame.unit == retired_units[0])
        raise ConflictError(
            f"nothing was imported, because {len(retired_units):,} rows, such as frame_id "
            f"{frame.frame_id!r}, belong to groups that this site held before its "
            "last restore, and that may have spent their privacy budget"
        )
    return list(units[(sequences > 0) & (sequences <= ledger.pins.sequences[0])].tolist())
