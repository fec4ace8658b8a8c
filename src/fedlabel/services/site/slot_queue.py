"""The site's slots in their secret order, and the turns in which the experts take them.

A slot is written once, after its assignment, and never changes. If its assignment is no longer
queued, as after an erasure, the slot is a blank. So nothing that concerns one unit moves another.
One record counts the turns, and every claim compares its revision.
"""

import asyncio
import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.day_counter import DayCounter
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.state import PublicState
from fedlabel.core.validation import MAX_CLOCK_SKEW_SECONDS
from fedlabel.services.site.queue.picks import cancel_unanswered_picks
from fedlabel.storage.store.interface import ABSENT, Item, Store, split_writes

SLOT_PREFIX = "labeling/slots/"
TURNS_KEY = "labeling/turns"
_RETAINED_DAY_COUNT = 8
_MAX_NIGHT_SECONDS = 20 * 3600
"""A longer time between two claims may be a correction of the clock."""
_COUNT_PAGE_SIZE = 1000


class Slot(msgspec.Struct, frozen=True, array_like=True):
    assignment_id: str
    """Empty for a slot that was drawn as a blank. Any other counts against `claim_allowance`."""
    claim_allowance: int
    frame_seconds: float
    """0 for a manual round, whose blanks take no turn."""
    slack_seconds: float = 0.0
    """A claim that is at most this late keeps its expert's schedule."""


