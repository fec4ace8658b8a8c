"""When experts get frames and when the next model comes, in an operator's words.

It follows from public state alone, so the coordinator and all sites show the same.
"""

import asyncio
import functools
import math
from collections.abc import Collection
from datetime import UTC, datetime

import msgspec
from msgspec.structs import replace

from fedlabel.core.batches import Batch, Budget
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.state import PublicState
from fedlabel.learning import batching, pacing
from fedlabel.learning.planner import get_batch_settings
from fedlabel.learning.selection.selector import has_counted_admission, is_pool_used_up
from fedlabel.services.web.documents import Schedule

_SEARCH_STEP_SECONDS = 1800
_SEARCH_DAYS = 8
_CLOSED_NOTE = f"The sites' calendars allow no new frames within {_SEARCH_DAYS} days."
_MODEL_CONDITION = "if every site has finished its frames by then."
_USED_UP_NOTE = "The pool had few or no frames left at the last selection."
_LATE_ADVICE = (
    "The model is late, because at least one site had not finished its frames at the last check. "
    "Only that site's dashboard shows a warning with the remedy, so ask each operator to look."
)


class Outlook(msgspec.Struct, frozen=True):
    """Sentences whose times are in ISO 8601. `advice` gives the cause and remedy of a delay."""

    frames: str
    model: str
    advice: str | None = None


def _format_time(time: float) -> str:
    return f"{datetime.fromtimestamp(time, UTC):%Y-%m-%dT%H:%M:%SZ}"


def _get_budget_at(budget: Budget, time: float) -> Budget:
    day = int(time // SECONDS_PER_DAY)
    return budget if day == budget.day else budget.start_period(day)


@functools.lru_cache(maxsize=1)
def _find_release_time(
    settings: Federation, batch: Batch, budget: Budget, start_time: int
) -> int | None:
    """Return the first round from `start_time` that may pick frames, if no site is late."""
    period = settings.timing.round_seconds
    step = period * math.ceil(_SEARCH_STEP_SECONDS / period)
    times = range(start_time, start_time + _SEARCH_DAYS * SECONDS_PER_DAY, step)
    for time in sorted({*times, max(start_time, batch.next_test_time)}):
        if batch.is_closed or time >= batch.next_test_time:
            batch = batch.create_next(0, time, batching.plan_deadline(settings, time), True)
        limits = batching.compute_pick_limits(
            settings, batch, _get_budget_at(budget, time), time, True
        )
        if limits.max_count:
            return time
    return None


def _describe_manual_rounds(state: PublicState, now: float) -> Outlook:
    frames = "Rounds are started by hand, and each may add frames."
    if is_pool_used_up(state.learner):
        frames = f"{_USED_UP_NOTE} Rounds are started by hand, and add frames from new uploads."
    if not pacing.compute_available_count(
        _get_budget_at(state.budget, now), state.get_federation()
    ):
        midnight = (now // SECONDS_PER_DAY + 1) * SECONDS_PER_DAY
        frames = f"No new frames come before {_format_time(midnight)}, when the budget is renewed."
    return Outlook(
        frames,
        "The next model comes when every site has finished its frames, and the alliance's "
        "operator then runs `fedlabel rounds start`.",
    )


def _describe_frames_from_uploads(state: PublicState, start_time: int) -> str:
    """Describe a pool that depends on uploads, which rounds can select from at `start_time`."""
    time = _find_release_time(get_batch_settings(state), state.batch, state.budget, start_time)
    if time is None:
        return _CLOSED_NOTE
    return f"If there are new uploads, experts get frames at {_format_time(time)} at the earliest."


def _describe_scheduled_rounds(state: PublicState, schedule: Schedule) -> Outlook:
    assert schedule.next_round_at and schedule.next_admission_at
    batch, budget, settings = state.batch, state.budget, get_batch_settings(state)
    limits = batching.compute_pick_limits(settings, batch, budget, state.time, True)
    has_unused_capacity = batch.is_timed and limits.max_count > 0
    is_training_deferred = state.lineage.round_ranges and not state.lineage.version
    round_time = int(schedule.next_round_at.timestamp())
    admission_time = max(round_time, int(schedule.next_admission_at.timestamp()))
    if is_training_deferred or (has_unused_capacity and not state.assigned_estimate):
        return Outlook(
            "The pool has had no frames to select. "
            + _describe_frames_from_uploads(state, admission_time),
            "The first trained model comes after the experts have labeled their first frames.",
            "To start sooner, the alliance's operator can run `fedlabel rounds start` once every "
            "site has uploaded frames.",
        )
    frames, model_time = _CLOSED_NOTE, max(round_time, batch.next_test_time)
    if is_pool_used_up(state.learner):
        is_counted = has_counted_admission(state.learner, int(state.cohorts.round_indexes[-1]))
        frames = _describe_frames_from_uploads(state, admission_time if is_counted else round_time)
        return Outlook(
            f"{_USED_UP_NOTE} {frames}",
            f"The next model comes at {_format_time(model_time)}, {_MODEL_CONDITION}",
        )
    # The learner may leave capacity unused, and then usually waits for the next model.
    start_time = model_time if has_unused_capacity else round_time
    qualifier = ", and possibly some earlier" if start_time > round_time else " at the earliest"
    if time := _find_release_time(settings, batch, budget, start_time):
        frames = f"Experts get new frames at {_format_time(time)}{qualifier}."
        if time >= batch.next_test_time and not batch.releases:
            model_time = batching.plan_deadline(settings, time)
    return Outlook(
        frames,
        f"The next model with new labels comes at {_format_time(model_time)}, {_MODEL_CONDITION}",
    )


async def describe_outlook(
    state: PublicState,
    federation: Federation,
    schedule: Schedule,
    awaited_names: Collection[str],
    now: float,
) -> Outlook:
    """`awaited_names` are the organizations whose fault stops the rounds."""
    halt = None
    if awaited_names:
        halt = f"Rounds are waiting for {', '.join(awaited_names)}. The dashboard has the remedy."
    elif schedule.is_paused:
        halt = "Rounds are paused. The alliance's operator can run `fedlabel rounds resume`."
    if halt:
        condition = "until rounds continue."
        return Outlook(f"No new frames come {condition}", f"No new model comes {condition}", halt)
    state = replace(state, federation=state.federation or federation.select_active())
    if schedule.next_round_at:
        outlook = await asyncio.to_thread(_describe_scheduled_rounds, state, schedule)
    else:
        outlook = _describe_manual_rounds(state, now)
    return replace(outlook, advice=_LATE_ADVICE) if state.batch.is_late else outlook
