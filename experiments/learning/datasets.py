"""The tuning data sets of the learner. None of them is a held-out benchmark scenario.

The data directory must contain:

- `shuttle.csv.gz` (Statlog Shuttle: NASA, Jason Catlett) and `letter.csv.gz` (Letter Recognition:
  David Slate), from the UCI repository through Debian's `r-cran-mlbench`, with the class in the
  last column;
- the two training files of Fashion-MNIST (Zalando Research; Debian's `dataset-fashion-mnist`);
- `fashion.npz` and `wordnet.parquet`, which the scripts in `benchmarks/quality/sources/` write;
- `scenarios/`, if any scenario of that benchmark is used.
"""

import gzip
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedlabel.tools.simulation import scenario_writer, synthetic
from fedlabel.tools.simulation.from_table import load_labeled_table
from fedlabel.tools.simulation.scenario import load_scenario, load_test_set


class Dataset(NamedTuple):
    """One frame per unit. `test_weights` restore the pool's class frequencies in the test set."""

    features: np.ndarray
    labels: np.ndarray
    arrival_rounds: np.ndarray
    test_features: np.ndarray
    test_labels: np.ndarray
    test_weights: np.ndarray


def split_rows(features, labels, rng, defect_rate=None):
    """Hold out 30%, and the rows above class rates that fall from `defect_rate` to a quarter."""
    is_test = np.zeros(len(labels), bool)
    counts = np.bincount(labels).astype(float)
    if defect_rate:
        rates = np.geomspace(defect_rate, defect_rate / 4, labels.max())
        counts[1:] = np.minimum(counts[1:], rates * counts[0])
    for label, count in enumerate(counts):
        rows = rng.permutation(np.flatnonzero(labels == label))
        is_test[rows[round(0.7 * count) :]] = True
    weights = np.bincount(labels[~is_test]) / np.bincount(labels[is_test])
    rounds = rng.choice([0, 8, 16, 24, 32, 40], np.sum(~is_test), p=[0.6] + [0.08] * 5)
    features = features.astype(np.float32)
    test = features[is_test], labels[is_test], weights[labels[is_test]]
    return Dataset(features[~is_test], labels[~is_test], rounds, *test)


def thin_test_set(features, labels, rng):
    """Keep about 40,000 normal rows, and return the features, labels and weights."""
    weights = np.where(labels > 0, 1, max(np.sum(labels == 0) / 40_000, 1))
    rows = rng.random(len(weights)) < 1 / weights
    return features[rows], labels[rows], weights[rows]


def generate_clusters(_, rng, unit_count, defect_rate, severity, tail, glitch_rate=0, modes=1):
    """Full-rank correlated features with 20 normal modes, and defects as shifts."""
    size, class_count = 64, 8

    def draw_directions(*shape):
        vectors = rng.normal(size=(*shape, size))
        return vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)

    shares = 0.6 ** np.arange(class_count - 1)
    labels = rng.choice(
        class_count, unit_count, p=[1 - defect_rate, *(defect_rate * shares / shares.sum())]
    )
    latent = rng.normal(size=(unit_count, size)) * rng.lognormal(0, tail, (unit_count, 1))
    latent += (5 * draw_directions(20))[rng.choice(20, unit_count, p=rng.dirichlet(np.ones(20)))]
    shifts = severity * draw_directions(class_count, modes)
    shifts[0] = 0
    latent += shifts[labels, rng.integers(modes, size=unit_count)] * rng.lognormal(
        0, 0.1, (unit_count, 1)
    )
    features = (
        latent * np.arange(1, size + 1) ** -0.5 @ np.linalg.qr(rng.normal(size=(size, size)))[0]
    )
    glitches = np.flatnonzero((rng.random(unit_count) < glitch_rate) & (labels == 0))
    features[glitches] += rng.normal(size=(len(glitches), size)) * rng.uniform(
        0.2, 1, (len(glitches), 1)
    )
    features = (features + rng.normal(0, 30, size)) * 10 ** rng.uniform(-2, 3, size)
    return split_rows(features, labels, rng)


def generate_product_scenario(_, rng, round_count=48, **settings):
    """The generator of `fedlabel scenario generate`."""
    generator = synthetic._Generator(
        synthetic.SyntheticSettings(
            mean_clip_length=1, duplicate_rate=0, test_unit_count=150_000, **settings
        ),
        scenario_writer.AllianceSettings(
            seed=int(rng.integers(1000, 10**6)), round_count=round_count
        ),
    )
    frames, test = generator.draw_frames(), generator.draw_test_set()
    return Dataset(frames.features, frames.labels, frames.round_indices, *thin_test_set(*test, rng))


def load_table(directory, rng, name, defect_count=None, defect_rate=None):
    rows = np.loadtxt(directory / f"{name}.csv.gz", str, delimiter=",", skiprows=1)
    _, labels, counts = np.unique(rows[:, -1], return_inverse=True, return_counts=True)
    labels = np.argsort(np.argsort(-counts))[labels]
    return split_rows(
        rows[:, :-1].astype(float), merge_classes(labels, defect_count, rng), rng, defect_rate
    )


