"""Random orders of label operations, backups and restores, compared with a reference model."""

import asyncio
import contextlib
import copy
import itertools
import random
import shutil
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import pytest

from benchmarks.support.queues import queue_assignments
from fedlabel.errors import ConflictError, UnavailableError
from fedlabel.operations.backup.store import restore_store
from fedlabel.services.site.event_replication import EventReplicator, read_worker_copies
from fedlabel.services.site.labels import imports, log
from fedlabel.services.site.labels.assignments import iterate_assignments
from fedlabel.services.site.labels.copies import EventCopier, MemoryCopy
from fedlabel.services.site.labels.corrections import Correction, correct_label
from fedlabel.services.site.labels.events import Assignment, format_assignment_id
from fedlabel.services.site.labels.tombstones import remove_erased_bodies, write_tombstones
from fedlabel.services.site.queue.labeling import LabelingQueue
from fedlabel.services.site.queue.picks import cancel_unanswered_picks
from fedlabel.services.web.fencing import FencedStore
from fedlabel.services.worker import event_copy
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.interface import Item, iterate_items
from tests.support.labels import publish_version
from tests.support.store import FailingStore

STEP_COUNT = 60
EXPERTS = "x", "y"


class Answer(NamedTuple):
    """An operator's answer outranks an expert's, and otherwise the later one wins."""

    is_operator: bool
    time: float
    label: int


@dataclass
class Unit:
    states: set = field(default_factory=set)
    versions: dict = field(default_factory=dict)
    """By `Answer`: the first model version, or `None`."""
    expert: str | None = None

    def get_state(self):
        states = self.states | ({"labeled"} if self.versions else set())
        order = "erased", "labeled", "cancelled", "claimed", "queued"
        return next(state for state in order if state in states)

    def describe(self):
        if (state := self.get_state()) != "labeled":
            return state, min(filter(None, self.versions.values()), default=None)
        answers = sorted(self.versions)
        shown = [
            old for old, new in itertools.pairwise(answers) if new.is_operator or self.versions[old]
        ]
        return [(answer.label, self.versions[answer]) for answer in (*shown, answers[-1])]


def merge_models(target, source):
    for key, unit in source.items():
        merged = target.setdefault(key, Unit())
        merged.states |= unit.states
        for answer, version in unit.versions.items():
            known = filter(None, [version, merged.versions.get(answer)])
            merged.versions[answer] = min(known, default=None)
    for unit in target.values():
        unit.states.add("cancelled")


def create_frame(unit):
    return Frame(unit, f"frame<{unit}>", np.full(4, unit + 0.123, np.float32))


async def describe_store(store):
    return {
        item.frame.unit: [(x.label, x.first_model_version) for x in item.list_answers()]
        if item.state == "labeled"
        else (item.state, item.first_model_version)
        async for item in iterate_assignments(store, "")
    }


async def list_items(store):
    return [item async for item in iterate_items(store, "")]


