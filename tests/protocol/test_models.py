import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.lineage import Lineage
from fedlabel.errors import NotFoundError
from fedlabel.learning.interface import LearnerSettings
from fedlabel.learning.learner import DefaultLearner
from fedlabel.services.coordinator.rounds import RoundRegistry, VersionReader
from fedlabel.services.protocol import models
from fedlabel.services.protocol.models import ModelRegistry, create_lineage_writes
from fedlabel.storage.store.memory import MemoryStore

LEARNER = DefaultLearner(LearnerSettings(16, 8, 0.1, 0.2, 0.5, 1.0))


def create_classifier(version):
    classifier = LEARNER.export_classifier(LEARNER.update_state({}))
    return replace(classifier, weights=np.full_like(classifier.weights, version))


async def test_old_weights_are_deleted_and_lineages_are_kept(monkeypatch):
    monkeypatch.setattr(models, "GENERATION_BYTES", 10_000)
    monkeypatch.setattr(models, "RETAINED_GENERATION_COUNT", 2)
    store = MemoryStore()
    replicas = ModelRegistry(store), ModelRegistry(store)
    for version in [*range(1, 150), *range(160, 301)]:
        for replica in (replicas[:1], replicas[1:], replicas)[version % 3]:
            await replica.save_version(Lineage(version), create_classifier(version))

    assert sum(len(item.value) for item in await store.list_items("models/arrays/")) < 40_000
    reader = ModelRegistry(store)
    for version in range(280, 301):
        classifier = await reader.get_classifier(version)
        assert codec.encode(classifier) == codec.encode(create_classifier(version))
    assert await reader.get_lineage(1) == Lineage(1)
    with pytest.raises(NotFoundError, match="no longer retained"):
        await reader.get_classifier(1)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.booleans(), st.booleans(), st.booleans()), max_size=8))
async def test_version_reader_is_current_whichever_rounds_it_missed(plan):
    store = MemoryStore()
    rounds, latest_version = RoundRegistry(store), None
    reader = VersionReader(rounds, ModelRegistry(store))
    for reads_during, publishes, reads_after in plan:
        summary, writes = replace(await rounds.start_round(), state="committed"), {}
        if reads_during:
            assert await reader.read_latest_version() == latest_version
        if publishes:
            latest_version = (latest_version or 0) + 1
            summary = replace(summary, model_version=latest_version)
            writes = create_lineage_writes(Lineage(latest_version))
        await store.commit({}, writes | (await rounds.get_current()).current.create_writes(summary))
        if reads_after:
            assert await reader.read_latest_version() == latest_version
