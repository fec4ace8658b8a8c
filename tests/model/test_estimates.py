"""The estimates against the truth, on a pool whose labels were drawn unevenly, and partly wrong."""

import numpy as np
import pytest

from fedlabel.core.federation import TimingSettings
from fedlabel.core.lineage import Lineage
from fedlabel.learning.evaluation.alarms import find_alarms
from fedlabel.learning.evaluation.rates import RateEstimator
from fedlabel.learning.evaluation.regressions import find_regression
from fedlabel.learning.evaluation.strata import PackSample
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.decisions import predict_classes
from fedlabel.services.protocol.models import ModelRegistry
from fedlabel.services.site.evaluation import pool_sample, quality
from fedlabel.services.site.evaluation.schedule import compute_delay_seconds
from fedlabel.services.site.labels.events import Assignment
from fedlabel.storage.pool.hashing import hash_unit
from fedlabel.storage.pool.interface import DrawChance, Frame
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.store.memory import MemoryStore
from tests.model.test_evidence import CLASSES, FEATURE_COUNT, create_classifier, draw_rows
from tests.support.pools import create_batch

PACK_COUNT = 20_000
SEED_COUNT = 30


class SimulatedSite:
    """The model has learned class 1, half of class 2, and nothing of class 3.

    Draws favour high scores, and also outliers, among which defects are more frequent.
    """

    def __init__(self, seed, error_rate):
        self.generator = generator = np.random.default_rng(seed)
        self.truth = truth = generator.choice(4, PACK_COUNT, p=[0.94, 0.03, 0.02, 0.01])
        is_visible = generator.random(PACK_COUNT) < np.array([0, 1, 0.5, 0])[truth]
        self.signals = 3.5 * np.eye(4)[truth, 1:] * is_visible[:, None] - [2.5, 2.5, 9]
        self.margins = self.draw_margins()
        is_outlier = generator.random(PACK_COUNT) < np.where(truth, 0.7, 0.1)
        highest = self.margins.max(axis=1)
        chances = (0.04 + 0.1 * (highest > -0.5)) * (1 + 4 * is_outlier)
        is_drawn = generator.random(PACK_COUNT) < -np.expm1(-chances)
        is_wrong = generator.random(PACK_COUNT) < error_rate
        labels = (truth + is_wrong * generator.integers(1, 4, PACK_COUNT)) % 4
        others = np.flatnonzero(~is_drawn & (generator.random(PACK_COUNT) < 0.5))
        self.rows = np.append(np.flatnonzero(is_drawn), others)
        self.sample = PackSample(labels[is_drawn], chances[is_drawn], len(others), 0.5, 4)

    def draw_margins(self):
        return self.signals + self.generator.standard_normal((PACK_COUNT, 3))

    def find_alarms(self, margins):
        return find_alarms(self.sample, margins[self.rows])

    def list_figures(self, sample):
        """Return pairs of an interval and its true value: false alarms, and each class's recall."""
        estimator = RateEstimator(sample, self.find_alarms(self.margins))
        predictions = (self.margins.max(axis=1) >= 0) * (1 + self.margins.argmax(axis=1))
        false_alarms = 1000 * np.mean((predictions > 0) & (self.truth == 0))
        return [(estimator.estimate_false_alarms(), false_alarms)] + [
            (
                estimator.estimate_recall(np.arange(4) == label),
                np.mean(predictions[self.truth == label] == label),
            )
            for label in (1, 2, 3)
        ]


def measure_coverage(figures):
    return np.mean([[x.lower <= truth <= x.upper for x, truth in row] for row in figures], axis=0)


@pytest.mark.parametrize("error_rate", [0, 0.02, 0.1])
def test_intervals_cover_the_truth_and_claim_no_recall_of_an_unlearned_defect(error_rate):
    sites = [SimulatedSite(seed, error_rate) for seed in range(SEED_COUNT)]
    figures = [site.list_figures(site.sample) for site in sites]
    assert measure_coverage(figures).min() >= 0.9
    false_alarms, learned, half_learned, unlearned = (
        [interval for interval, _ in column] for column in zip(*figures, strict=True)
    )
    assert np.median([item.upper - item.lower for item in false_alarms]) < 12
    assert max(item.estimate or item.lower for item in half_learned) < 0.7
    assert max(item.estimate or item.lower for item in unlearned) < 0.01
    if error_rate <= 0.02:
        assert np.median([item.lower for item in learned]) > 0.5


def test_intervals_miss_the_truth_without_the_draw_probabilities():
    sites = [SimulatedSite(seed, 0) for seed in range(SEED_COUNT)]
    samples = [
        site.sample._replace(draw_probabilities=np.nan * site.sample.labels) for site in sites
    ]
    assert measure_coverage(list(map(SimulatedSite.list_figures, sites, samples))).min() < 0.5


