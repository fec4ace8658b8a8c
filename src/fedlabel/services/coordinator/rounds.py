"""Round summaries in the alliance store: which round is running, and how earlier ones ended."""

from collections.abc import Callable
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.state import PublicState
from fedlabel.errors import ConflictError, NotFoundError
from fedlabel.learning.planner import count_expiry_gap_days
from fedlabel.learning.selection.selector import is_pool_used_up
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.storage.store.interface import ABSENT, Store, format_descending_key

CURRENT_KEY = "rounds/current"
HISTORY_PREFIX = "rounds/history/"
VERSIONS_KEY = "rounds/versions"
"""The `Versions` of the coordinator that opened the last round."""
ABSENCE_REASONS_KEY = "rounds/absence_reasons"
"""The status of each omitted site, from the coordinator that last omitted any."""
_PAUSED_KEY = "rounds/paused"
_REQUESTED_KEY = "rounds/requested"
# Only recent ticks are remembered, so a clock that was wrong by a day cannot block later ticks.
_RECENT_TICK_COUNT = 4


class RoundSummary(msgspec.Struct, frozen=True):
    round_index: int
    state: Literal["running", "committed", "aborted"]
    is_scheduled: bool
    is_abort_requested: bool = False
    is_delivered: bool = False
    """Every site has stored the round's picks and model."""
    finished_at: int | None = None
    model_version: int | None = None
    """The version that this round published, if any."""
    releases_picks: bool = False
    is_pool_used_up: bool = False
    """By the last noisy count, few or no frames were left to pick."""
    budget_day: int | None = None
    budget_upper_bound: int | None = None
    note: str | None = None
    """Why the round published nothing, could not be planned, or found the pools expired."""
    waiting_for: tuple[str, ...] = ()
    """Not stored: the coordinator that answers fills it in."""
    absent_sites: tuple[str, ...] = ()
    """The optional sites that the round omitted."""
    is_rebuilt: bool = False
    """The lost log may have committed the round, so it waits for optional sites too."""


def summarize_round(
    summary: RoundSummary, previous: PublicState, ended: PublicState, is_aborted: bool
) -> RoundSummary:
    """Return `summary` after the entry that leads from `previous` to `ended`."""
    batch, is_published = ended.batch, ended.lineage.version > previous.lineage.version
    note = summary.note if is_aborted else None
    if not (is_aborted or ended.lineage.version):
        note = (
            "No model was published, because the round found too few admitted uploads for a first "
            "version. Saved labels wait for it."
        )
    elif not (is_aborted or is_published):
        is_waiting = batch.sites and previous.batch.sites
        reason = "not every site has finished its queue" if is_waiting else "none was due"
        note = f"No model was published, because {reason}."
    if not is_aborted and (gap_days := count_expiry_gap_days(ended)):
        note = (
            f"No frames were picked: a gap of {gap_days} days between rounds has expired the pools "
            "(unit_lifetime_days). Upload new frames, or correct the clocks if they are ahead. "
            + (note or "")
        ).rstrip()
    return replace(
        summary,
        state="aborted" if is_aborted else "committed",
        finished_at=ended.time,
        model_version=ended.lineage.version if is_published else None,
        releases_picks=batch.draw_round_index == ended.round_index,
        is_pool_used_up=is_pool_used_up(ended.learner),
        budget_day=ended.budget.day,
        budget_upper_bound=ended.budget.drawn.count,
        note=note,
        absent_sites=ended.absent_sites,
    )


class CurrentRound(msgspec.Struct, frozen=True):
    summary: RoundSummary
    recent_ticks: tuple[int, ...]

    def create_writes(self, summary: RoundSummary) -> dict[str, bytes]:
        """Return the writes that replace the summary. They need a comparison on `CURRENT_KEY`."""
        return {
            CURRENT_KEY: codec.encode(replace(self, summary=summary)),
            format_descending_key(HISTORY_PREFIX, summary.round_index): codec.encode(summary),
        }


class StoredRound(NamedTuple):
    current: CurrentRound
    revision: int


