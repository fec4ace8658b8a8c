"""Claims: an expert's open frame, and the operator's list of them."""

from datetime import datetime

import msgspec

from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.services.site.api.images import ImageExecutor
from fedlabel.services.site.api.services import SiteApi, SiteServices
from fedlabel.services.site.image_sources import resolve_image
from fedlabel.services.site.labels.assignments import list_ids, read_assignments
from fedlabel.services.web.accounts import Account
from fedlabel.services.web.documents import convert_time
from fedlabel.services.web.endpoints import EXPERT, OPERATOR, Page, endpoint

_LOOKUP_THREAD_COUNT = 4
_LOOKUP_TIMEOUT_SECONDS = 1.0


class Claim(msgspec.Struct, frozen=True, omit_defaults=True):
    """`image_url` is relative to any replica, and needs the same token as the claim."""

    assignment_id: str
    frame_id: str
    features: list[float]
    classes: tuple[str, ...]
    captured_at: datetime | None
    image_uri: str | None
    image_url: str | None = None


class OpenClaim(msgspec.Struct, frozen=True):
    """`claimed_at` is null for a claim that version 0.1 stored."""

    assignment_id: str
    frame_id: str
    expert: str | None
    claimed_at: datetime | None


class ClaimApi(SiteApi):
    def __init__(self, services: SiteServices) -> None:
        super().__init__(services)
        self._image_executor = ImageExecutor(_LOOKUP_THREAD_COUNT, _LOOKUP_TIMEOUT_SECONDS)

    @endpoint("POST", "/v1/claims", EXPERT, unrecorded_roles=EXPERT)
    async def claim_assignment(self, account: Account, resume_only: bool = False) -> Claim | None:
        """Return the expert's open assignment, or else a new one, or 204 if there is none.

        A claim before the expert's next turn gets 503 with `Retry-After`, and so does one that has
        taken a blank. With `resume_only`, no turn is taken, and 204 means that no frame is open.
        """
        services = self._services
        if resume_only:
            assignment = await services.queue.resume_claim(account.name)
        else:
            assignment = await services.queue.claim(account.name, services.clock())
        if assignment is None:
            return None
        # The watermark stores must record the claim before the expert sees it.
        await services.store.verify_watermarks()
        frame, image_url = assignment.frame, None
        if frame.image_uri is not None and not await self._is_image_missing(frame.image_uri):
            image_url = f"/v1/assignments/{assignment.assignment_id}/image"
        return Claim(
            assignment.assignment_id,
            frame.frame_id,
            frame.features.tolist(),
            services.get_federation().classes,
            convert_time(frame.captured_at),
            frame.image_uri,
            image_url,
        )

    @endpoint("GET", "/v1/claims", OPERATOR, unrecorded_roles=OPERATOR)
    async def list_claims(self) -> Page[OpenClaim]:
        """List the frames that experts have claimed and not answered, oldest first."""
        store = self._services.store
        assignments = await read_assignments(store, await list_ids(store, "claimed"))
        claims = [
            OpenClaim(
                item.assignment_id, item.frame.frame_id, item.expert, convert_time(item.claimed_at)
            )
            for item in sorted(assignments, key=lambda item: item.claimed_at or 0)
            if item.state == "claimed"
        ]
        return Page(claims, None)

    async def _is_image_missing(self, image_uri: str) -> bool:
        sources = self._services.config.image_directory, self._services.config.image_buckets
        try:
            await self._image_executor.run_call(resolve_image, *sources, image_uri)
        except NotFoundError:
            return True
        except UnavailableError:
            pass  # The file may exist. A request for `image_url` reports the timeout.
        return False
