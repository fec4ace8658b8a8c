"""The groups in the site's pool that the latest model suspects. The list never leaves the site."""

import asyncio
from typing import Annotated

import msgspec
import numpy as np

from fedlabel.errors import NotFoundError
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.api.services import SiteServices
from fedlabel.services.web.endpoints import OPERATOR, endpoint

MAX_DEFECT_COUNT = 10_000


class Defect(msgspec.Struct, frozen=True):
    """A group's most suspect frame.

    `probability` is that of any defect, and `prediction` is the frame's likeliest class.
    """

    group_id: str | None
    frame_id: str
    prediction: str
    probability: float


class DefectList(msgspec.Struct, frozen=True):
    """`coverage` is the share of the pool's shards that were searched."""

    items: list[Defect]
    next_cursor: None
    model_version: int
    coverage: float


class DefectApi:
    def __init__(self, services: SiteServices) -> None:
        self._services = services
        self._search_lock = asyncio.Lock()

    @endpoint("GET", "/v1/defects", OPERATOR)
    async def list_defects(
        self, top: Annotated[int, msgspec.Meta(ge=1, le=MAX_DEFECT_COUNT)] = 100
    ) -> DefectList:
        """List the `top` groups that the latest model finds most likely defective, best first."""
        services = self._services
        public = (await services.participant.log.refresh()).public
        if not (version := public.lineage.version):
            raise NotFoundError("no round has published a model version yet")
        classifier = await services.models.get_classifier(version)
        encoder = get_learner(public.get_federation()).create_scorer(public.learner).encoder
        async with self._search_lock:
            frames, coverage = await services.pool.find_defects(encoder, classifier, top)
        features = np.reshape([frame.features for frame in frames], (-1, classifier.feature_count))
        probabilities = await asyncio.to_thread(predict_probabilities, classifier, features)
        odds = probabilities[:, 1:].sum(axis=1, dtype=np.float64)
        # The order comes from another batch size, whose rounding can differ in the last digit.
        shares = np.minimum.accumulate(odds / (odds + probabilities[:, 0]))
        classes = services.get_federation().classes
        items = [
            Defect(frame.group_id, frame.frame_id, classes[row.argmax()], share)
            for frame, row, share in zip(frames, probabilities, shares.tolist(), strict=True)
        ]
        return DefectList(items, None, version, coverage)
