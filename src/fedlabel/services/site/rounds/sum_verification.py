"""A site's part as the verifier of a long sum. It reads no private data and stores nothing."""

from collections.abc import Callable

from msgspec.structs import replace

from fedlabel.core.federation import Federation
from fedlabel.core.masks import MaskingKey
from fedlabel.core.messages import Reply, VerifyRequest
from fedlabel.core.replies import sign_reply
from fedlabel.core.sum_proofs import verify_long_sum
from fedlabel.services.site.rounds.pool_sums import BlockingRunner
from fedlabel.services.site.rounds.state import SiteState


async def endorse_sum(
    get_key: Callable[[Federation], MaskingKey],
    run_blocking: BlockingRunner,
    state: SiteState,
    request: VerifyRequest,
    reply: Reply,
) -> Reply:
    public = state.public
    if state.restore:
        return replace(reply, status="restored")
    if public.head_digest != request.head_digest:  # The other coordinator may have opened the sum.
        return replace(reply, status="behind")
    context = await run_blocking(lambda: verify_long_sum(public, request))
    reply = replace(reply, next_index=public.next_index)
    return sign_reply(reply, context, get_key(public.get_federation()))