def test_a_regression_is_found_and_an_equally_good_version_is_none():
    false_count = 0
    for seed in range(SEED_COUNT):
        site = SimulatedSite(seed, 0.02)
        former, equal = site.find_alarms(site.margins), site.draw_margins()
        false_count += find_regression(site.sample, former, site.find_alarms(equal)) is not None
        for worse in equal[:, [1, 0, 2]], equal - [0, 9, 0]:
            assert find_regression(site.sample, former, site.find_alarms(worse))
    assert false_count <= 1


class MonitoredSite:
    """A pack has two frames, of which only the second shows its defect."""

    def __init__(self, monkeypatch):
        self.store, self.pool = MemoryStore(), MemoryPool(FEATURE_COUNT)
        self.monitor = quality.QualityMonitor(self.store, self.pool, lambda: CLASSES)
        self.classifier = create_classifier([50, 50], [-7, -7])
        self.features, self.truth = draw_rows([5400, 300, 300], shift=3)
        self.other_features = draw_rows([6000], seed=1)[0]
        groups = list(map(str, range(6000)))
        for name, features in ("a", self.other_features), ("b", self.features):
            self.pool.ingest(create_batch(features, [name + group for group in groups], groups))
        self.labeled = [self.create_label(row) for row in range(0, 6000, 5)]

        async def read_labels(*_):
            return self.labeled

        monkeypatch.setattr(quality, "read_labels", read_labels)

    def create_label(self, row, expert="a"):
        chance = DrawChance(0.2, None, 3600)
        frame = Frame(hash_unit("", str(row)), f"b{row}", self.features[row], chance=chance)
        return Assignment("", frame, "labeled", 1, label=int(self.truth[row]), expert=expert)

    async def publish_version(self, version, classifier):
        await ModelRegistry(self.store).save_version(Lineage(version), classifier)


@pytest.mark.parametrize("max_unit_count", [2000, 100_000])
async def test_a_pack_counts_once_by_its_most_suspect_frame(monkeypatch, max_unit_count):
    monkeypatch.setattr(pool_sample, "_MAX_UNIT_COUNT", max_unit_count)
    site = MonitoredSite(monkeypatch)
    await site.publish_version(2, site.classifier)
    estimate = await site.monitor.estimate_version(2, 0.2, includes_alone=False)
    is_alarm = sum(
        predict_classes(predict_probabilities(site.classifier, features), 0.2)
        for features in (site.features, site.other_features)
    ).astype(bool)
    rate, recall = estimate.shared.false_alarms_per_1000, estimate.shared.recall
    assert rate.lower < 1000 * np.mean(is_alarm & (site.truth == 0)) < rate.upper < 2 * rate.lower
    assert 0.7 < recall.lower < is_alarm[site.truth > 0].mean() <= recall.upper
    assert estimate.pack_count == pytest.approx(6000, rel=0.05)
    assert estimate.undrawable_share == pytest.approx(0.25, abs=0.05)
    expected = {f"b{row}" for row in range(5400, 6000, 5) if not is_alarm[row]}
    assert set(estimate.missed_frame_ids) == expected != set()
    site.labeled += [site.create_label(row, expert=None) for row in range(5401, 6000, 5)]
    assert await site.monitor.estimate_version(2, 0.2, includes_alone=False) == estimate
    site.labeled = site.labeled[1200:]
    estimate = await site.monitor.estimate_version(2, None)
    assert estimate.shared is None and "Too little evidence" in estimate.notes[0]


async def test_report_warns_of_swapped_classes_and_of_a_new_camera(monkeypatch):
    site = MonitoredSite(monkeypatch)
    await site.publish_version(2, site.classifier)
    await site.publish_version(3, create_classifier([45, 55], [-7, -7]))
    report = await site.monitor.refresh_report()
    assert not report.warnings and not report.estimates[0].missed_frame_ids
    site.pool.ingest(create_batch(draw_rows([300], 2)[0] + 3, [f"c{row}" for row in range(300)]))
    later = await site.monitor.refresh_report()
    assert later.estimates[0].shared == report.estimates[0].shared
    assert "of the newest 300 packs" in later.warnings[0]
    swapped = create_classifier([50, 50], [-7, -7])
    swapped.component_classes[:] = 2, 1
    await site.publish_version(4, swapped)
    assert "Model quality has dropped" in (await site.monitor.refresh_report()).warnings[0]


def test_no_evaluation_starts_shortly_before_or_during_a_scheduled_round():
    timing = TimingSettings()
    delays = {now: compute_delay_seconds(timing, now) for now in range(900, 2700)}
    delayed = [now for now, delay in delays.items() if delay]
    assert delayed[0] < 1800 - 1.5 * timing.lead_seconds and len(delayed) < 100
    assert {now + delays[now] for now in delayed} == {1805}
    assert compute_delay_seconds(TimingSettings(manual_rounds=True), 1800) == 0


def test_false_alarms_do_not_exceed_the_packs():
    site = SimulatedSite(seed=0, error_rate=0)
    estimator = RateEstimator(site.sample, site.find_alarms(site.margins + 100))
    assert estimator.estimate_false_alarms().upper <= 1000
