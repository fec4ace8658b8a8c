"""Fixes a timed round's local inputs at public times, not when the coordinator's request arrives.

Uploads are admitted as of the earliest start of the admission period's first round. Imports are cut
off in the prepare phase, in which the clocks of all members must agree.
"""

import msgspec

from fedlabel.core import codec
from fedlabel.core.state import PublicState
from fedlabel.storage.pool.interface import Pool
from fedlabel.storage.store.interface import ABSENT, Store

_ADMISSION_KEY = "rounds/admission"
_PREPARATION_PREFIX = "rounds/prepared/"


class _Admission(msgspec.Struct, frozen=True):
    period: int
    sequence: int
    """The last upload before `period`."""


class _Preparation(msgspec.Struct, frozen=True):
    admission: _Admission
    sequence: int


def _format_key(entry_index: int, time: int) -> str:
    return f"{_PREPARATION_PREFIX}{entry_index:012d}/{time:012d}"


async def find_preparation_revision(store: Store, entry_index: int) -> int:
    """Return the lowest `import_revision` that the opening at `entry_index` can have, or 0."""
    items = await store.list_items(f"{_PREPARATION_PREFIX}{entry_index:012d}/")
    return min((item.revision for item in items), default=0)


class RoundPreparer:
    def __init__(self, store: Store, pool: Pool) -> None:
        self._store = store
        self._pool = pool
        self._admission = _Admission(-1, 0)
        self._cleaned_round_index = -1

    async def record_admission(self, period: int) -> _Admission:
        """Call it every second, so that it observes the start of each period."""
        while self._admission.period != period:
            item = await self._store.get(_ADMISSION_KEY)
            if item and (stored := codec.decode(item.value, _Admission)).period == period:
                self._admission = stored
            else:
                value = codec.encode(_Admission(period, await self._pool.get_sequence()))
                expected = {_ADMISSION_KEY: item.revision if item else ABSENT}
                await self._store.commit(expected, {_ADMISSION_KEY: value})
        return self._admission

    async def prepare_round(self, entry_index: int, period: int, time: int) -> None:
        """Store the inputs of the opening at `entry_index`, under the `time` of this reply."""
        admission = await self.record_admission(period)
        value = codec.encode(_Preparation(admission, await self._pool.get_sequence()))
        await self._store.commit({}, {_format_key(entry_index, time): value})

    async def read_inputs(self, public: PublicState, reply_time: int) -> tuple[int, int]:
        """Return the `admitted_sequence` and `import_revision` of the new round."""
        current = public.get_round()
        if not current.is_timed:
            return await self._pool.get_sequence(), 0
        while not (item := await self._store.get(_format_key(public.next_index, reply_time))):
            # Another replica has finished this round, and the caller's append will fail.
            await self.prepare_round(public.next_index, public.admission_period, reply_time)
        prepared = codec.decode(item.value, _Preparation)
        return (prepared if current.admits_all else prepared.admission).sequence, item.revision

    async def delete_old_inputs(self, public: PublicState) -> None:
        if public.round_index != self._cleaned_round_index:
            await self._store.delete_range(_PREPARATION_PREFIX, _format_key(public.next_index, 0))
            self._cleaned_round_index = public.round_index
