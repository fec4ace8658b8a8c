"""Can the coordinator and two colluding sites tell which of two sites holds a rare defect?

Each trial simulates an alliance in which site 0 or site 1, at random, holds all frames of the rare
defect. The classifier is trained on trials of the same setting, so it knows the shift calendar and
the expert counts. It also knows what the defect looks like. `timing.py` covers reply
times.
"""

import asyncio
import functools
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core import codec
from fedlabel.core.accounting import NOISE_STD
from fedlabel.core.entries import Entry
from fedlabel.core.federation import Member, PrivacySettings, Shift
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.core.messages import Reply, Request, StepRequest
from fedlabel.core.state import PublicState
from fedlabel.learning.interface import LabelBatch
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.settings import compute_learner_settings, export_classifier, get_learner
from fedlabel.services.protocol.entries import Step
from fedlabel.tools.audit.alliance import (
    CLASS_CENTERS,
    CLASSES,
    RARE_DEFECT,
    StaffedAlliance,
    create_member,
    draw_frames,
    draw_ordinary_frames,
)
from fedlabel.tools.audit.replay import remove_masks
from fedlabel.tools.audit.statistics import Accuracy, cross_validate, run_trials
from fedlabel.tools.simulation.in_process import derive_masking_key

_FRAMES_PER_EXPERT = 200
_COLLUDERS = ("site_2", "site_3")


class Setting(NamedTuple):
    expert_counts: tuple[int, ...]
    shift_start_hours: tuple[int, ...] = ()
    """Of 8-hour shifts. Empty if all sites label all day."""


SETTINGS = {
    "equal": Setting((30, 30, 30, 30)),
    "unequal": Setting((3, 57, 30, 30)),
    "slow": Setting((8, 52, 30, 30)),
    # Two unequal alliances that just avoid the capacity defence.
    "borderline": Setting((17, 43, 30, 30)),
    "similar": Setting((12, 15, 45, 48)),
    "time-zones": Setting((30, 30, 30, 30), (0, 8, 16, 16)),
}


@dataclass(frozen=True)
class AttributionOptions:
    setting: str
    has_training_window: bool = True
    """Whether the shift and capacity defences are on."""
    round_count: int = 52
    defect_count: int = 40


class AttributionResult(msgspec.Struct, frozen=True):
    options: AttributionOptions
    trial_count: int
    accuracy: Accuracy
    unmasked_accuracy: Accuracy
    """The positive control: the same classifier, given each site's vector without its masks."""


class Trial(NamedTuple):
    is_at_site_1: bool
    features: np.ndarray
    unmasked_features: np.ndarray


def audit_attribution(
    options: AttributionOptions, seeds: range, process_count: int | None = None
) -> AttributionResult:
    trials = run_trials(functools.partial(run_trial, options), seeds, process_count)
    secrets, features, unmasked = map(np.array, zip(*trials, strict=True))
    return AttributionResult(
        options,
        len(trials),
        cross_validate(features, secrets),
        cross_validate(np.hstack([features, unmasked]), secrets),
    )


def run_trial(options: AttributionOptions, seed: int) -> Trial:
    generator = np.random.default_rng(seed)
    privacy = PrivacySettings(
        shift_defence=options.has_training_window, capacity_defence=options.has_training_window
    )
    alliance = _ObservedAlliance(_create_members(SETTINGS[options.setting]), privacy, seed)
    for member in alliance.federation.members:
        frames = draw_ordinary_frames(member.expert_count * _FRAMES_PER_EXPERT, generator)
        alliance.sites[member.name].pool.ingest(frames)
    site_index = int(generator.integers(2))
    defects = draw_frames(np.full(options.defect_count, RARE_DEFECT), generator)
    alliance.sites[f"site_{site_index}"].pool.ingest(defects)
    with asyncio.Runner() as runner:
        rounds = [runner.run(alliance.observe_period()) for _ in range(options.round_count)]
    visible, unmasked = map(np.array, zip(*rounds, strict=True))
    # Which site has the larger total depends neither on when nor on how many defects are picked.
    totals = unmasked.sum(axis=0).reshape(len(alliance.sites), -1)
    unmasked_features = np.append(_summarize_series(unmasked), np.sign(totals[1] - totals[0]))
    return Trial(site_index == 1, _summarize_series(visible), unmasked_features)


