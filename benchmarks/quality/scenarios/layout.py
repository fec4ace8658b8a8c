"""Writes a large scenario: which site gets which units in which round."""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from benchmarks.quality.scenarios.base import BenchmarkScenario, Tier
from benchmarks.quality.scenarios.embeddings import EmbeddingGenerator, load_base
from benchmarks.quality.scenarios.staffing import ROUNDS_PER_DAY
from benchmarks.quality.scenarios.units import SITE_COUNT, FeatureGenerator, Units

MIN_TEST_DEFECT_COUNT = 40


def number_rates(*rates: float) -> dict[str, float]:
    return {f"defect_{number}": rate for number, rate in enumerate(rates, 1)}


class Embeddings(NamedTuple):
    file_name: str
    create_generator: Callable[..., FeatureGenerator] = EmbeddingGenerator


@dataclass(frozen=True, kw_only=True)
class LargeScenario(BenchmarkScenario):
    tier: Tier = "large"
    data: Embeddings | Callable[[np.random.Generator], FeatureGenerator]
    unit_count: int
    test_unit_count: int = 200_000
    defect_rates: Mapping[str, float]
    mean_clip_length: float = 1
    """The mean number of a unit's frames in the pool. Only `inliers` supports more than 1."""
    pool_ratio: float = 10
    """The size of the first site's pool divided by that of the last."""
    initial_fraction: float = 0.5
    """The fraction of the units that is present before the first round."""
    arrival_interval: int = 12
    """The number of rounds between later arrivals."""
    gain_drift: float = 0.0
    """By the end, the sites' gains have moved linearly by -`gain_drift` to +`gain_drift`."""

    def _write_data(self, source_directory: Path, directory: Path) -> dict[str, Any]:
        rng, classes = np.random.default_rng(self.seed), ["normal", *self.defect_rates]
        if isinstance(self.data, Embeddings):
            base = load_base(source_directory / self.data.file_name)
            generator = self.data.create_generator(base, classes, rng)
        else:
            generator = self.data(rng)
        shares = self._draw_shares(rng)
        arrivals, truth, frame_count = [], [], 0
        for round_index, site, table in self._draw_tables(generator, shares, is_test=False):
            path = f"site_{site}/batch_{round_index:04}.parquet"
            (directory / path).parent.mkdir(parents=True, exist_ok=True)
            table = table.append_column("frame_id", [frame_count + np.arange(len(table))])
            frames = table.select(["frame_id", "features"])
            if self.mean_clip_length > 1:
                frames = frames.append_column("group_id", pc.add(table["unit"], frame_count))
            pq.write_table(frames, directory / path, use_dictionary=False)
            arrivals.append({"round_index": round_index, "site": site, "path": path})
            truth.append(table.select(["frame_id", "label"]))
            frame_count += len(table)
        label_imports = []
        if known := self.known_examples:
            units = Units(np.full(known.count, known.label), known.site, is_test=False)
            table = self._draw_table(generator, units, known.round_index, rng)
            table = table.append_column("frame_id", [frame_count + np.arange(known.count)])
            path = "known_examples.parquet"
            pq.write_table(table.select(["frame_id", "features", "label"]), directory / path)
            label_imports = [{"round_index": known.round_index, "site": known.site, "path": path}]
            truth.append(table.select(["frame_id", "label"]))
        pq.write_table(pa.concat_tables(truth), directory / "truth.parquet")
        parts = self._draw_tables(generator, shares, is_test=True)
        test = pa.concat_tables(table for _, _, table in parts)
        pq.write_table(test.select(["features", "label"]), directory / "test.parquet")
        pq.write_table(test.select(["site"]), directory / "test_sites.parquet")
        return {
            "classes": classes,
            "feature_count": test["features"].type.list_size,
            "daily_label_budget": 2000,
            "max_labels_per_expert_per_day": 40,
            "label_error_rate": 0.02,
            "sites": [None] * SITE_COUNT,
            "arrival_schedule": arrivals,
            "label_imports": label_imports,
        }

    def _list_arrival_rounds(self) -> np.ndarray:
        return np.arange(0, self.day_count * ROUNDS_PER_DAY, self.arrival_interval)

    def _draw_shares(self, rng: np.random.Generator) -> np.ndarray:
        """Return the share of all units for each class, arrival and site."""
        rounds, rates = self._list_arrival_rounds(), np.array(list(self.defect_rates.values()))
        later_share = (1 - self.initial_fraction) / (len(rounds) - 1)
        round_shares = np.where(rounds == 0, self.initial_fraction, later_share)
        site_weights = np.geomspace(self.pool_ratio, 1, SITE_COUNT)
        site_shares = site_weights * rng.gamma(2, size=(len(rates), SITE_COUNT))
        if self.is_concentrated:
            holders = rng.choice(SITE_COUNT, 3, replace=False)
            for row in site_shares:
                row *= np.isin(range(SITE_COUNT), rng.choice(holders, 2, replace=False))
        class_round_shares = np.outer(rates, round_shares)
        if late := self.late_defect:
            site_shares[late.label - 1] = np.arange(SITE_COUNT) == late.site
            class_round_shares[late.label - 1] *= rounds >= late.round_index
        site_shares /= site_shares.sum(axis=1, keepdims=True)
        defects = class_round_shares[:, :, None] * site_shares[:, None]
        totals = np.outer(round_shares, site_weights / site_weights.sum())
        return np.concatenate([[totals - defects.sum(axis=0)], defects])

    def _draw_tables(
        self, generator: FeatureGenerator, shares: np.ndarray, is_test: bool
    ) -> Iterator[tuple[int, int, pa.Table]]:
        """Yield the round index, the site and the units of each arrival."""
        counts = self._draw_counts(shares, is_test)
        for arrival_index, round_index in enumerate(self._list_arrival_rounds().tolist()):
            for site in np.flatnonzero(counts[:, arrival_index].sum(axis=0)).tolist():
                rng = np.random.default_rng([self.seed, 3 + is_test, round_index, site])
                labels = np.repeat(np.arange(len(counts)), counts[:, arrival_index, site])
                units = Units(rng.permutation(labels), site, is_test)
                if self.mean_clip_length > 1 and not is_test:
                    frame_counts = rng.geometric(1 / self.mean_clip_length, len(labels))
                    units = units._replace(frame_counts=frame_counts)
                yield round_index, site, self._draw_table(generator, units, round_index, rng)

    def _draw_table(
        self, generator: FeatureGenerator, units: Units, round_index: int, rng: np.random.Generator
    ) -> pa.Table:
        features = generator.draw_features(units, rng).astype(np.float32, copy=False)
        features *= self._compute_gain(units.site, round_index)
        return pa.table(
            {
                "features": pa.FixedSizeListArray.from_arrays(features.ravel(), features.shape[1]),
                "label": units.repeat_rows(units.labels),
                "unit": units.repeat_rows(np.arange(len(units.labels))),
                "site": np.full(len(features), units.site),
            }
        )

    def _draw_counts(self, shares: np.ndarray, is_test: bool) -> np.ndarray:
        rng = np.random.default_rng([self.seed, 1 + is_test])
        unit_count = self.test_unit_count if is_test else self.unit_count
        min_count = MIN_TEST_DEFECT_COUNT if is_test else 1
        counts = [
            rng.multinomial(max(min_count, round(unit_count * row.sum())), row / row.sum())
            for row in shares.reshape(len(shares), -1)
        ]
        return np.reshape(counts, shares.shape)

    def _compute_gain(self, site: int, round_index: int) -> float:
        progress = round_index / (self.day_count * ROUNDS_PER_DAY)
        gain = 1 + progress * self.gain_drift * (2 * site / (SITE_COUNT - 1) - 1)
        change = self.gain_change
        if change and site == change.site and round_index >= change.round_index:
            return gain * change.factor
        return gain