def merge_classes(labels, defect_count, rng):
    """Keep `defect_count` random classes as defects, and make all others normal."""
    if defect_count is None:
        return labels
    mapping, large_classes = np.zeros(labels.max() + 1, int), np.bincount(labels) >= 500
    mapping[rng.permutation(np.flatnonzero(large_classes))[:defect_count]] = 1 + np.arange(
        defect_count
    )
    return mapping[labels]


def load_fashion(directory, rng):
    def read_values(name, offset):
        return np.frombuffer(
            gzip.decompress((directory / name).read_bytes()), np.uint8, offset=offset
        )

    images = np.sqrt(
        read_values("train-images-idx3-ubyte.gz", 16).reshape(-1, 784).astype(np.float32)
    )
    images -= images.mean(axis=0)
    features = images @ np.linalg.eigh(images.T @ images)[1][:, -64:]
    labels = merge_classes(read_values("train-labels-idx1-ubyte.gz", 8), 4, rng)
    return split_rows(features, labels, rng, 0.01)


def load_texts(directory, rng):
    table = load_labeled_table(directory / "wordnet.parquet", "label")
    return split_rows(table.features, merge_classes(table.labels, 5, rng), rng, 0.01)


def load_images(directory, rng):
    source = np.load(directory / "fashion.npz")
    features = source["codes"][:, 0] * source["scales"] + source["offsets"]
    return split_rows(features, merge_classes(source["labels"], 4, rng), rng, 0.01)


def load_suite_scenario(directory, rng, name, max_round_index=336):
    """Read the first frame of each unit."""
    directory = directory / "scenarios" / name.removeprefix("suite-")
    scenario, parts = load_scenario(directory), []
    truth = pq.read_table(directory / "truth.parquet")
    for arrival in scenario.arrival_schedule:
        if arrival.round_index <= max_round_index:
            table = pq.read_table(directory / arrival.path)
            if "group_id" in table.column_names:
                table = table.take(np.unique(table["group_id"].to_numpy(), return_index=True)[1])
            parts.append(table.append_column("round", [np.full(len(table), arrival.round_index)]))
    table = pa.concat_tables(parts)
    features = pc.list_flatten(table["features"]).to_numpy().reshape(len(table), -1)
    labels = truth["label"].take(pc.index_in(table["frame_id"], truth["frame_id"])).to_numpy()
    test = thin_test_set(*load_test_set(directory, scenario), rng)
    return Dataset(features, labels.astype(int), table["round"].to_numpy(), *test)


DATA_SEED_COUNT = 3
LABEL_ERROR_RATES = {"noisy": 0.1}
BUILDERS: dict[str, Callable[[Path, np.random.Generator], Dataset]] = {
    "gaussian": partial(
        generate_clusters, unit_count=300_000, defect_rate=0.01, severity=5.5, tail=0.03
    ),
    "glitches": partial(
        generate_clusters,
        unit_count=150_000,
        defect_rate=0.01,
        severity=6,
        tail=0.12,
        glitch_rate=0.005,
    ),
    "modes": partial(
        generate_clusters,
        unit_count=150_000,
        defect_rate=0.01,
        severity=7,
        tail=0.06,
        glitch_rate=0.001,
        modes=3,
    ),
    "product": generate_product_scenario,
    "opposite": partial(generate_product_scenario, nonlinear=True, unscaled=True),
    "late": partial(generate_product_scenario, round_count=144, late_defect_round=48, drift=3.0),
    "shuttle": partial(load_table, name="shuttle"),
    "letter": partial(load_table, name="letter"),
    "letter-rare": partial(load_table, name="letter", defect_count=5, defect_rate=0.012),
    "fashion": load_fashion,
    "resnet": load_images,
    "wordnet": load_texts,
    "crowded": partial(generate_product_scenario, unit_count=1_000_000, glitch_rate=0.02),
    "narrow": partial(generate_product_scenario, unit_count=40_000, feature_count=16),
    "sparse": partial(
        generate_product_scenario, unit_count=1_000_000, max_defect_rate=1e-3, min_defect_rate=1e-4
    ),
    "noisy": partial(generate_product_scenario, unit_count=100_000, glitch_rate=0.02),
}


def load_dataset(directory: Path, name: str, seed: int) -> Dataset:
    """Build a data set, or map it from the cache in `directory`. Rows are in arrival order.

    A name that is not in `BUILDERS` is a scenario of the quality benchmark. So is `suite-NAME`.
    """
    seed %= DATA_SEED_COUNT
    cache = directory / "cache" / (f"{name}-{seed}" if name in BUILDERS else name)
    if not cache.exists():
        build = BUILDERS.get(name, partial(load_suite_scenario, name=name))
        dataset = build(directory, rng := np.random.default_rng(seed))
        order = np.argsort(dataset.arrival_rounds + rng.random(len(dataset.labels)))
        cache.mkdir(parents=True)
        for index, (field, array) in enumerate(dataset._asdict().items()):
            np.save(cache / field, array[order] if index < 3 else array)
    return Dataset(*(np.asarray(np.load(cache / f"{name}.npy", "r")) for name in Dataset._fields))