def _create_members(setting: Setting) -> list[Member]:
    hours = setting.shift_start_hours
    return [
        create_member(index, count, (Shift(hours[index], 8, count),) if hours else ())
        for index, count in enumerate(setting.expert_counts)
    ]


def _summarize_series(series: np.ndarray) -> np.ndarray:
    """Return `[round, quantity]` values with their running totals and measures of burstiness."""
    totals = np.cumsum(series, axis=0)
    peaks = [(totals[lag:] - totals[:-lag]).max(axis=0, initial=0) for lag in (1, 2, 4, 8, 16)]
    shift_indexes = np.arange(len(series)) // 16 % 3
    shift_totals = [series[shift_indexes == index].sum(axis=0) for index in range(3)]
    return np.vstack([series, totals, *peaks, *shift_totals, series.std(axis=0)]).ravel()


def _compute_templates(public: PublicState, query: LabelQuery) -> np.ndarray:
    """Return, for each class, the vector that a new label of a typical frame would contribute."""
    federation, count = public.get_federation(), len(CLASSES)
    remaining_rho = np.full(count, compute_learner_settings(federation).training_rho)
    batch = LabelBatch(CLASS_CENTERS, np.arange(count), np.zeros(count, np.int64), remaining_rho)
    blocks = get_learner(federation).compute_label_vectors(public.learner, query, batch)
    return np.hstack([np.einsum("ia,ib->iab", *block).reshape(count, -1) for block in blocks])


class _ObservedAlliance(StaffedAlliance):
    """Reduces what the coalition sees in a round to a fixed number of quantities."""

    def __init__(self, members: list[Member], privacy: PrivacySettings, seed: int) -> None:
        super().__init__(members, privacy, seed)
        self._reply_bytes = np.zeros(len(members))
        self._projections: dict[int, np.ndarray] = {}
        """For each label step, `[site, class]` inner products with the class templates."""

    async def call(self, site_name: str, request: Request) -> Reply:
        reply = await super().call(site_name, request)
        self._reply_bytes[self.federation.site_names.index(site_name)] += len(codec.encode(reply))
        if isinstance(request, StepRequest):
            self._project_message(site_name, request.entry, reply.vector)
        return reply

    async def observe_period(self) -> tuple[np.ndarray, np.ndarray]:
        """Run a period. Return the coalition's view, and what only the masks hide from it."""
        self._reply_bytes[:], self._projections = 0, {}
        queued_before = await self._count_colluder_assignments()
        await self.run_period()
        public = self.driver.log.state
        zeros = np.zeros((len(self.sites), len(CLASSES)))
        first, *later = list(self._projections.values()) or [zeros]
        by_site = np.hstack([first, sum(later, zeros)])
        probabilities = predict_probabilities(export_classifier(public), CLASS_CENTERS)
        visible = [
            # Projection is linear, so the total over sites is the projection of the opened sum.
            by_site.sum(axis=0),
            np.log(probabilities.diagonal() + 1e-6),
            [public.budget.estimate, len(public.search.observations), len(later)],
            self._reply_bytes,
            await self._count_colluder_assignments() - queued_before,
        ]
        return np.concatenate(visible), by_site.ravel()

    async def _count_colluder_assignments(self) -> np.ndarray:
        counts = [await self.sites[name].queue.get_counts() for name in _COLLUDERS]
        return np.array([count.assignment_count for count in counts])

    def _project_message(self, site_name: str, entry: Entry, message: np.ndarray) -> None:
        if isinstance(entry.action, Step) and isinstance(entry.action.query, LabelQuery):
            vector = remove_masks(derive_masking_key(site_name), message, entry, self.federation)
            templates = _compute_templates(self.driver.log.state, entry.action.query)
            shape = len(self.sites), len(CLASSES)
            projections = self._projections.setdefault(entry.index, np.zeros(shape))
            projections[self.federation.site_names.index(site_name)] = (
                templates @ vector / NOISE_STD
            )
