"""A site's consent to the federation of the next round.

Consent given in a roll call holds for the opening entry at that log index, even if the federation
file changes meanwhile. The coordinator cannot withdraw that entry, so refusing it blocks the log.
"""

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.services.protocol.entries import Opening
from fedlabel.services.site.state import SiteState
from fedlabel.services.site.validation import RefusalError
from fedlabel.storage.store.interface import Store


def _format_key(state: SiteState, digest: bytes) -> str:
    return f"approvals/{state.public.next_index:012d}/{digest.hex()}"


async def approve_roll_call(
    store: Store, state: SiteState, local: Federation, digest: bytes
) -> None:
    """Raise `RefusalError` unless the site accepts the federation with `digest`."""
    if state.is_federation_approved and digest == codec.compute_digest(state.public.federation):
        return
    if digest != codec.compute_digest(local):
        raise RefusalError("unapproved_federation", "the coordinator's federation file differs")
    await store.commit({}, {_format_key(state, digest): codec.encode(True)})


async def find_approved_federation(
    store: Store, state: SiteState, local: Federation, opening: Opening
) -> Federation:
    """Return the federation of `opening` if a roll call approved it, or else `local`."""
    proposed = opening.federation or state.public.federation
    if proposed is None or proposed == local:
        return local
    is_approved = await store.get(_format_key(state, codec.compute_digest(proposed)))
    return proposed if is_approved else local
