"""The paged list of model versions, at sites and at the coordinator."""

from datetime import datetime

import msgspec

from fedlabel.core.lineage import Lineage
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.web.documents import convert_time
from fedlabel.services.web.endpoints import MAX_PAGE_SIZE, OBSERVER, Index, Page, PageSize, endpoint


class ModelSummary(msgspec.Struct, frozen=True):
    """`round_ranges` holds half-open ranges, so that its size does not grow with each round."""

    version: int
    published_at: datetime | None
    round_ranges: tuple[tuple[int, int], ...]
    sites: tuple[str, ...]
    members: tuple[str, ...]


def summarize_model(lineage: Lineage) -> ModelSummary:
    fields = msgspec.structs.asdict(lineage) | {"published_at": convert_time(lineage.published_at)}
    return msgspec.convert(fields, ModelSummary)


class ModelListApi:
    def __init__(self, models: ModelRegistry) -> None:
        self._models = models

    @endpoint("GET", "/v1/models", OBSERVER)
    async def list_models(
        self, cursor: Index = 0, limit: PageSize = MAX_PAGE_SIZE
    ) -> Page[ModelSummary]:
        """List the versions that this organization stores, newest first."""
        lineages = await self._models.list_lineages(limit + 1, before_version=cursor)
        next_cursor = str(lineages[limit - 1].version) if len(lineages) > limit else None
        return Page([summarize_model(lineage) for lineage in lineages[:limit]], next_cursor)
