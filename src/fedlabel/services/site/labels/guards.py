"""The keys that stop a site from acknowledging labels, or invalidate what it has read."""

from fedlabel.core import codec
from fedlabel.errors import ConflictError
from fedlabel.storage.store.interface import ABSENT, Item, Store

REGRESSION_KEY = "labeling/regression"
"""Exists if the store has lost writes, so that its queue may hold frames that were delivered."""
REGRESSION_MESSAGE = (
    "this site's store was erased or rolled back; "
    "the operator must run `fedlabel restore` before labeling, uploads and rounds can continue"
)
DEPARTURE_KEY = "labeling/departure"
"""Exists from a leaving site's last label cutoff, since no version would include a later label."""
WRITE_GUARDS = dict.fromkeys([REGRESSION_KEY, DEPARTURE_KEY], ABSENT)
"""Every write that is acknowledged to a client compares these keys."""
LAST_ERASURE_KEY = "labeling/last_erasure"
"""Its revision changes after each erasure, which invalidates frames that a server has cached."""
GENERATION_KEY = "labeling/generation"
"""The system time of the last restore in ns. It supersedes the watermarks of the replaced store."""


async def read_generation(store: Store) -> int:
    item = await store.get(GENERATION_KEY)
    return codec.decode(item.value, int) if item else 0


def check_guards(regression: Item | None, departure: Item | None) -> None:
    if regression:
        raise ConflictError(REGRESSION_MESSAGE)
    if departure:
        raise ConflictError("this site has left the alliance or is suspended, and saves no labels")
