"""Can a classifier tell which of two sites holds a rare defect?

It sees what the coordinator and two colluding sites see, times and status included. It is trained
on trials of the same setting, so it knows the calendars, and it knows what the defect looks like.
"""

import asyncio
import functools
from typing import NamedTuple

import msgspec
import numpy as np

from fedlabel.core import codec
from fedlabel.core.accounting import NOISE_STD
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.reservation import ReservationQuery
from fedlabel.core.mechanisms.sums import HistogramQuery, LabelQuery, TailHistogramQuery
from fedlabel.core.messages import Reply, Request
from fedlabel.core.state import PublicState
from fedlabel.learning.interface import LabelBatch
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.settings import compute_learner_settings, export_classifier, get_learner
from fedlabel.tools.audit.alliance import (
    CLASS_CENTERS,
    CLASSES,
    Faults,
    Observation,
    StaffedAlliance,
)
from fedlabel.tools.audit.settings import COLLUDERS, SETTINGS, SUSPECTS, World, WorldOptions
from fedlabel.tools.audit.statistics import Accuracy, cross_validate, run_trials

_SITE_COUNT = len(SUSPECTS) + len(COLLUDERS)
_QUANTITIES = ("steps", "tests", "late", "count", "histogram", "histogram_top", "pool_norm")


class AttributionResult(msgspec.Struct, frozen=True):
    options: WorldOptions
    trial_count: int
    accuracy: Accuracy
    unmasked_accuracy: Accuracy
    """The positive control: the same classifier, given each site's vector without its masks."""


class Trial(NamedTuple):
    is_at_site_1: bool
    features: np.ndarray
    unmasked_features: np.ndarray


def audit_attribution(
    options: WorldOptions, seeds: range, process_count: int | None = None
) -> AttributionResult:
    trials = run_trials(functools.partial(run_trial, options), seeds, process_count)
    secrets, features, unmasked = map(np.array, zip(*trials, strict=True))
    return AttributionResult(
        options,
        len(trials),
        cross_validate(features, secrets),
        cross_validate(np.hstack([features, unmasked]), secrets),
    )


def run_trial(options: WorldOptions, seed: int) -> Trial:
    scenario, faults = SETTINGS[options.setting].scenario, Faults(has_barrier=options.has_barrier)
    site_index, rounds = int(np.random.default_rng([seed, 3]).integers(2)), []
    with asyncio.Runner() as runner:
        alliance = _ObservedAlliance(scenario, seed, runner, faults)
        world = World(options, alliance.sites, SUSPECTS[site_index], seed)
        for _ in range(options.round_count):
            world.upload_frames(alliance)
            rounds.append(alliance.observe_period())
    visible, unmasked = map(np.array, zip(*rounds, strict=True))
    # Which site has the larger total depends neither on when nor on how many defects are picked.
    difference = np.subtract(*unmasked.sum(axis=0)[:2])
    return Trial(site_index == 1, _summarize_series(visible), np.sign(difference))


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
    versions = np.full(count, public.lineage.version + 1)
    batch = LabelBatch(CLASS_CENTERS, np.arange(count), versions, remaining_rho)
    blocks = get_learner(federation).compute_label_vectors(public.learner, query, batch)
    return np.hstack([np.einsum("ia,ib->iab", *block).reshape(count, -1) for block in blocks])


class _ObservedAlliance(StaffedAlliance):
    """Reduces what the coalition sees in a round to a fixed number of quantities."""

    async def call(self, site_name: str, request: Request) -> Reply:
        reply = await super().call(site_name, request)
        self._reply_bytes[self.federation.site_names.index(site_name)] += len(codec.encode(reply))
        return reply

    def observe_step(self, observation: Observation) -> None:
        query, values = observation.query, self._values
        vectors = np.array(list(observation.vectors.values()))
        total = vectors.sum(axis=0)
        values["steps"] += 1
        if isinstance(query, BarrierQuery):
            values["tests"], values["late"] = 1, bool(total)
        elif isinstance(query, ReservationQuery):
            values["count"] = total.item()
        elif isinstance(query, HistogramQuery | TailHistogramQuery):
            counts = total.reshape(query.edges.shape) / NOISE_STD
            values["histogram"] += counts.sum()
            values["histogram_top"] += counts[:, counts.shape[1] // 2 :].sum()
        elif isinstance(query, LabelQuery):
            templates = _compute_templates(self.driver.log.state, query)
            self._projections += vectors / NOISE_STD @ templates.T
        else:
            values["pool_norm"] += float(np.linalg.norm(total / NOISE_STD))

    def observe_period(self) -> tuple[np.ndarray, np.ndarray]:
        """Run a period. Return the coalition's view, and what only the masks hide from it."""
        self._reply_bytes: np.ndarray = np.zeros(_SITE_COUNT)
        self._values: dict[str, float] = dict.fromkeys(_QUANTITIES, 0.0)
        self._projections: np.ndarray = np.zeros((_SITE_COUNT, len(CLASSES)))
        summary = self.run_period()
        classifier = export_classifier(self.driver.log.state)
        counts = [self.run(self.sites[name].queue.get_counts()) for name in COLLUDERS]
        visible = [
            # Projection is linear, so the total over sites is the projection of the opened sum.
            self._projections.sum(axis=0),
            np.log(predict_probabilities(classifier, CLASS_CENTERS).diagonal() + 1e-6),
            [*self._values.values(), bool(summary.model_version), summary.releases_picks],
            self._reply_bytes,
            [count.assignment_count for count in counts],
        ]
        return np.concatenate(visible), self._projections
