"""The workers' replica of the ledger, and the restores that rely on it."""

import asyncio
import itertools
from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings, strategies
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.accounting import Purpose, compute_budgets
from fedlabel.core.ledger import Ledger
from fedlabel.core.mechanisms.sums import TailQuery
from fedlabel.core.state import PublicState
from fedlabel.errors import UnavailableError
from fedlabel.services.site.ledger_replication import LedgerReplicator
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.services.worker.ledger_replica import LedgerFiles
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.store.memory import MemoryStore
from tests.support.charges import run_round
from tests.support.protocol import create_member, get_label_versions, label_queue
from tests.support.restores import create_backup, list_trained_units, restore_backup, start_alliance


class OneWorker:
    """The `WorkerLinks` of a site with one worker, which is down while `files` is `None`."""

    files = None

    def get_worker_hosts(self):
        return {"worker": "host"}

    def list_worker_names(self):
        return ["worker"]

    async def call(self, _worker, _path, replica, *_):
        if self.files is None:
            raise UnavailableError("the worker is down")
        return self.files.write_replica(replica)


@settings(derandomize=True, deadline=None, max_examples=20)
@given(
    strategies.lists(
        strategies.tuples(
            strategies.sampled_from(["running", "running", "down", "restarted", "emptied"]),
            strategies.integers(0, 1),
            strategies.sets(strategies.integers(0, 9)),
        ),
        max_size=12,
    )
)
def test_replica_equals_the_ledger_after_any_faults(tmp_path_factory, steps):
    async def run_steps():
        directory, links, ledger = tmp_path_factory.mktemp("worker"), OneWorker(), Ledger()
        store, files = MemoryStore(), LedgerFiles(directory)
        servers = [LedgerReplicator(store, links) for _ in range(2)]
        for index, (fault, server_index, units) in enumerate(steps, start=1):
            if fault in ("restarted", "emptied"):
                files = LedgerFiles(directory := directory / ("new" * (fault == "emptied")))
            links.files = None if fault == "down" else files
            paid = np.array(sorted(units), np.uint64), np.full(len(units), index)
            ledger = replace(ledger, units=ledger.units.add_step(index, *paid, index % 3 == 0))
            state = SiteState(PublicState(next_index=index), ledger)
            await servers[server_index].replicate_ledger(state, None)
            if links.files:
                assert codec.encode(files.read_replicas()[0].ledger) == codec.encode(ledger)

    asyncio.run(run_steps())


def check_tail_charges(observer, site):
    """No unit may have more left than its budget minus its charges in all sent messages."""
    state, spent = site.participant.log.state, Counter()
    for record in observer.answers[site.name]:
        for query, paid in record.list_paid_queries():
            if isinstance(query, TailQuery):
                spent.update(dict(zip(paid.units.tolist(), paid.charges.tolist(), strict=True)))
    units = np.array(list(spent), np.uint64)
    remaining = state.ledger.compute_remaining_tail_charges(state.public, units)
    budget = compute_budgets(state.public.federation.privacy)[Purpose.TAILS]
    assert max(remaining + list(spent.values())) <= budget


async def test_lost_rounds_cost_exactly_what_they_charged():
    alliance, observer, site, labels = await start_alliance()
    backup = await create_backup(site)
    for _ in range(4):
        await observer.run_rounds(1)
        labels += await label_queue(site)
    expected = site.participant.log.state.ledger
    await restore_backup(site, backup, replica=observer.replicas["a"])
    await alliance.driver.check_site("a")
    actual = site.participant.log.state.ledger
    for name in ("labels", "units", "pins"):
        assert codec.encode(getattr(actual, name)) == codec.encode(getattr(expected, name))
    await observer.run_rounds(2)
    new_ids = {item.assignment_id for item in await label_queue(site)}
    assert new_ids and new_ids.isdisjoint(item.assignment_id for item in labels)
    await observer.check_spend(site)


async def test_step_that_missed_the_replica_costs_its_public_maximum():
    alliance, observer, site, _ = await start_alliance()
    backup = await create_backup(site)

    async def lose_store(other, record):
        if other is site and record.message is not None:
            replicas.append(observer.replicas["a"])
            if len(replicas) == step_count:
                await restore_backup(site, backup, replica=replicas[-2])
                raise UnavailableError("the coordinator has the reply, and does not open the sum")

    observer.on_record = lose_store
    for step_count in itertools.chain([2], itertools.count(2)):  # Only the first tests the barrier.
        replicas = []
        await alliance.finish_queues()
        if (await run_round(alliance)).state == "committed":
            break
        await alliance.driver.check_site("a")
        assert site.participant.log.state.ledger.retired_sequence == 0, step_count
        check_tail_charges(observer, site)
    assert site.participant.log.state.ledger.lost_tail_charge[1] > 0
    # The last step of a committed round has released picks, so no bound covers it.
    await restore_backup(site, backup, replica=replicas[-2])
    await alliance.driver.check_site("a")
    assert site.participant.log.state.ledger.retired_sequence == 1


async def test_site_that_is_restored_while_suspended_has_lost_no_step():
    alliance, observer, site, _ = await start_alliance(members=tuple(map(create_member, "abcd")))
    backup = await create_backup(site)
    alliance.federation = replace(alliance.federation, suspended_sites=("a",))
    for _ in range(4):
        await alliance.finish_queues(["b", "c", "d"])
        await run_round(alliance)
    assert "a" not in alliance.driver.log.state.federation.site_names
    await restore_backup(site, backup, replica=observer.replicas["a"])
    alliance.federation = replace(alliance.federation, suspended_sites=())
    await alliance.finish_queues(["b", "c", "d"])
    await run_round(alliance)
    ledger = site.participant.log.state.ledger
    assert (ledger.retired_sequence, ledger.lost_step_index) == (0, 0)
    await observer.check_spend(site)


@pytest.mark.parametrize("lost_round_count", [0, 1])
async def test_labels_of_a_second_backup_enter_a_model_without_a_replica(lost_round_count):
    _, observer, site, _ = await start_alliance()
    first_backup = await create_backup(site)
    await site.queue.import_labels([(Frame(7, "imported", np.ones(4, np.float32)), 1)], [])
    imported = await site.queue.get_assignment(f"{7:016x}")
    second_backup = await create_backup(site)
    await observer.run_rounds(lost_round_count)
    await restore_backup(site, first_backup)
    await observer.run_rounds(1)
    await restore_backup(site, second_backup, is_store_lost=False)
    answer_count = len(observer.answers["a"])
    await observer.run_rounds(1)
    assert None not in await get_label_versions(site, [imported])
    assert 7 in list_trained_units(observer.answers["a"][answer_count:])
    await observer.check_spend(site)
