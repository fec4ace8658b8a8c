"""Scoring throughput against the hardware's limits, and against other active learning libraries.

    uv run --with modAL-python --with scikit-activeml python -m benchmarks.scan.scoring

Every contender finds the 42 smallest margins of one 8-class linear model over 64 features. The
libraries get features that are already encoded, as fedlabel's scan does, and their best chunk size.
"""

import functools
import multiprocessing
import os
import statistics
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import click
import numba
import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.scorer import Scorer
from fedlabel.storage.pool import simd
from fedlabel.storage.pool.cache import EncodedCache
from fedlabel.storage.pool.container import allocate_aligned
from fedlabel.storage.pool.memory import MemoryPool
from fedlabel.storage.pool.scan import scan_shard
from fedlabel.storage.pool.segment import Segment
from fedlabel.tools.benchmark.workload import Workload, generate_batch
from tests.support.pools import create_request, create_scorer

FEATURE_COUNT = 64
CLASS_COUNT = 8
PICK_COUNT = 42
SEGMENT_ROWS = 1_000_000


def create_segment(clip_length: float, index: int) -> Segment:
    pool, workload = MemoryPool(FEATURE_COUNT), Workload(0, mean_clip_length=clip_length)
    pool.ingest(generate_batch(workload, index * SEGMENT_ROWS, SEGMENT_ROWS))
    return pool.segments[0]


def create_scorers() -> dict[str, Scorer]:
    create = functools.partial(create_scorer, FEATURE_COUNT)
    dense = create((1,) * CLASS_COUNT, head_weights=np.zeros(CLASS_COUNT))
    # As in fedlabel's classifier, the normal class has no weights and no class uses novelty.
    weights = np.pad(dense.weights[:-1, 1:], ((0, 1), (1, 0)))
    return {
        "margin": replace(dense, weights=weights),
        "margin-dense": dense,
        "maxout-32": create((16, 16)),
        "maxout-64": create((32, 32)),
    }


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
    shape = simd.SPAN_QUADS, simd.TILE_OUTPUTS
    for _ in range(product_count // (4 * simd.LANE_COUNT * shape[0] * shape[1])):
        totals = simd.multiply_tile(codes, weights, (0, 0), shape, (0, 0))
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


def report_roofline(segments: Sequence[Segment], cache: EncodedCache, core_count: int) -> float:
    """Print the scan rate of each scorer beside both limits. Return the rate of `margin`."""
    shards = [segments[start::core_count] for start in range(core_count)]

    def scan_frames(scorer, shard):
        scan_shard(shard, create_request(scorer), cache).list_candidates(0, PICK_COUNT)

    def read_frames(scorer, shard):
        for segment in shard:
            codes, factors = cache.get(segment, scorer.encoder)
            for array in (codes, factors if scorer.weights[-1].any() else factors[:-1]):
                read_memory(array.reshape(-1).view(np.int32))

    def multiply_frames(scorer, shard):
        codes, weights, outputs = allocate_aligned(3 * 2**14).view(np.int32).reshape(3, -1)
        product_count = len(shard) * SEGMENT_ROWS * np.count_nonzero(scorer.weights)
        multiply_cached(codes, weights, outputs.view(np.float32), product_count)

    def measure_rate(function, scorer):
        function(scorer, segments[:1])
        calls = [functools.partial(function, scorer, shard) for shard in shards]
        return len(shards[0]) * SEGMENT_ROWS / measure_parallel_seconds(calls) / 1e6

    rates = {}
    for name, scorer in create_scorers().items():
        rates[name], memory_limit, compute_limit = (
            measure_rate(function, scorer)
            for function in (scan_frames, read_frames, multiply_frames)
        )
        print(
            f"{core_count} cores, {name}: {rates[name]:.0f}; "
            f"memory limit {memory_limit:.0f}, compute limit {compute_limit:.0f}; "
            f"{rates[name] / min(memory_limit, compute_limit):.0%} of the roofline"
        )
    return rates["margin"]


def create_contenders(scorer: Scorer) -> dict[str, Callable[[np.ndarray], np.ndarray]]:
    from modAL.uncertainty import margin_sampling
    from skactiveml.classifier import SklearnClassifier
    from skactiveml.pool import uncertainty_scores
    from sklearn.linear_model import LogisticRegression

    classes = np.arange(CLASS_COUNT)
    training_features = np.eye(CLASS_COUNT, len(scorer.weights) - 1, dtype=np.float32)
    wrapper = SklearnClassifier(LogisticRegression(), classes=classes)
    model = wrapper.fit(training_features, classes).estimator_
    model.coef_, model.intercept_ = scorer.weights[:-1].T.copy(), scorer.biases

    def select_smallest(values):
        return np.argpartition(values, PICK_COUNT)[:PICK_COUNT]

    def select_margins(outputs):
        outputs.sort(axis=1)
        return select_smallest(outputs[:, -1] - outputs[:, -2])

    return {
        "scikit-learn decision_function": lambda x: select_margins(model.decision_function(x)),
        "scikit-learn predict_proba": lambda x: select_margins(model.predict_proba(x)),
        "modAL": lambda x: margin_sampling(model, x, n_instances=PICK_COUNT)[0],
        "scikit-activeml": lambda x: select_smallest(
            -uncertainty_scores(wrapper.predict_proba(x), method="margin_sampling")
        ),
    }


def report_contenders(segment: Segment, own_rate: float) -> None:
    scorer = create_scorers()["margin"]
    encoded = encode_features(scorer.encoder, segment.features)[:, :-1].copy()

    def measure_rate(select, chunk_count):
        chunks = np.array_split(encoded, chunk_count)
        return len(encoded) / measure_parallel_seconds([lambda: list(map(select, chunks))]) / 1e6

    for name, select in create_contenders(scorer).items():
        rate = max(measure_rate(select, chunk_count) for chunk_count in (1, 16, 128))
        print(f"{name}: {rate:.1f}; fedlabel is {own_rate / rate:.0f} times as fast")


@click.command()
@click.option("--clip-length", default=1.0, help="Mean frames in a group.")
@click.option("--cores", default=os.cpu_count(), help="Processes of the parallel measurement.")
@click.option("--libraries/--no-libraries", default=True)
def main(clip_length: float, cores: int, libraries: bool) -> None:
    threadpool_limits(1)
    cache, encoder = EncodedCache(None), create_scorers()["margin"].encoder
    with ThreadPoolExecutor(4) as executor:
        segments = list(executor.map(functools.partial(create_segment, clip_length), range(cores)))
        list(executor.map(lambda segment: cache.get(segment, encoder), segments))
    print(f"{simd.INSTRUCTION_SET}; million frames per second and core")
    own_rate = report_roofline(segments, cache, 1)
    report_roofline(segments, cache, cores)
    if libraries:
        report_contenders(segments[0], own_rate)


if __name__ == "__main__":
    main()