class Site:
    """Each operation runs on one of two servers, and updates the model."""

    def __init__(self, seed):
        # An empty store then has lower revisions than every backup.
        self.random, self.store = random.Random(seed), FailingStore([Item("old", b"", 10**6)])
        self.model, self.backups, self.cutoff_time = {}, [], 0
        self.time, self.units, self.imported_units = 0, itertools.count(1), []
        self.start_servers()

    def start_servers(self):
        stores = FencedStore(self.store), FencedStore(self.store)
        self.servers = [(store, LabelingQueue(store)) for store in stores]

    def choose_units(self, count, *states):
        keys = [key for key, unit in self.model.items() if unit.get_state() in states]
        return self.random.sample(keys, min(count, len(keys)))

    def add_answer(self, key, is_operator, label):
        self.model[key].versions[Answer(is_operator, self.time, label)] = None

    def get_answer(self, key):
        return max(self.model[key].versions)

    @contextlib.contextmanager
    def fail_sometimes(self):
        if self.random.random() < 0.3:
            self.store.write_count = self.random.randrange(8)
        with contextlib.suppress(UnavailableError):
            yield
        self.store.write_count = FailingStore.write_count

    async def pick_frames(self, store, _):
        keys = list(itertools.islice(self.units, 3))
        picks = [Assignment(format_assignment_id(x), create_frame(x), "queued", 0, 0) for x in keys]
        await queue_assignments(store, picks)
        self.model |= {key: Unit({"queued"}) for key in keys}

    async def claim_and_answer(self, _, queue):
        expert, label = self.random.choice(EXPERTS), self.random.randrange(3)
        own = [x for x in self.choose_units(99, "claimed") if self.model[x].expert == expert]
        expected = own or sorted(self.choose_units(999, "queued"))[:1]
        claim = await queue.claim(expert, self.time)
        assert ([claim.frame.unit] if claim else []) == expected
        for key in expected:
            self.model[key].states.add("claimed")
            self.model[key].expert = expert
            if self.random.random() < 0.7:
                await self.random.choice(self.servers)[1].save_label(
                    claim.assignment_id, expert, label
                )
                self.add_answer(key, False, label)

    async def replace_answer(self, _, queue):
        for key in self.choose_units(2, "labeled"):
            old, expert = self.get_answer(key), self.model[key].expert
            if expert:
                is_allowed = not old.is_operator and old.time > self.cutoff_time
                with contextlib.nullcontext() if is_allowed else pytest.raises(ConflictError):
                    arguments = format_assignment_id(key), expert, (old.label + 1) % 3
                    await queue.save_label(*arguments, replace=True, now=self.time)
                    self.add_answer(key, False, arguments[2])

    def create_corrections(self, count):
        return [
            Correction(
                format_assignment_id(key), (self.get_answer(key).label + 1) % 3, "", self.time
            )
            for key in self.choose_units(count, "labeled")
        ]

    async def correct_answer(self, store, _):
        for correction in self.create_corrections(1):
            await correct_label(store, correction._replace(operator="operator"))
            self.add_answer(int(correction.assignment_id, 16), True, correction.label)

    async def import_labels(self, _, queue):
        lost_units = [key for key in self.imported_units if key not in self.model][:2]
        self.imported_units += (new_units := list(itertools.islice(self.units, 2)))
        keys = [
            *new_units,
            *lost_units,
            *self.choose_units(2, "queued", "claimed", "cancelled", "erased"),
        ]
        rows, corrections = (
            [(create_frame(x), self.time % 3) for x in keys],
            self.create_corrections(2),
        )
        with self.fail_sometimes():
            await queue.importer.import_labels(
                rows, corrections, imports.ImportSource((), time=self.time)
            )
            for key in keys:
                if self.model.setdefault(key, Unit({"queued"})).get_state() != "erased":
                    self.add_answer(key, True, self.time % 3)
            for correction in corrections:
                self.add_answer(int(correction.assignment_id, 16), True, correction.label)

    async def cancel_picks(self, store, _):
        await cancel_unanswered_picks(store)
        for unit in self.model.values():
            unit.states.add("cancelled")

    async def erase_unit(self, store, queue):
        for key in self.choose_units(1, "queued", "claimed", "cancelled", "labeled"):
            await write_tombstones(store, [key])
            await queue.importer.wait_until_idle()
            await remove_erased_bodies(store, [key])
            self.model[key].states.add("erased")

    async def publish_labels(self, store, _):
        await publish_version(store, self.time)
        self.cutoff_time = self.time
        for key in self.choose_units(999, "labeled"):
            versions, answer = self.model[key].versions, self.get_answer(key)
            versions[answer] = versions[answer] or self.time

    async def close_epochs(self, store, _):
        await log.close_epochs(store)

    async def back_up(self, *_):
        self.backups.append((await list_items(self.store), copy.deepcopy(self.model)))

    async def restore_backup(self, *_):
        if self.backups:
            if self.random.random() < 0.5:
                self.store, self.model = FailingStore(), {}
            items, model = self.random.choice(self.backups)
            with self.fail_sometimes():
                await restore_store(self.store, items, pool_sequence=1)
            await restore_store(self.store, items, pool_sequence=1)
            merge_models(self.model, model)
            self.cutoff_time = self.time
            self.start_servers()


class LocalLinks:
    """Calls the databases of two workers directly."""

    def __init__(self, directory):
        self.directory, self.are_workers_down = directory, False
        self.databases = {name: event_copy.EventDatabase(directory / name) for name in "ab"}

    def list_worker_names(self):
        return list(self.databases)

    def get_worker_hosts(self):
        return dict.fromkeys(self.databases, "host")

    async def call(self, worker, path, message, *_):
        if self.are_workers_down:
            raise UnavailableError(f"worker {worker} is down")
        database = self.databases[worker]
        return await {
            event_copy.EVENTS_WRITE_PATH: database.write_records,
            event_copy.EVENTS_ERASE_PATH: database.erase_records,
            event_copy.EVENTS_MISSING_PATH: database.find_missing,
            event_copy.EVENTS_READ_PATH: database.read_records,
        }[path](message)