class RoundRegistry:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def get_current(self) -> StoredRound | None:
        item = await self._store.get(CURRENT_KEY)
        return StoredRound(codec.decode(item.value, CurrentRound), item.revision) if item else None

    async def start_round(
        self,
        tick: int | None = None,
        on_start: Callable[[StoredRound], None] = lambda _: None,
        ignores_pause: bool = True,
    ) -> RoundSummary:
        """Start a round, unless one is running or `tick` has had one. `None` is a manual round.

        A running scheduled round admits no new upload, so a manual one is requested to follow it.
        `on_start` is called only if this call has started the round. Unless `ignores_pause`, a
        pause that precedes the commit raises `ConflictError`.
        """
        while True:
            stored = await self.get_current()
            round_index, ticks = 0, stored.current.recent_ticks if stored else ()
            if stored:
                previous = stored.current.summary
                if previous.state == "running" or tick in ticks:
                    if tick is None and previous.is_scheduled:
                        await self._store.commit({}, {_REQUESTED_KEY: b""})
                    return previous
                round_index = previous.round_index + 1
            if tick is not None:
                ticks = (*ticks, tick)[-_RECENT_TICK_COUNT:]
            summary = RoundSummary(round_index, "running", is_scheduled=tick is not None)
            current = CurrentRound(summary, ticks)
            expected = {CURRENT_KEY: stored.revision if stored else ABSENT}
            if not ignores_pause:
                expected[_PAUSED_KEY] = ABSENT
            deletions = {_REQUESTED_KEY: None} if tick is None else {}
            writes = {**current.create_writes(summary), **deletions}
            if revision := await self._store.commit(expected, writes):
                on_start(StoredRound(current, revision))
                return summary
            if not ignores_pause and await self.is_paused():
                raise ConflictError(f"round {round_index} was not started: rounds are paused")

    async def update_summary(self, stored: StoredRound, summary: RoundSummary) -> bool:
        writes = stored.current.create_writes(summary)
        return await self._store.commit({CURRENT_KEY: stored.revision}, writes) is not None

    async def get_round(self, round_index: int) -> RoundSummary:
        item = await self._store.get(format_descending_key(HISTORY_PREFIX, round_index))
        if item is None:
            raise NotFoundError(f"round {round_index} does not exist")
        return codec.decode(item.value, RoundSummary)

    async def list_rounds(
        self, cursor: str | None = None, limit: int = 100
    ) -> tuple[list[RoundSummary], str | None]:
        """Return a page of rounds, newest first, and the cursor of the next page."""
        after = HISTORY_PREFIX + cursor if cursor else ""
        items = await self._store.list_items(HISTORY_PREFIX, after=after, limit=limit)
        next_cursor = items[-1].key.removeprefix(HISTORY_PREFIX) if len(items) == limit else None
        return [codec.decode(item.value, RoundSummary) for item in items], next_cursor

    async def request_abort(self, round_index: int) -> RoundSummary:
        """Ask the driver to abort. Training or an encoder fit that has started is completed."""
        while True:
            stored = await self.get_current()
            summary = await self.get_round(round_index)
            if summary.state == "committed":
                raise ConflictError(f"round {round_index} is already committed")
            if summary.state == "aborted" or summary.is_abort_requested:
                return summary
            if stored and stored.current.summary == summary:
                await self.update_summary(stored, replace(summary, is_abort_requested=True))

    async def set_paused(self, is_paused: bool) -> None:
        await self._store.commit({}, {_PAUSED_KEY: codec.encode(True) if is_paused else None})

    async def is_paused(self) -> bool:
        return await self._store.get(_PAUSED_KEY) is not None

    async def is_round_requested(self) -> bool:
        return await self._store.get(_REQUESTED_KEY) is not None


class VersionReader:
    """Serves heartbeats with a point read, because etcd visits every key of a listed range."""

    def __init__(self, rounds: RoundRegistry, models: ModelRegistry) -> None:
        self._rounds = rounds
        self._models = models
        self._version: int | None = None
        self._next_round_index = 0
        """`_version` accounts for every round before this one."""

    async def read_latest_version(self) -> int | None:
        """The write that publishes a version also ends the current round."""
        stored = await self._rounds.get_current()
        if stored is None:
            return None
        summary = stored.current.summary
        next_round_index = summary.round_index + (summary.state != "running")
        if summary.model_version:
            self._version = summary.model_version
        elif self._next_round_index not in (summary.round_index, next_round_index):
            self._version = await self._models.get_latest_version()
        self._next_round_index = next_round_index
        return self._version
