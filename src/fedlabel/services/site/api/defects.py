"""The groups in the site's pool that a model suspects. The list never leaves the site."""

import asyncio
import math
import time
from typing import Annotated

import msgspec
import numpy as np

from fedlabel.errors import UnavailableError
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.decisions import compute_defect_probabilities, predict_classes
from fedlabel.learning.model.defect_search import SearchTarget
from fedlabel.learning.model.encoder import Encoder
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.api.models import Threshold, fit_current_site_model, get_local_version
from fedlabel.services.site.api.services import SiteApi, SiteServices
from fedlabel.services.site.evaluation.local_fits import get_version_review, review_classifier
from fedlabel.services.site.evaluation.schedule import wait_for_round_end
from fedlabel.services.site.labels.assignments import read_assignments
from fedlabel.services.site.labels.events import AssignmentState, format_assignment_id
from fedlabel.services.web.endpoints import OPERATOR, Index, endpoint
from fedlabel.storage.pool.interface import Frame

MAX_DEFECT_COUNT = 10_000
MIN_SEARCHED_COUNT = 1000
SEARCH_TIMEOUT_SECONDS = 40.0
"""Includes the wait for other requests. The dashboard and the client wait for 90 s."""
_COVERAGE_WARNING = (
    "Only {}% of the pool was searched whole, so the list may omit packs. Start all workers, or "
    f"add some if the search took {SEARCH_TIMEOUT_SECONDS:.0f} s."
)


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
    """`coverage` is the share of the pool's shards of which every frame was examined.

    `suspect_count` groups reach `threshold`, or at least as many if `has_more_suspects` is set.
    A defect in `class_thresholds` has that threshold instead.
    """

    items: list[Defect]
    next_cursor: None
    model_version: int
    coverage: float
    threshold: float
    class_thresholds: dict[str, float]
    suspect_count: int
    has_more_suspects: bool
    warnings: list[str]


def list_coverage_warnings(coverage: float) -> list[str]:
    return [_COVERAGE_WARNING.format(math.floor(100 * coverage))] if coverage < 1 else []


async def start_search(services: SiteServices) -> float:
    """Wait for a round that is near, whose replies the load could delay. Return the deadline."""
    timing = services.get_federation().timing
    await wait_for_round_end(timing, services.clock, services.participant)
    return time.monotonic() + SEARCH_TIMEOUT_SECONDS


async def get_current_encoder(services: SiteServices) -> Encoder:
    await get_local_version(services)
    public = (await services.participant.log.refresh()).public
    return get_learner(public.get_federation()).create_scorer(public.learner).encoder


async def search_pool(
    services: SiteServices, target: SearchTarget, limit: int, deadline: float
) -> tuple[list[Frame], float]:
    """Return the best frame of each of the `limit` best units, and the search's coverage."""
    encoder = await get_current_encoder(services)
    async with services.model_lock:
        frames, coverage = await services.pool.find_defects(encoder, target, limit, deadline)
    if not coverage and not frames:
        raise UnavailableError("no worker of this site answers; start the workers")
    return frames, coverage


async def read_answers(
    services: SiteServices, frames: list[Frame]
) -> list[tuple[str | None, AssignmentState | None]]:
    """Return the label and the state of the assignment of each frame's unit."""
    found = await read_assignments(services.store, [format_assignment_id(f.unit) for f in frames])
    classes = await services.list_model_classes()
    answers = {
        item.frame.unit: (None if item.label is None else classes[item.label], item.state)
        for item in found
    }
    return [answers.get(frame.unit, (None, None)) for frame in frames]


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
        services, deadline = self._services, await start_search(self._services)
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
        thresholds, warnings = review.thresholds, review.list_warnings(version)
        limit = max(top, MIN_SEARCHED_COUNT)
        frames, coverage = await search_pool(services, classifier, limit, deadline)
        features = np.reshape([frame.features for frame in frames], (-1, classifier.feature_count))
        probabilities = await asyncio.to_thread(predict_probabilities, classifier, features)
        limits = thresholds.expand(classifier.class_count)
        items = await self._describe_frames(frames[:top], probabilities[:top], limits)
        count = int(np.count_nonzero(predict_classes(probabilities, limits)))
        reached_count = np.count_nonzero(predict_classes(probabilities, limits.min()))
        is_lower_bound = bool(reached_count == limit) or coverage < 1
        warnings += list_coverage_warnings(coverage)
        return DefectList(
            items,
            None,
            version,
            coverage,
            thresholds.common,
            thresholds.name_exceptions(classes),
            count,
            is_lower_bound,
            warnings,
        )

    async def _describe_frames(
        self, frames: list[Frame], probabilities: np.ndarray, thresholds: np.ndarray
    ) -> list[Defect]:
        answers = await read_answers(self._services, frames)
        classes = await self._services.list_model_classes()
        # The order comes from another batch size, whose rounding can differ in the last digit.
        scores = np.minimum.accumulate(compute_defect_probabilities(probabilities)).tolist()
        columns = probabilities[:, 1:].argmax(axis=1).tolist()
        return [
            Defect(
                frame.group_id,
                frame.frame_id,
                prediction=classes[1 + column] if score >= thresholds[column] else classes[0],
                probability=score,
                likeliest_defect=classes[1 + column],
                label=label,
                state=state,
            )
            for frame, column, score, (label, state) in zip(
                frames, columns, scores, answers, strict=True
            )
        ]
