from collections import Counter

from hypothesis import given, settings
from hypothesis import strategies as st

from fedlabel.services.worker.client.placement import plan_replicas
from fedlabel.services.worker.client.reads import balance_shards
from fedlabel.services.worker.manifest import Shard, create_manifest

WORKER_LISTS = st.lists(st.sampled_from("abcdefghijkl"), min_size=2, unique=True)


@settings(derandomize=True, deadline=None)
@given(st.integers(2, 120))
def test_initial_placement_balances_reads_and_is_stable(worker_count: int) -> None:
    workers = {f"worker-{index}": "host" for index in range(worker_count)}
    shards = create_manifest(workers).shards
    reads = balance_shards({index: shard.replicas for index, shard in enumerate(shards)})
    assert {len(indexes) for indexes in reads.values()} == {len(shards) // worker_count}
    complete = dict.fromkeys(workers, frozenset(range(len(shards))))
    assert plan_replicas(shards, workers, complete, 2) == [shard.replicas for shard in shards]


@settings(derandomize=True, deadline=None)
@given(WORKER_LISTS, WORKER_LISTS)
def test_replicas_are_added_first_and_end_balanced(before: list[str], after: list[str]) -> None:
    shards = create_manifest(dict.fromkeys(before, "host")).shards
    hosts = dict.fromkeys(after, "host")
    complete = {
        worker: {index for index, shard in enumerate(shards) if worker in shard.replicas}
        for worker in before + after
    }
    moving = [Shard(replicas) for replicas in plan_replicas(shards, hosts, complete, 2)]
    for shard, moving_shard in zip(shards, moving, strict=True):
        assert set(shard.replicas) <= set(moving_shard.replicas)
    assert plan_replicas(moving, hosts, complete, 2) == [shard.replicas for shard in moving]

    final = plan_replicas(moving, hosts, dict.fromkeys(after, frozenset(range(len(shards)))), 2)
    assert all(len(replicas) == len(set(replicas) & set(after)) == 2 for replicas in final)
    loads = Counter(worker for replicas in final for worker in replicas)
    assert max(loads.values()) - min(loads[worker] for worker in after) <= 1


def test_outage_without_a_replacement_changes_nothing() -> None:
    shards = create_manifest(dict.fromkeys("ab", "host")).shards
    planned = plan_replicas(shards, {"a": "host"}, {"a": set(range(len(shards)))}, 2)
    assert planned == [shard.replicas for shard in shards]


@settings(derandomize=True, deadline=None)
@given(st.lists(st.sampled_from("xyz"), max_size=60).filter(lambda hosts: len(set(hosts)) > 1))
def test_the_replicas_of_a_shard_are_on_different_hosts(host_list):
    hosts = {f"worker-{index}": host for index, host in enumerate(host_list)}

    def assert_separated(shards):
        assert all(len({hosts[name] for name in shard.replicas}) == 2 for shard in shards)

    def complete_moves(shards, workers):
        complete = dict.fromkeys(workers, frozenset(range(len(shards))))
        return [Shard(replicas) for replicas in plan_replicas(shards, workers, complete, 2)]

    assert_separated(create_manifest(hosts).shards)
    # Version 0.1 placed shards as if all workers shared a host.
    shards = create_manifest(dict.fromkeys(hosts, "host")).shards
    survivors = {name: host for name, host in hosts.items() if host != "z"}
    for workers in (hosts, survivors, hosts):
        shards = complete_moves(shards, workers)
        assert complete_moves(shards, workers) == shards
        if len(set(workers.values())) > 1:
            assert_separated(shards)
