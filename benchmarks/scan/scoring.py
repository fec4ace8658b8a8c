"""Scoring throughput against the hardware's limits.

python -m benchmarks.scan.scoring
"""

import functools
import multiprocessing
import statistics
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import click
import numba
import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from benchmarks.support.scorers import create_random_encoder, create_random_scorer
from fedlabel.learning.model.scorer import Scorer
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.pool import simd
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.container import allocate_aligned
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.pool.scoring import compile_scorer, score_runs
from fedlabel.storage.pool.segment import Segment
from fedlabel.tools.benchmark.workload import Workload, generate_batch

FEATURE_COUNT = 64
STRATUM_COUNTS = (8, 32, 128)
SEGMENT_ROWS = 1_000_000


def create_scorer(stratum_count: int) -> Scorer:
    """As in the default learner's scorers, a score is the largest output."""
    scorer = create_random_scorer(create_random_encoder(FEATURE_COUNT), stratum_count)
    zeros = np.zeros(stratum_count, np.float32)
    return replace(scorer, score_gains=zeros + 1, score_offsets=zeros)


def create_segment(clip_length: float, index: int) -> Segment:
    pool, workload = MemoryPool(FEATURE_COUNT), Workload(0, mean_clip_length=clip_length)
    pool.ingest(generate_batch(workload, index * SEGMENT_ROWS, SEGMENT_ROWS))
    return pool.segments[0]


@numba.njit(nogil=True)
def read_memory(values):
    """Touch every cache line once, with software prefetch."""
    total = 0
    for index in range(0, len(values), 16):
        simd.prefetch_element(values, index + 1024)
        total += values[np.uint64(index)]
    return total


@numba.njit(nogil=True)
def multiply_cached(codes, weights, outputs, product_count):
    """Do only the multiply-add instructions of a scan, on operands in the L1 cache."""
    for _ in range(product_count // (4 * simd.LANE_COUNT * simd.SPAN_QUADS * simd.TILE_OUTPUTS)):
        totals = simd.multiply_tile(codes, weights, (0, 0), simd.SPAN_QUADS)
        for index, total in enumerate(totals):
            simd.store_vector(outputs, index * simd.LANE_COUNT, total)


def measure_parallel_seconds(functions: Sequence[Callable[[], object]]) -> float:
    """Repeat each function in its own process, all at once. Return the mean time of a call.

    The result is the best of 3 trials, because other tenants of a host only ever add time.
    """
    context = multiprocessing.get_context("fork")
    barrier, results = context.Barrier(len(functions)), context.SimpleQueue()

    def repeat_function(function):
        function()
        barrier.wait()
        start_time, call_count = time.perf_counter(), 0
        while (elapsed_seconds := time.perf_counter() - start_time) < 0.5:
            function()
            call_count += 1
        results.put(elapsed_seconds / call_count)

    def run_trial():
        for function in functions:
            context.Process(target=repeat_function, args=(function,)).start()
        return statistics.harmonic_mean([results.get() for _ in functions])

    return min(run_trial() for _ in range(3))


def report_roofline(
    segments: Sequence[Segment], cache: EncodedCache, core_count: int, stratum_count: int
) -> None:
    scorer = create_scorer(stratum_count)
    compiled = compile_scorer(scorer)
    shards = [segments[start::core_count] for start in range(core_count)]

    def scan_frames(shard):
        for segment in shard:
            score_runs(compiled, cache.get_frames(segment, scorer), segment.run_offsets)

    def read_frames(shard):
        for segment in shard:
            for array in cache.get_frames(segment, scorer):
                read_memory(array.reshape(-1).view(np.int32))

    def multiply_frames(shard):
        codes, weights, outputs = allocate_aligned(3 * 2**14).view(np.int32).reshape(3, -1)
        product_count = len(shard) * SEGMENT_ROWS * FEATURE_COUNT * stratum_count
        multiply_cached(codes, weights, outputs.view(np.float32), product_count)

    def measure_rate(function):
        function(segments[:1])
        calls = [functools.partial(function, shard) for shard in shards]
        return len(shards[0]) * SEGMENT_ROWS / measure_parallel_seconds(calls) / 1e6

    rate, memory_limit, compute_limit = map(
        measure_rate, (scan_frames, read_frames, multiply_frames)
    )
    print(
        f"{core_count} cores, {stratum_count} strata: {rate:.0f}; "
        f"memory limit {memory_limit:.0f}, compute limit {compute_limit:.0f}; "
        f"{rate / min(memory_limit, compute_limit):.0%} of the roofline"
    )


@click.command()
@click.option("--clip-length", default=16.0, help="Mean frames in a group.")
@click.option("--cores", default=count_usable_cpus(), help="Processes of the parallel measurement.")
def main(clip_length: float, cores: int) -> None:
    threadpool_limits(1)
    cache, scorer = EncodedCache(None), create_scorer(1)
    with ThreadPoolExecutor(4) as executor:
        segments = list(executor.map(functools.partial(create_segment, clip_length), range(cores)))
        list(executor.map(lambda segment: cache.get_frames(segment, scorer), segments))
    print(f"{simd.INSTRUCTION_SET}; million frames per second and core")
    for core_count in (1, cores):
        for stratum_count in STRATUM_COUNTS:
            report_roofline(segments, cache, core_count, stratum_count)


if __name__ == "__main__":
    main()
