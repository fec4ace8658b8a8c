"""Reads a scenario directory, and scores predictions on its test set."""

import hashlib
import json
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from sklearn.preprocessing import StandardScaler

from benchmarks.quality.measurement import SiteQuality
from benchmarks.quality.scenarios.staffing import apply_staffing
from fedlabel.tools.simulation.reference import split_rows

CHUNK_ROW_COUNT = 4096
FALSE_ALARM_RATE = 0.001
_MIN_LOCAL_POOL_COUNT = 10
_MIN_LOCAL_TEST_COUNT = 3


def compute_average_precision(is_positive: np.ndarray, scores: np.ndarray) -> float:
    """Return scikit-learn's `average_precision_score`, without its slow stable sort."""
    if not np.isfinite(scores).all():
        raise ValueError("scores must be finite")
    thresholds = np.sort(scores[is_positive])
    hit_counts = len(thresholds) - np.searchsorted(thresholds, thresholds)
    return float(np.mean(hit_counts / (len(scores) - np.searchsorted(np.sort(scores), thresholds))))


def read_features(path: Path) -> np.ndarray:
    batches = pq.ParquetFile(path).iter_batches(CHUNK_ROW_COUNT, columns=["features"])
    return np.concatenate(
        [batch["features"].flatten().to_numpy().reshape(len(batch), -1) for batch in batches]
    )


