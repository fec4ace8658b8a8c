import random

import pytest
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.errors import FormatError
from fedlabel.services.worker.manifest import (
    MANIFEST_KEY,
    REVISION_KEY,
    Manifest,
    ManifestStore,
    SegmentEntry,
    create_manifest,
    read_stored_manifest,
)
from fedlabel.storage.store.memory import MemoryStore

HOSTS = {"worker-0": "a", "worker-1": "b"}


def add_upload(manifest):
    digest = manifest.sequence.to_bytes(16)
    entry = SegmentEntry(manifest.epoch, digest, 3000, 10, 20, 1, 1)
    return manifest.add_upload({index: [entry] for index in range(8)}, manifest.sequence)


async def test_every_reader_sees_each_change_of_any_writer():
    store, generator = MemoryStore(), random.Random(0)
    writers = [ManifestStore(store, HOSTS.copy) for _ in range(3)]
    changes = [
        *[add_upload] * 12,
        lambda old: replace(old, epoch=old.epoch + 1, waiting_server=str(old.epoch)),
        lambda old: replace(old, erasure_count=old.erasure_count + 1),
        lambda old: old.replace_segments(1, old.shards[1].segments[:2], old.shards[0].segments[:3]),
    ]
    expected = await writers[0].read()
    for _ in range(300):
        change = generator.choice(changes)
        expected = change(expected)
        assert await generator.choice(writers).update(change) == expected
        assert await generator.choice(writers).read() == expected
        assert await read_stored_manifest(store) == expected


async def test_most_uploads_write_no_checkpoint():
    store, revisions = MemoryStore(), set()
    manifests = ManifestStore(store, HOSTS.copy)
    for _ in range(100):
        await manifests.update(add_upload)
        revisions.add((await store.get(MANIFEST_KEY)).revision)
    assert 2 < len(revisions) < 12


async def test_manifest_of_an_earlier_release_opens_and_then_locks_that_release_out():
    store, old = MemoryStore(), add_upload(create_manifest(HOSTS))
    await store.commit({}, {MANIFEST_KEY: codec.encode(old), REVISION_KEY: b"\x01"})
    manifests = ManifestStore(store, dict)
    assert await manifests.read() == old
    await manifests.update(add_upload)
    assert await read_stored_manifest(store) == add_upload(old)
    with pytest.raises(FormatError):
        codec.decode((await store.get(MANIFEST_KEY)).value, Manifest)
