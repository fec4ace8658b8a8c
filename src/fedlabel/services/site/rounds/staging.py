"""The waits by which a round that has started early ends just after its tick.

See journal/staged-rounds.md.
"""

import asyncio
import contextlib

from fedlabel.core.federation import TimingSettings
from fedlabel.services.protocol.holds import Hold
from fedlabel.services.site.rounds.preparation import find_preparation_revision
from fedlabel.services.site.rounds.records import SiteRecord
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.storage.node.clock import Clock
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.log import ReplicatedLog

_CLOSING_SECONDS = 3
_MAX_ROUND_LEADS = 2.5
"""A round that is open for more multiples of `lead_seconds` after its tick has stalled."""
_POLL_SECONDS = 0.2


def get_closing_seconds(timing: TimingSettings) -> int:
    """Return the time after its tick within which a punctual round has ended."""
    return min(_CLOSING_SECONDS, timing.lead_seconds)


def get_local_round_time(timing: TimingSettings, state: SiteState) -> int:
    """Return the time of this site's clock at which the barrier and the label cutoff apply.

    It is the round's time, unless that lies further ahead than any early round's can.
    """
    time = state.public.get_round().time
    latest_time = state.opened_at + 1 + timing.max_lead_seconds
    return min(time, latest_time) if timing.has_planned_holds else time


def compute_staging_seconds(
    timing: TimingSettings, state: SiteState, hold: Hold, now: float
) -> float:
    """Return the time from `now` until a label sum or a draw may start in `state`."""
    if state.public.get_round().has_label_step:
        return hold.staging_seconds
    tick_seconds = min(get_local_round_time(timing, state) - now, 1 + timing.max_lead_seconds)
    # `opened_at` is rounded down.
    reading_seconds = hold.reading_seconds - max(0, now - state.opened_at - 1)
    return max(tick_seconds, reading_seconds, hold.staging_seconds)


async def wait_for_punctual_round(
    store: Store,
    log: ReplicatedLog[SiteState, SiteRecord],
    timing: TimingSettings,
    clock: Clock,
    until_tick: bool = False,
) -> None:
    """Wait while a round runs near its tick, whose replies the caller's load would delay.

    So each label that is acknowledged before a tick also enters that round.
    """
    pause_seconds = timing.max_lead_seconds + _MAX_ROUND_LEADS * timing.lead_seconds * (
        not until_tick
    )
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(pause_seconds):
            while (clock() + timing.max_lead_seconds) % timing.round_seconds < pause_seconds:
                public = (await log.refresh()).public
                # The reply to a commit follows its record.
                is_closing = 0 <= clock() - public.lineage.published_at < _CLOSING_SECONDS
                if not (
                    public.round
                    or is_closing
                    or await find_preparation_revision(store, public.next_index)
                ):
                    return
                await asyncio.sleep(_POLL_SECONDS)