class ReplicatedSite(Site):
    """`copied_model` is what the workers hold. No background pass runs unless a step says so."""

    def __init__(self, seed, directory):
        self.links, self.copied_model = LocalLinks(directory), {}
        super().__init__(seed)

    def start_servers(self):
        self.servers, self.replicators, self.follower = [], [], None
        for _ in range(2):
            store = FencedStore(self.store)
            replicator = EventReplicator(self.store, self.links)

            async def commit(expected, writes, commit=store.commit, replicator=replicator):
                if revision := await commit(expected, writes):
                    await replicator.copy_commit(expected, writes)
                return revision

            store.commit = commit
            self.servers.append((store, LabelingQueue(store)))
            self.replicators.append(replicator)

    async def finish_step(self):
        for replicator in self.replicators:
            await asyncio.gather(*replicator._tasks, return_exceptions=True)
        if not self.links.are_workers_down:
            merge_models(self.copied_model, copy.deepcopy(self.model))

    async def run_pass(self):
        await self.random.choice(self.replicators).start_passes()
        await self.finish_step()

    async def toggle_workers(self, *_):
        self.links.are_workers_down = not self.links.are_workers_down
        await self.run_pass()

    async def empty_worker(self, *_):
        """The other worker may be emptied next, so the pass must refill this one."""
        if not self.links.are_workers_down:
            shutil.rmtree(self.links.directory / self.random.choice("ab"), ignore_errors=True)
            await self.run_pass()
            self.copied_model = copy.deepcopy(self.model)

    async def erase_unit(self, store, queue):
        if not self.links.are_workers_down:
            await super().erase_unit(store, queue)
            await self.replicators[0].erase_units(self.choose_units(999, "erased"))
            content = b"".join(path.read_bytes() for path in self.links.directory.glob("*/*/*"))
            for key in self.choose_units(999, "erased"):
                assert create_frame(key).frame_id.encode() not in content

    async def back_up(self, *_):
        """The last backup is continuous until the next restore."""
        target = MemoryCopy()
        self.backups.append((await list_items(self.store), copy.deepcopy(self.model), target))
        self.follower = EventCopier(self.store, target)

    async def follow_events(self, *_):
        if self.follower:
            await self.follower.copy_records()
            self.backups[-1][1].update(copy.deepcopy(self.model))

    async def lose_site(self, *_):
        shutil.rmtree(self.links.directory, ignore_errors=True)
        self.copied_model = {}
        await self.restore_backup()

    async def restore_backup(self, *_):
        """The store is lost, and the backup is of any age."""
        self.store, self.links.are_workers_down = FailingStore(), False
        items, model, packs = self.random.choice([([], {}, MemoryCopy()), *self.backups[-3:]])
        event_copy.merge_copies(records := await read_worker_copies(self.links), packs.records)
        with self.fail_sometimes():
            await restore_store(self.store, items, pool_sequence=1, copied_records=records)
        await restore_store(self.store, items, pool_sequence=1, copied_records=records)
        self.model, self.cutoff_time = copy.deepcopy(self.copied_model), self.time
        merge_models(self.model, model)
        self.start_servers()
        await self.run_pass()


async def check_store(store, model):
    assert await describe_store(store) == {key: unit.describe() for key, unit in model.items()}
    states = [unit.get_state() for unit in model.values()]
    labeled = [unit for unit in model.values() if unit.get_state() == "labeled"]
    counts = await LabelingQueue(store).get_counts()
    assert (counts.queued_count, counts.labeled_count) == (states.count("queued"), len(labeled))
    assert counts.unpublished_count == sum(not x.versions[max(x.versions)] for x in labeled)
    content = b"".join(item.value for item in await list_items(store))
    for frame in (create_frame(key) for key, unit in model.items() if "erased" in unit.states):
        assert frame.frame_id.encode() not in content and frame.features.tobytes() not in content


@pytest.mark.parametrize("seed", range(20))
async def test_store_equals_the_model_and_backups_restore_in_any_order(seed, monkeypatch):
    monkeypatch.setattr(imports, "LOCK_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(log, "_MIN_EPOCH_SIZE", 2)
    monkeypatch.setattr(log, "_LISTING_SIZE", 8)
    site = Site(seed)
    operations = [
        *(site.pick_frames, site.back_up, site.replace_answer) * 2,
        *(site.claim_and_answer,) * 5,
        *(site.correct_answer, site.import_labels, site.cancel_picks, site.erase_unit),
        *(site.publish_labels, site.close_epochs, site.restore_backup),
    ]
    for site.time in range(1, STEP_COUNT):
        await site.random.choice(operations)(*site.random.choice(site.servers))
        await check_store(site.random.choice(site.servers)[0], site.model)
    await site.back_up()
    backups = site.backups[-4:]
    for _ in range(2):
        store, expected = FailingStore(), {}
        for items, model in site.random.sample(backups * 2, 2 * len(backups)):
            await restore_store(store, items, pool_sequence=1)
            merge_models(expected, model)
        await check_store(store, expected)


@pytest.mark.parametrize("seed", range(20))
async def test_restore_has_every_event_that_a_worker_or_a_backup_got(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(imports, "LOCK_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(log, "_MIN_EPOCH_SIZE", 2)
    site = ReplicatedSite(seed, tmp_path)
    operations = [
        *(site.pick_frames, site.restore_backup, site.import_labels) * 2,
        *(site.claim_and_answer,) * 5,
        *(site.correct_answer, site.replace_answer, site.cancel_picks, site.erase_unit),
        *(site.publish_labels, site.close_epochs, site.back_up),
        *(site.toggle_workers, site.empty_worker, site.lose_site),
        *(site.follow_events,) * 3,
    ]
    for site.time in range(1, STEP_COUNT):
        await site.random.choice(operations)(*site.random.choice(site.servers))
        await site.finish_step()
        await check_store(site.random.choice(site.servers)[0], site.model)
