"""The groups in the site's pool that a model suspects. The list never leaves the site."""

import asyncio
import time
from typing import Annotated

import msgspec
import numpy as np

from fedlabel.errors import UnavailableError
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.decisions import compute_defect_probabilities
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.api.models import Threshold, fit_current_site_model, get_local_version
from fedlabel.services.site.api.services import SiteApi
from fedlabel.services.site.assignments import (
    AssignmentState,
    format_assignment_id,
    read_assignments,
)
from fedlabel.services.site.local_fits import get_version_review, review_classifier
from fedlabel.services.web.endpoints import OPERATOR, Index, endpoint
from fedlabel.storage.pool.interface import Frame

MAX_DEFECT_COUNT = 10_000
_MIN_SEARCHED_COUNT = 1000
_SEARCH_TIMEOUT_SECONDS = 40.0
"""Includes the wait for other requests. The dashboard waits for 60 s, and the client for 90 s."""


class Defect(msgspec.Struct, frozen=True):
    """A group's most suspect frame, with its `probability` of any defect.

    `prediction` is `likeliest_defect` from the threshold up, and the normal class below it. `label`
    and `state` are those of the group's assignment, which may be for another of its frames.
    """

    group_id: str | None
    frame_id: str
    prediction: str
    probability: float
    likeliest_defect: str
    label: str | None
    state: AssignmentState | None


class DefectList(msgspec.Struct, frozen=True):
    """`coverage` is the share of the pool's shards that were searched.

    `suspect_count` groups reach `threshold`, or at least as many if `has_more_suspects` is set.
    """

    items: list[Defect]
    next_cursor: None
    model_version: int
    coverage: float
    threshold: float
    suspect_count: int
    has_more_suspects: bool
    warnings: list[str]


class DefectApi(SiteApi):
    @endpoint("GET", "/v1/defects", OPERATOR)
    async def list_defects(
        self,
        top: Annotated[int, msgspec.Meta(ge=1, le=MAX_DEFECT_COUNT)] = 100,
        threshold: Threshold | None = None,
        version: Index = 0,
        site_model: bool = False,
    ) -> DefectList:
        """List the `top` groups that `version`, by default the latest, suspects most."""
        services, deadline = self._services, time.monotonic() + _SEARCH_TIMEOUT_SECONDS
        version = version or await get_local_version(services)
        classes = await services.list_model_classes()
        if site_model:
            classifier, review = await fit_current_site_model(services, version)
        else:
            classifier = await services.models.get_classifier(version)
            approval = await services.models.get_version_approval(version)
            review = await get_version_review(services.store, version, classes, approval)
        if threshold is not None:
            review = await review_classifier(
                services.store, version, classifier, classes, threshold
            )
        threshold, warnings = review.threshold, review.list_warnings(version)
        public = (await services.participant.log.refresh()).public
        encoder = get_learner(public.get_federation()).create_scorer(public.learner).encoder
        limit = max(top, _MIN_SEARCHED_COUNT)
        async with services.model_lock:
            frames, coverage, is_exhaustive = await services.pool.find_defects(
                encoder, classifier, limit, deadline
            )
        if not coverage:
            raise UnavailableError("no worker of this site answers; start the workers")
        features = np.reshape([frame.features for frame in frames], (-1, classifier.feature_count))
        probabilities = await asyncio.to_thread(predict_probabilities, classifier, features)
        items = await self._describe_frames(frames[:top], probabilities[:top], threshold)
        count = int(np.sum(compute_defect_probabilities(probabilities) >= threshold))
        is_lower_bound = count == limit or coverage < 1 or not is_exhaustive
        return DefectList(
            items, None, version, coverage, threshold, count, is_lower_bound, warnings
        )

    async def _describe_frames(
        self, frames: list[Frame], probabilities: np.ndarray, threshold: float
    ) -> list[Defect]:
        ids = [format_assignment_id(frame.unit) for frame in frames]
        found = await read_assignments(self._services.store, ids)
        classes = await self._services.list_model_classes()
        states = {item.frame.unit: item.state for item in found}
        labels = {item.frame.unit: classes[item.label] for item in found if item.label is not None}
        # The order comes from another batch size, whose rounding can differ in the last digit.
        scores = np.minimum.accumulate(compute_defect_probabilities(probabilities)).tolist()
        names = [classes[1 + index] for index in probabilities[:, 1:].argmax(axis=1)]
        return [
            Defect(
                frame.group_id,
                frame.frame_id,
                prediction=name if score >= threshold else classes[0],
                probability=score,
                likeliest_defect=name,
                label=labels.get(frame.unit),
                state=states.get(frame.unit),
            )
            for frame, name, score in zip(frames, names, scores, strict=True)
        ]
