"""Decides which workers hold each shard. A replica is added first and removed afterwards."""

from collections import Counter
from collections.abc import Mapping, Sequence, Set

from msgspec.structs import replace

from fedlabel.services.worker.manifest import Manifest, Shard

MIN_SHARDS_PER_WORKER = 2


def plan_replicas(
    shards: Sequence[Shard],
    eligible_workers: Sequence[str],
    complete_shards: Mapping[str, Set[int]],
    copy_count: int,
) -> list[tuple[str, ...]]:
    """Return the next replicas of each shard, with the `copy_count` intended ones first.

    Any other replica stays until all intended ones have reported the shard as complete.
    `complete_shards` has a key for each reachable worker, and only those receive shards.
    """
    eligible = set(eligible_workers)
    receivers = [worker for worker in eligible_workers if worker in complete_shards]
    targets = [
        [worker for worker in shard.replicas if worker in eligible][:copy_count] for shard in shards
    ]
    loads = Counter(worker for workers in targets for worker in workers)
    for workers in targets:
        if len(workers) < copy_count:
            others = sorted(set(receivers) - set(workers), key=lambda name: (loads[name], name))
            added = others[: copy_count - len(workers)]
            workers.extend(added)
            loads.update(added)
    _balance_targets(targets, loads, receivers)
    planned = []
    for index, (shard, workers) in enumerate(zip(shards, targets, strict=True)):
        complete_count = sum(index in complete_shards.get(worker, ()) for worker in workers)
        retained = shard.replicas if complete_count < copy_count else ()
        replicas = tuple(dict.fromkeys([*workers, *retained]))
        # An outage without a replacement must not reorder the replicas, which balances reads.
        is_unchanged = len(replicas) <= copy_count and set(replicas) == set(shard.replicas)
        planned.append(shard.replicas if is_unchanged else replicas)
    return planned


def _balance_targets(targets: list[list[str]], loads: Counter[str], workers: list[str]) -> None:
    """Move replicas until the loads of `workers` differ by at most 1."""
    while workers:
        source = max(workers, key=loads.__getitem__)
        destination = min(workers, key=loads.__getitem__)
        if loads[source] <= loads[destination] + 1:
            return
        # Prefer a new pair of workers, so that a failed worker's reads spread over several peers.
        peers = Counter(name for names in targets if destination in names for name in names)
        moved = min(
            (names for names in targets if source in names and destination not in names),
            key=lambda names: sum(peers[name] for name in names if name != source),
        )
        moved[moved.index(source)] = destination
        loads[source] -= 1
        loads[destination] += 1


def advance_split(manifest: Manifest, worker_count: int) -> Manifest:
    """Start to double the shard count if it is too low, or finish once all segments are halved."""
    if not manifest.is_splitting:
        is_too_low = manifest.shard_count < MIN_SHARDS_PER_WORKER * worker_count
        return replace(manifest, is_splitting=is_too_low)
    if any(entry.half is None for shard in manifest.shards for entry in shard.segments):
        return manifest
    shards = tuple(
        Shard(
            shard.replicas,
            tuple(replace(entry, half=None) for entry in shard.segments if entry.half == half),
        )
        for shard in manifest.shards
        for half in (0, 1)
    )
    return replace(manifest, shards=shards, is_splitting=False)