class Dataset:
    """`labels`, `sites` and `round_indices` describe the pool's units, in order of arrival.

    A unit is represented by the first frame of its group.
    """

    def __init__(self, directory: Path, staffing: str = "uneven", seed: int = 0) -> None:
        self.directory = directory
        self._document = json.loads((directory / "scenario.json").read_bytes())
        self.scenario = apply_staffing(self._document, staffing, seed)
        self.class_count = len(self.scenario["classes"])
        self._truth = pq.read_table(directory / "truth.parquet")
        self.frame_count = len(self._truth)
        arrivals = sorted(self.scenario["arrival_schedule"], key=lambda item: item["round_index"])
        self._paths = [directory / arrival["path"] for arrival in arrivals]
        self._unit_rows, frame_ids = zip(*map(_read_units, self._paths), strict=True)
        unit_counts = list(map(len, frame_ids))
        self.labels = self.get_labels(pa.chunked_array(frame_ids))
        self.sites = np.repeat(np.int8([item["site"] for item in arrivals]), unit_counts)
        self.round_indices = np.repeat([item["round_index"] for item in arrivals], unit_counts)
        self.test_labels = pq.read_table(directory / "test.parquet", columns=["label"])[
            0
        ].to_numpy()

    def get_labels(self, frame_ids: pa.ChunkedArray) -> np.ndarray:
        rows = pc.index_in(frame_ids, self._truth["frame_id"])
        return self._truth["label"].take(rows).to_numpy()

    def read_pool_features(
        self, units: np.ndarray, transform: Callable[[np.ndarray], np.ndarray] = np.asarray
    ) -> np.ndarray:
        """Return `transform` of the raw features of `units`, which must be ascending."""
        parts, start = [], 0
        for path, rows in zip(self._paths, self._unit_rows, strict=True):
            selected = units[slice(*np.searchsorted(units, [start, start + len(rows)]))] - start
            if len(selected):
                parts.append(transform(read_features(path)[rows[selected]]))
            start += len(rows)
        return np.concatenate(parts)

    def read_frames(self, frame_ids: pa.ChunkedArray) -> np.ndarray:
        """Return the raw features of any frames, in the order of `frame_ids`."""
        features = np.zeros((len(frame_ids), self.scenario["feature_count"]), np.float32)
        imports = self.scenario.get("label_imports", ())
        for path in *self._paths, *(self.directory / item["path"] for item in imports):
            indices = pc.index_in(pq.ParquetFile(path).read(["frame_id"])[0], frame_ids)
            features[indices.drop_null()] = read_features(path)[indices.is_valid()]
        return features

    def count_arrived_units(self, round_index: float) -> int:
        return int(np.searchsorted(self.round_indices, int(round_index), "right"))

    def compute_digest(self) -> str:
        """Identify the scenario. Features are omitted, since their rounding depends on the CPU."""
        keys = ("classes", "feature_count", "sites", "round_count", "label_error_rate")
        digest = hashlib.sha256(json.dumps([self._document[key] for key in keys]).encode())
        for values in (self.labels, self.sites, self.round_indices, self.test_labels):
            digest.update(values)
        return digest.hexdigest()[:16]

    def write_standardized_features(self) -> None:
        """Cache the features as arrays that parallel jobs share, unless that has been done."""
        if (self.directory / "pool.npy").exists():
            return
        partial_path, scaler = self.directory / "pool.partial", StandardScaler(copy=False)
        shape = len(self.labels), self.scenario["feature_count"]
        pool, start = np.lib.format.open_memmap(partial_path, "w+", np.float32, shape), 0
        for path, rows in zip(self._paths, self._unit_rows, strict=True):
            pool[start : start + len(rows)] = read_features(path)[rows]
            start += len(rows)
        for chunk in split_rows(pool):
            scaler.partial_fit(chunk)
        for chunk in split_rows(pool):
            chunk[:] = scaler.transform(chunk)
        test_features = read_features(self.directory / "test.parquet")
        np.save(self.directory / "test.npy", scaler.transform(test_features))
        partial_path.rename(self.directory / "pool.npy")

    def load_standardized_features(self, name: str) -> np.ndarray:
        """`name` is `pool` or `test`."""
        return np.asarray(np.load(self.directory / f"{name}.npy", mmap_mode="r"))

    def compute_precisions(self, probabilities: np.ndarray) -> list[float]:
        """Return the AP of each defect class, given the probabilities of the test rows."""
        return [
            compute_average_precision(self.test_labels == label, probabilities[:, label])
            for label in range(1, self.class_count)
        ]

    def compute_recalls(self, probabilities: np.ndarray) -> list[float]:
        """Return each defect's recall at a probability that 0.1% of the normal rows exceed."""
        labels = self.test_labels
        normal = probabilities[labels == 0]
        thresholds = np.quantile(normal, 1 - FALSE_ALARM_RATE, axis=0, method="higher")
        return [
            float(np.mean(probabilities[labels == label, label] > thresholds[label]))
            for label in range(1, self.class_count)
        ]

    def evaluate_site(self, probabilities: np.ndarray, site: int) -> SiteQuality:
        precision = float(np.mean(self.compute_precisions(probabilities)))
        return SiteQuality(precision, self.compute_local_precision(probabilities, site))

    def compute_local_precision(self, probabilities: np.ndarray, site: int) -> float | None:
        """Return the macro AP on the test rows of `site`, over the classes that it holds.

        Without `test_sites.parquet`, every test row belongs to every site.
        """
        labels, path = self.test_labels, self.directory / "test_sites.parquet"
        if path.exists():
            is_local = pq.read_table(path)["site"].to_numpy() == site
            labels, probabilities = labels[is_local], probabilities[is_local]
        pool_counts = np.bincount(self.labels[self.sites == site], minlength=self.class_count)
        precisions = [
            compute_average_precision(labels == label, probabilities[:, label])
            for label in range(1, self.class_count)
            if pool_counts[label] >= _MIN_LOCAL_POOL_COUNT
            and np.sum(labels == label) >= _MIN_LOCAL_TEST_COUNT
        ]
        return float(np.mean(precisions)) if precisions else None


def _read_units(path: Path) -> tuple[np.ndarray, pa.Array]:
    """Return the index and the id of each group's first frame."""
    table = pq.ParquetFile(path).read(["frame_id", "group_id"])
    rows = np.arange(len(table))
    if "group_id" in table.column_names:
        groups = table["group_id"].combine_chunks().dictionary_encode().indices
        rows = np.unique(groups, return_index=True)[1]
    return rows, table["frame_id"].take(rows).combine_chunks()
