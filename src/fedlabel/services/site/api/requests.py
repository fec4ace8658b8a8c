"""Operators' requests that the experts label chosen packs. The next draws queue them."""

from datetime import datetime
from typing import Annotated, Literal

import msgspec
import numpy as np

from fedlabel.core.mechanisms.draw import ConfirmationQuery
from fedlabel.errors import ConflictError, InvalidInputError, UnavailableError
from fedlabel.services.site.api.services import SiteApi
from fedlabel.services.site.labels.events import format_assignment_id
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.queue import requests
from fedlabel.services.site.queue.requests import LabelRequest
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.documents import convert_time
from fedlabel.services.web.endpoints import OPERATOR, Page, WritePolicy, endpoint
from fedlabel.storage.pool.frame_index import hash_frame_ids
from fedlabel.storage.pool.hash_segment import NO_HASHES
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.lookup import Probe

Refusal = Literal["not_found", "used", "expired", "quota"]
_REASONS: dict[Refusal, str] = {
    "not_found": "the pool has no such pack or frame",
    "used": "the pack has been drawn, discarded, imported or erased",
    "expired": "the pack has left the pool",
    "quota": "daily_request_quota is used up, by today's requests or by those that still wait",
}


class PackChoice(msgspec.Struct, frozen=True):
    """At least one id. Without `frame_id`, experts see the frame that the model ranks first."""

    group_id: str | None = None
    frame_id: str | None = None


class PackChoices(msgspec.Struct, frozen=True):
    """If the quota does not suffice, the first ones are accepted."""

    items: Annotated[list[PackChoice], msgspec.Meta(min_length=1, max_length=1000)]


class ChoiceResult(PackChoice, frozen=True):
    """`refusal` and `reason` are null if the pack now waits for a draw, as `assignment_id`."""

    assignment_id: str | None = None
    refusal: Refusal | None = None
    reason: str | None = None


class ChoiceResults(msgspec.Struct, frozen=True):
    items: list[ChoiceResult]
    remaining_quota: int


class WaitingRequest(msgspec.Struct, frozen=True):
    assignment_id: str
    requested_by: str
    requested_at: datetime | None


class RequestApi(SiteApi):
    @endpoint(
        "POST", "/v1/queue/requests", OPERATOR, write_policy=WritePolicy(requests.DAY_COUNT_KEY)
    )
    async def add_requests(self, account: Account, body: PackChoices) -> ChoiceResults:
        """Have the next draws queue these packs, within `daily_request_quota`."""
        services, choices = self._services, body.items
        if not all(item.group_id or item.frame_id for item in choices):
            raise InvalidInputError("each item needs a group_id or a frame_id")
        quota = self._get_quota()
        await services.participant.wait_for_punctual_round()  # Its draw may take these units.
        units = await self._find_units(choices)
        distinct_units = np.unique(np.array(list(filter(None, units)), np.uint64))
        probed = await services.pool.probe_hashes(Probe(NO_HASHES, distinct_units))
        sequences = dict(zip(distinct_units.tolist(), probed.unit_sequences.tolist(), strict=True))
        hashes, now = hash_frame_ids([item.frame_id or "" for item in choices]), services.clock()
        candidates = [
            LabelRequest(
                unit,
                hashes.item(row) if choices[row].frame_id else 0,
                sequences.get(unit, 0),
                account.name,
                now,
                row,
            )
            for row, unit in enumerate(units)
        ]
        stored = await requests.list_requests(services.store)
        refusals = await self._find_refusals(stored + candidates)
        await requests.delete_requests(services.store, refusals.keys() & {x.unit for x in stored})
        eligible = [item for item in candidates if item.unit not in refusals]
        addition = await requests.add_requests(services.store, eligible, quota, now)
        results = []
        for choice, unit in zip(choices, units, strict=True):
            ids, refusal = (choice.group_id, choice.frame_id), refusals.get(unit, "quota")
            results.append(
                ChoiceResult(*ids, format_assignment_id(unit))
                if unit in addition.waiting_units
                else ChoiceResult(*ids, None, refusal, _REASONS[refusal])
            )
        return ChoiceResults(results, addition.remaining_count)

    @endpoint("GET", "/v1/queue/requests", OPERATOR)
    async def list_requests(self) -> Page[WaitingRequest]:
        """List the requests that still wait for a draw, oldest first."""
        stored = await requests.list_requests(self._services.store)
        refusals = await self._find_refusals(stored)
        items = [
            WaitingRequest(
                format_assignment_id(item.unit), item.requested_by, convert_time(item.requested_at)
            )
            for item in stored
            if item.unit not in refusals
        ]
        return Page(items, None)

    def _get_quota(self) -> int:
        federation, name = self._services.get_federation(), self._services.participant.name
        if not federation.request_quota:
            raise ConflictError(
                "the federation reserves no slots for requests; run `fedlabel federation set-quota "
                "FILE 5`, and then `fedlabel federation install FILE` at every organization"
            )
        if not any(site.name == name for site in federation.select_active().staffed_members):
            raise ConflictError("this site has no experts, is suspended, or has left the alliance")
        return federation.request_quota

    async def _find_units(self, choices: list[PackChoice]) -> list[int]:
        """Return 0 for a frame that the pool lacks, or holds in another group."""
        frame_ids = [item.frame_id for item in choices if item.frame_id]
        found = await self._services.pool.find_frames(frame_ids) if frame_ids else []
        frames = {frame.frame_id: frame for frame in found}

        def find_unit(choice: PackChoice) -> int:
            if not choice.frame_id:
                return hash_unit("", choice.group_id)
            frame = frames.get(choice.frame_id)
            return frame.unit if frame and choice.group_id in (None, "", frame.group_id) else 0

        return list(map(find_unit, choices))

    async def _find_refusals(self, items: list[LabelRequest]) -> dict[int, Refusal]:
        """Return by unit why no draw can queue it."""
        state = await self._services.participant.log.refresh()
        if state.restore:
            raise UnavailableError("this site was restored, and takes requests once it rejoins")
        units = np.array([item.unit for item in items], np.uint64)
        is_used = (await read_index(self._services.store)).table.find_rows(units)[1]
        first_sequence, used_units = _find_pool_limits(state, self._services.participant.name)
        is_used |= np.isin(units, used_units)
        return {
            item.unit: "used" if is_used[row] else "expired" if item.sequence else "not_found"
            for row, item in enumerate(items)
            if is_used[row] or item.sequence < first_sequence
        }


def _find_pool_limits(state: SiteState, site_name: str) -> tuple[int, np.ndarray]:
    """Return the first upload that draws can read, and the units that they cannot.

    A pending draw's units are not among those, since no unit pays for it if it is aborted.
    """
    public, ledger = state.public, state.ledger
    if public.federation is None or site_name not in public.federation.site_names:
        return ledger.retired_sequence + 1, NO_HASHES
    first_sequence, _ = ledger.get_sequence_range(public, site_name, ConfirmationQuery())
    return first_sequence, ledger.list_excluded_units(public)
