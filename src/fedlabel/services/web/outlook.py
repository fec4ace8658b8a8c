"""When experts get frames and when the next model comes, in an operator's words.

It follows from public state alone, so the coordinator and all sites show the same.
"""

import asyncio
from collections.abc import Mapping
from datetime import UTC, datetime

import msgspec
from msgspec.structs import replace

from fedlabel.core.batches import Batch, Budget
from fedlabel.core.federation import SECONDS_PER_DAY, Federation
from fedlabel.core.state import PublicState
from fedlabel.learning import batching
from fedlabel.learning.cadence import forecast_batches
from fedlabel.learning.selection.selector import has_counted_admission, is_pool_used_up
from fedlabel.services.protocol.batch_status import is_batch_late
from fedlabel.services.web.documents import Schedule
from fedlabel.services.web.stalls import format_site_names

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


def _format_forecast(time: float, is_overdue: bool) -> str:
    text = _format_time(time)
    return f"at {text} at the earliest" if is_overdue else f"at about {text}"


def _get_budget_at(state: PublicState, time: float) -> Budget:
    day, budget = int(time // SECONDS_PER_DAY), state.budget
    open_slots = state.backlogs | ({} if state.batch.is_closed else state.batch.sites)
    return budget if day == budget.day else budget.start_period(day, open_slots)


def _forecast_next_batch(state: PublicState, start_time: int) -> tuple[int, int] | None:
    """Return the times of the first draw from `start_time` on, and of its model."""
    end_time = start_time + _SEARCH_DAYS * SECONDS_PER_DAY
    budget = _get_budget_at(state, start_time)
    for batch, time in forecast_batches(state.get_federation(), budget, start_time, end_time):
        return batch.drawn_at, time
    return None


def _describe_manual_rounds(state: PublicState, now: float) -> Outlook:
    frames = "Rounds are started by hand, and each may add frames."
    if is_pool_used_up(state.learner):
        frames = f"{_USED_UP_NOTE} Rounds are started by hand, and add frames from new uploads."
    if not batching.plan_draw(
        state.get_federation(), _get_budget_at(state, now), int(now), False, False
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
    if (times := _forecast_next_batch(state, start_time)) is None:
        return _CLOSED_NOTE
    return (
        f"If there are new uploads, experts get frames at {_format_time(times[0])} at the earliest."
    )


def _forecast_model(state: PublicState, round_time: int, next_time: int) -> tuple[int, bool]:
    """Return the time of the round that closes the batch, and whether the batch is overdue.

    `round_time` is that of the running round, or else `next_time`, that of the next round.
    """
    batch, federation = state.batch, state.get_federation()
    time = round_time if batch.is_closed else batching.forecast_end_time(federation, batch)
    first_time = next_time if batch.failed_test_time >= round_time else round_time
    if batch.is_closed or time >= first_time or not batch.sites:
        return max(time, round_time), False
    period = federation.timing.round_seconds
    times = range(first_time, first_time + _SEARCH_DAYS * SECONDS_PER_DAY, max(period, 600))
    # An overdue batch can only close after a period in which somebody works.
    time = next((t for t in times if batching.is_anyone_working(federation, t - period)), times[0])
    return time, True


def _describe_scheduled_rounds(state: PublicState, schedule: Schedule) -> Outlook:
    assert schedule.next_round_at and schedule.next_admission_at
    batch, federation = state.batch, state.get_federation()
    # A round that is running may still close the batch and draw the next one.
    period = federation.timing.round_seconds
    # `schedule` may predate the last round.
    next_time = max(int(schedule.next_round_at.timestamp()), (state.time // period + 1) * period)
    round_time = state.round.time if state.round else next_time
    admission_time = max(round_time, int(schedule.next_admission_at.timestamp()))
    is_idle = not (state.round or batch.sites or state.leaving_sites) and state.lineage.round_ranges
    # The planner omits a draw for which the pool has too few frames.
    has_missed_draw = is_idle and batching.plan_draw(
        federation, state.budget, state.time, True, True, state.backlogs
    )
    if is_idle and not state.assigned_estimate and (has_missed_draw or not state.lineage.version):
        return Outlook(
            "The pool has had no frames to select. "
            + _describe_frames_from_uploads(state, admission_time),
            "The first trained model comes after the experts have labeled their first frames.",
            "To start sooner, the alliance's operator can run `fedlabel rounds start` once "
            "every site has uploaded frames.",
        )
    model_time, is_overdue = _forecast_model(state, round_time, next_time)
    start_time = model_time if batch.sites else round_time
    if state.round and (draw := state.round.draw):
        # The budget already counts this draw, so a forecast would give the following one.
        end_time = batching.forecast_end_time(federation, Batch().add_draw(draw, 0, state.time))
        times: tuple[int, int] | None = round_time, end_time
    elif has_missed_draw or is_pool_used_up(state.learner):
        is_counted = has_counted_admission(state.learner, int(state.cohorts.round_indexes[-1]))
        start_time = max(start_time, admission_time * is_counted)
        return Outlook(
            f"{_USED_UP_NOTE} {_describe_frames_from_uploads(state, start_time)}",
            f"The next model comes {_format_forecast(model_time, is_overdue)}, {_MODEL_CONDITION}",
        )
    else:
        times = _forecast_next_batch(state, start_time)
    frames = _CLOSED_NOTE
    if times:
        frames = f"Experts get new frames {_format_forecast(times[0], is_overdue)}."
        model_time = model_time if batch.sites else times[1]
    model_words = _format_forecast(model_time, is_overdue)
    return Outlook(
        frames, f"The next model with new labels comes {model_words}, {_MODEL_CONDITION}"
    )


async def describe_outlook(
    state: PublicState,
    federation: Federation,
    schedule: Schedule,
    stalls: Mapping[str, str],
    now: float,
) -> Outlook:
    """`stalls` gives the waiting reason of each organization that stops the rounds."""
    halt = None
    if set(stalls.values()) == {"unapproved_federation"}:
        halt = "Rounds are waiting until all members have installed the same federation file."
    elif stalls:
        halt = f"Rounds are waiting for {format_site_names(stalls)}. The dashboard has the remedy."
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
    return replace(outlook, advice=_LATE_ADVICE) if is_batch_late(state) else outlook