class Turns(msgspec.Struct, frozen=True):
    """An expert's turns are scheduled `frame_seconds` apart, from their first claim on.

    After a slow frame, the expert can catch up. The barrier reads only the scheduled times.
    """

    last_slot_key: str = ""
    claims: DayCounter = DayCounter()
    claimed_at: float = 0.0
    """The scheduled time of the latest turn."""
    frame_seconds: float = 0.0
    turn_times: dict[str, float] = {}
    """That of the last turn of each expert who may still continue their schedule."""
    slack_seconds: float = 0.0

    @property
    def finished_at(self) -> float:
        """The time by which an expert who is within the slack has answered the latest turn."""
        return self.claimed_at + self.frame_seconds + self.slack_seconds

    def _get_claims(self, now: float) -> DayCounter:
        is_jump = now - self.claimed_at > _MAX_NIGHT_SECONDS
        return self.claims.move_to_day(int(now // SECONDS_PER_DAY), is_jump, _RETAINED_DAY_COUNT)

    def count_remaining_claims(self, slot: Slot, now: float) -> int:
        """Return what is left of the UTC day's allowance."""
        return max(0, slot.claim_allowance - self._get_claims(now).count)

    def _is_on_schedule(self, expert: str, now: float) -> bool:
        """A turn that lies further ahead than the clocks may differ had a wrong time."""
        elapsed_seconds = now - self.turn_times.get(expert, -math.inf)
        return -MAX_CLOCK_SKEW_SECONDS <= elapsed_seconds <= self.frame_seconds + self.slack_seconds

    def _get_turn_time(self, expert: str, now: float) -> float:
        is_on_schedule = self._is_on_schedule(expert, now)
        return self.turn_times[expert] + self.frame_seconds if is_on_schedule else now

    def compute_wait_seconds(self, expert: str, now: float) -> float:
        return max(0.0, self._get_turn_time(expert, now) - now)

    def add_turn(self, slot_key: str, slot: Slot, expert: str, now: float) -> "Turns":
        times = {
            name: time for name, time in self.turn_times.items() if self._is_on_schedule(name, now)
        }
        times |= {expert: self._get_turn_time(expert, now)} if slot.frame_seconds else {}
        claims = self._get_claims(now).add_count(bool(slot.assignment_id))
        claimed_at = max(times.values(), default=now)
        return Turns(slot_key, claims, claimed_at, slot.frame_seconds, times, slot.slack_seconds)


class SlotProgress(NamedTuple):
    slot_count: int
    """The slots that no expert has taken."""
    today_count: int
    """Those of them that the day's allowance still admits."""


def decode_turns(item: Item | None) -> Turns:
    return codec.decode(item.value, Turns) if item else Turns()


def _format_slot_key(round_index: int, position: int) -> str:
    return f"{SLOT_PREFIX}{round_index:012d}/{position:06d}"


async def write_slots(store: Store, round_index: int, slots: Sequence[Slot]) -> None:
    """Write in order, so that no claim passes a missing slot. A repetition changes nothing."""
    keys = [_format_slot_key(round_index, position) for position in range(len(slots))]

    async def delete_taken_slots() -> None:
        if last_key := decode_turns(await store.get(TURNS_KEY)).last_slot_key:
            await store.delete_range(SLOT_PREFIX, last_key + "~")

    async def write_new_slots() -> None:
        for writes in split_writes(dict(zip(keys, map(codec.encode, slots), strict=True))):
            await store.commit({}, writes)

    await asyncio.gather(delete_taken_slots(), write_new_slots())


async def read_slot_progress(store: Store, now: float) -> SlotProgress:
    turns, slot_count, today_count, frame_count = decode_turns(await store.get(TURNS_KEY)), 0, 0, 0
    after = turns.last_slot_key
    while items := await store.list_items(SLOT_PREFIX, after=after, limit=_COUNT_PAGE_SIZE):
        for slot in (codec.decode(item.value, Slot) for item in items):
            slot_count, frame_count = slot_count + 1, frame_count + bool(slot.assignment_id)
            today_count += frame_count <= turns.count_remaining_claims(slot, now)
        after = items[-1].key
    return SlotProgress(slot_count, today_count)


async def cancel_batch(store: Store, public: PublicState, site_name: str) -> int:
    """Cancel the unanswered picks, and return their number. Their slots become blanks.

    A site that is leaving, or that has no experts, drops its slots instead.
    """
    # An open round may queue the frames of the next batch.
    count = await cancel_unanswered_picks(store, public.round_index - (public.round is not None))
    is_staffed = any(site.name == site_name for site in public.get_federation().staffed_members)
    if site_name in public.leaving_sites or not is_staffed:
        await store.delete_range(
            SLOT_PREFIX, _format_slot_key(public.batch.draw_round_index + 1, 0)
        )
    return count


async def list_next_assignment_ids(store: Store, slot_count: int) -> list[str]:
    """Return those of the next `slot_count` slots, in the order of their turns."""
    after = decode_turns(await store.get(TURNS_KEY)).last_slot_key
    items = await store.list_items(SLOT_PREFIX, after=after, limit=slot_count)
    return list(filter(None, (codec.decode(item.value, Slot).assignment_id for item in items)))


async def has_taken_all_slots(store: Store, test: BarrierQuery, prepared_revision: int) -> bool:
    """Return whether the last slot was finished at the test's public time, answered or not.

    The clocks of all sites agreed at `prepared_revision`. So a turn that precedes it, and has a
    much later time, is from a server whose clock was ahead.
    """
    turns = decode_turns(item := await store.get(TURNS_KEY))
    if await store.list_items(SLOT_PREFIX, after=turns.last_slot_key, limit=1):
        return False
    is_time_wrong = turns.claimed_at > test.test_time + MAX_CLOCK_SKEW_SECONDS
    is_time_wrong &= (item.revision if item else ABSENT) < prepared_revision
    return is_time_wrong or turns.finished_at <= test.test_time


async def delete_slots(store: Store) -> None:
    """For a restore. Its round indexes may repeat those of a lost log, so the position restarts."""
    turns = replace(decode_turns(await store.get(TURNS_KEY)), last_slot_key="")
    await store.delete_range(SLOT_PREFIX, SLOT_PREFIX + "~")
    await store.commit({}, {TURNS_KEY: codec.encode(turns)})


async def raise_claim_count(store: Store, day: int, min_count: int) -> None:
    """Count at least `min_count` claims on `day`, because a restore has lost the true number."""
    while True:
        turns = decode_turns(item := await store.get(TURNS_KEY))
        claims = turns.claims.move_to_day(day, False, _RETAINED_DAY_COUNT)
        value = codec.encode(
            replace(turns, claims=claims.add_count(max(0, min_count - claims.count)))
        )
        if await store.commit({TURNS_KEY: item.revision if item else ABSENT}, {TURNS_KEY: value}):
            return
