"""Decides which workers hold each shard. A replica is added first and removed afterwards."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence, Set

from msgspec.structs import replace

from fedlabel.services.worker.manifest import Manifest, Shard

MIN_SHARDS_PER_WORKER = 2


def plan_replicas(
    shards: Sequence[Shard],
    worker_hosts: Mapping[str, str],
    complete_shards: Mapping[str, Set[int]],
    copy_count: int,
) -> list[tuple[str, ...]]:
    """Return the next replicas of each shard, with the `copy_count` intended ones first.

    Any other replica stays until all intended ones have reported the shard as complete.
    `complete_shards` has a key for each reachable worker, and only those receive shards.
    `worker_hosts` lists the eligible workers. Separate hosts take precedence over equal loads.
    """
    receivers = [worker for worker in worker_hosts if worker in complete_shards]
    targets = [
        [worker for worker in shard.replicas if worker in worker_hosts][:copy_count]
        for shard in shards
    ]
    loads = Counter(worker for workers in targets for worker in workers)
    receiver_hosts = {worker_hosts[worker] for worker in receivers}
    for workers in targets:
        hosts = {worker_hosts[worker] for worker in workers}
        if len(hosts) < len(workers) and receiver_hosts - hosts:
            loads[workers.pop()] -= 1
        while len(workers) < copy_count and (others := set(receivers) - set(workers)):
            added = min(others, key=lambda name: (worker_hosts[name] in hosts, loads[name], name))
            workers.append(added)
            hosts.add(worker_hosts[added])
            loads[added] += 1
    _balance_targets(targets, receivers, worker_hosts)
    planned = []
    for index, (shard, workers) in enumerate(zip(shards, targets, strict=True)):
        complete_count = sum(index in complete_shards.get(worker, ()) for worker in workers)
        retained = shard.replicas if complete_count < copy_count else ()
        replicas = tuple(dict.fromkeys([*workers, *retained]))
        # An outage without a replacement must not reorder the replicas, which balances reads.
        is_unchanged = len(replicas) <= copy_count and set(replicas) == set(shard.replicas)
        planned.append(shard.replicas if is_unchanged else replicas)
    return planned


def _balance_targets(
    targets: list[list[str]], workers: list[str], worker_hosts: Mapping[str, str]
) -> None:
    """Move replicas until the loads of `workers` differ by at most 1, if the hosts allow it."""
    held: defaultdict[str, list[list[str]]] = defaultdict(list)
    for names in targets:
        for name in names:
            held[name].append(names)
    while move := next(_iterate_moves(held, workers, worker_hosts), None):
        source, destination, names = move
        held[source] = [other for other in held[source] if other is not names]
        held[destination].append(names)
        names[names.index(source)] = destination


def _iterate_moves(
    held: Mapping[str, list[list[str]]], workers: list[str], worker_hosts: Mapping[str, str]
) -> Iterator[tuple[str, str, list[str]]]:
    """Yield the source, destination and shard of moves that keep a shard's number of hosts."""
    ordered = sorted(workers, key=lambda worker: len(held[worker]))
    for destination in ordered:
        host = worker_hosts[destination]
        for source in reversed(ordered):
            if len(held[source]) <= len(held[destination]) + 1:
                break
            movable = [
                names
                for names in held[source]
                if destination not in names
                and (worker_hosts[source] == host or host not in map(worker_hosts.get, names))
            ]
            if movable:
                # Prefer a new pair, so that a failed worker's reads spread over several peers.
                peers = Counter(name for names in held[destination] for name in names)
                moved = min(movable, key=lambda names: sum(map(peers.__getitem__, names)))
                yield source, destination, moved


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
