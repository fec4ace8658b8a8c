"""The defect search scores every frame of a large pool, and yields to the scans of rounds."""

import asyncio
import threading
import time
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from fedlabel.core.federation import TimingSettings
from fedlabel.learning.model.classifier import Classifier, predict_probabilities
from fedlabel.learning.model.decisions import Thresholds
from fedlabel.learning.model.embedding import Embedding
from fedlabel.learning.model.encoder import create_encoder
from fedlabel.services.site.api import defects
from fedlabel.services.site.evaluation.local_fits import ModelReview
from fedlabel.services.worker import messages
from fedlabel.services.worker.client import defect_search
from fedlabel.services.worker.server import queries
from fedlabel.storage.pool.interface import PoolView
from fedlabel.storage.pool.memory import MemoryPool
from tests.support.cluster import CLASSES, FEATURE_COUNT
from tests.support.worker_site import create_batch, create_scan_request


def create_quadratic_classifier():
    zeros, identity = np.zeros(FEATURE_COUNT, np.float32), np.eye(FEATURE_COUNT, dtype=np.float32)
    embedding = Embedding(zeros, zeros + 1, identity / 2, zeros, has_products=True)
    weights = np.random.default_rng(0).standard_normal((embedding.output_count, 2), np.float32)
    return Classifier(embedding, 2 * weights, np.full(2, -6, np.float32), np.array([1, 2]))


async def test_search_finds_the_groups_that_the_shortlist_omits(site, monkeypatch):
    monkeypatch.setattr(defect_search, "SHORTLIST_VALUE_COUNT", 2000)
    batch, classifier = create_batch(0, 200_000, 50_000), create_quadratic_classifier()
    await site.upload_batch(batch)
    order = predict_probabilities(classifier, batch.features)[:, 0].argsort()
    groups = np.array(batch.group_ids.to_pylist())[order]
    rows = order[np.sort(np.unique(groups, return_index=True)[1])][:20]
    expected = batch.frame_ids.take(rows).to_pylist()
    for timeout_seconds, is_exact in (60, True), (0, False):
        frames, coverage = await site.pools[0].find_defects(
            create_encoder(classifier.embedding), classifier, 20, time.monotonic() + timeout_seconds
        )
        assert ([frame.frame_id for frame in frames] == expected) == is_exact
        assert (len(frames), coverage) == (20, float(is_exact))


@pytest.mark.parametrize("has_timeout", [False, True])
async def test_a_timeout_shows_in_the_coverage_and_the_count(site, monkeypatch, has_timeout):
    pool, classifier = site.pools[0], create_quadratic_classifier()
    await site.upload_batch(create_batch(0, 50_000, 20_000))
    learner = mock.Mock()
    learner.create_scorer.return_value.encoder = create_encoder(classifier.embedding)
    services = mock.AsyncMock(pool=pool, store=site.store, model_lock=asyncio.Lock())
    services.participant.log.refresh.return_value = mock.Mock()
    services.get_federation, services.clock = (
        lambda: mock.Mock(timing=TimingSettings()),
        lambda: 900,
    )
    services.models.get_classifier.return_value = classifier
    services.list_model_classes.return_value = CLASSES
    review = ModelReview(Thresholds(0.5), True, ())
    monkeypatch.setattr(defects, "get_version_review", mock.AsyncMock(return_value=review))
    monkeypatch.setattr(defects, "get_learner", lambda _: learner)
    monkeypatch.setattr(defect_search, "SHORTLIST_VALUE_COUNT", 2000)
    monkeypatch.setattr(defects, "SEARCH_TIMEOUT_SECONDS", 0 if has_timeout else 60)
    result = await defects.DefectApi(services).list_defects(version=1)
    services.participant.wait_for_punctual_round.assert_awaited_once()
    # As many suspects as were searched for would also set `has_more_suspects`.
    assert 0 < result.suspect_count < defects.MIN_SEARCHED_COUNT
    assert result.coverage == (0 if has_timeout else 1)
    assert result.has_more_suspects == bool(result.warnings) == has_timeout


async def test_ranking_pauses_during_a_scan_and_stops_at_its_timeout(monkeypatch):
    pool, view, may_finish_scan = MemoryPool(FEATURE_COUNT), PoolView(1, 1), threading.Event()
    pool.ingest(create_batch(0))
    monkeypatch.setattr(queries, "scan_shard", lambda *_: may_finish_scan.wait(60))
    monkeypatch.setattr(queries, "count_usable_cpus", lambda: 1)
    storage = SimpleNamespace(open_segments=lambda _: pool.segments, corrupt_count=0)
    runner = queries.QueryRunner(storage, SimpleNamespace(scan_encoding_count=0, find_frames=None))

    def start_query(query, timeout_seconds, scan=None):
        request = messages.ReadRequest([messages.ShardTask(0, ["a"], query)], timeout_seconds, scan)
        return asyncio.create_task(runner.run_request(request))

    reference = messages.ScanReference(1, create_scan_request(view))
    scan = start_query(messages.ScoreQuery(), 60, reference)
    query = messages.DefectBoundsQuery(view, create_quadratic_classifier(), 20)
    try:
        assert await start_query(query, 0.5) == [None]
        await asyncio.wait_for(asyncio.wrap_future(runner._ranking_executor.submit(int)), 30)
        ranking = start_query(query, 60)
    finally:
        may_finish_scan.set()
    assert await scan == [True]
    assert len((await ranking)[0].units) == 20
    runner.close()


async def test_search_without_any_answer_reports_no_coverage(site, monkeypatch):
    async def read_no_shard(*_):
        return []

    monkeypatch.setattr(defect_search, "SHORTLIST_VALUE_COUNT", 1)
    pool, classifier = site.pools[0], create_quadratic_classifier()
    await site.upload_batch(create_batch(0))
    with monkeypatch.context() as outage:
        outage.setattr(pool._reader, "read_shards", read_no_shard)
        result = await pool.find_defects(
            create_encoder(classifier.embedding), classifier, 20, time.monotonic() + 60
        )
    assert result == ([], 0)
