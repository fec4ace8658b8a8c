"""Checks how often the intervals of `quality estimate` contain the truth, with simulated experts.

Usage: python -m benchmarks.lifecycle.estimates run DATA OUTPUT SCENARIO STAFFING SEED [ERROR_RATE]
       python -m benchmarks.lifecycle.estimates summarize OUTPUT

DATA is the data directory of `benchmarks.quality.run`. Half of each site's packs are never
uploaded. They stand for production, on which no model was trained.
"""

import asyncio
import json
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet as pq

from benchmarks.lifecycle.runs import ROUNDS_PER_DAY, convert_features
from benchmarks.quality.scenarios.catalog import prepare_scenario
from benchmarks.quality.scenarios.staffing import apply_staffing
from fedlabel.learning.evaluation.alarms import compute_margins
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.decisions import compute_class_scores
from fedlabel.services.site.evaluation.estimates import FOLD_COUNT, fit_fold_model
from fedlabel.services.site.evaluation.labels import read_labels
from fedlabel.services.site.evaluation.local_fits import sample_pool
from fedlabel.services.site.evaluation.quality import QualityMonitor
from fedlabel.services.site.frame_lookup import hash_batch
from fedlabel.storage.tables.frames import read_frame_batches
from fedlabel.tools.simulation.driver import Simulation
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process_engine import InProcessEngine

DAYS = 2, 5, 12
MIN_DEFECT_COUNT = 5
MAX_UNLEARNED_RECALL = 0.1


class SiteTruth:
    """A site's frames. Those of even units are uploaded."""

    def __init__(self, parts):
        columns = [np.concatenate(column) for column in zip(*parts, strict=True)]
        order = columns[0].argsort()
        units, labels, rounds, self.features = (column[order] for column in columns)
        self.units, self.starts = np.unique(units, return_index=True)
        self.labels, self.rounds = labels[self.starts], np.minimum.reduceat(rounds, self.starts)

    def score_units(self, classifier):
        probabilities = predict_probabilities(classifier, self.features)
        scores = compute_class_scores(probabilities, classifier.class_count)
        return np.maximum.reduceat(scores, self.starts)


def write_uploads(source, directory, document):
    """Write the scenario without the odd units, and return each site's `SiteTruth`."""
    (directory / "scenario.json").write_text(json.dumps(document))
    (directory / "truth.parquet").symlink_to(source / "truth.parquet")
    truth, parts = pq.read_table(source / "truth.parquet"), defaultdict(list)
    labels = dict(zip(truth["frame_id"].to_pylist(), truth["label"].to_pylist(), strict=True))
    for arrival in document["arrival_schedule"]:
        table = pq.read_table(source / arrival["path"])
        frame_ids = table["frame_id"].to_pylist()
        batches = read_frame_batches(source / arrival["path"], document["feature_count"])
        units = np.concatenate([hash_batch(batch).units for batch in batches])
        (directory / arrival["path"]).parent.mkdir(exist_ok=True)
        pq.write_table(table.filter(units % 2 == 0), directory / arrival["path"])
        columns = [labels[name] for name in frame_ids], [arrival["round_index"]] * len(table)
        parts[arrival["site"]].append((units, *columns, convert_features(table)))
    return [SiteTruth(parts[site["site"]]) for site in document["sites"]]


def list_checks(figures, labels, predictions):
    """Yield the name, the interval and the true value of each of `figures`."""
    false_alarms = 1000 * np.mean((predictions > 0) & (labels == 0))
    yield "false alarms", figures.false_alarms_per_1000, false_alarms
    classes = [("any defect", figures, labels > 0, predictions > 0)] + [
        ("class", item, labels == label, predictions == label)
        for label, item in enumerate(figures.classes, 1)
    ]
    for name, item, is_class, is_found in classes:
        if is_class.sum() >= MIN_DEFECT_COUNT:
            recall = is_found[is_class].mean()
            yield f"found, {name}", item.found_per_1000, 1000 * np.mean(is_class & is_found)
            yield f"recall, {name}", item.recall, recall
            if name == "class" and recall <= MAX_UNLEARNED_RECALL:
                yield "recall, unlearned class", item.recall, recall


async def check_site(site, truth, classes, includes_alone):
    version = await site.models.get_latest_version()
    monitor = QualityMonitor(site.store, site.pool, lambda: classes)
    estimate = version and await monitor.estimate_version(version, None, includes_alone)
    if not (estimate and estimate.shared):
        return []
    classifier = await site.models.get_classifier(version)
    labeled = await read_labels(site.store, classifier.feature_count)
    is_labeled = np.isin(truth.units, np.array([item.frame.unit for item in labeled], np.uint64))
    is_covered, is_uploaded = truth.rounds <= truth.rounds[is_labeled].max(), truth.units % 2 == 0
    thresholds = [estimate.class_thresholds.get(name, estimate.threshold) for name in classes[1:]]
    margins = compute_margins(truth.score_units(classifier), np.array(thresholds))
    predictions, pool = (margins.max(1) >= 0) * (1 + margins.argmax(1)), is_covered & is_uploaded
    targets = {
        "pool": (estimate.shared, pool, predictions),
        "production": (estimate.shared, is_covered & ~is_uploaded, predictions),
    }
    if estimate.alone:
        sample = await sample_pool(site.pool)
        models = [fit_fold_model(labeled, sample, len(classes), fold) for fold in range(FOLD_COUNT)]
        folds = (truth.units % FOLD_COUNT).astype(int)
        scores = np.array(list(map(truth.score_units, models)))[folds, range(len(folds))]
        limit = np.append(np.inf, -np.sort(-scores[pool].max(1)))[np.sum(predictions[pool] > 0)]
        targets["alone"] = estimate.alone, pool, (scores.max(1) >= limit) * (1 + scores.argmax(1))
    return [
        {"target": target, "figure": name, "truth": float(value), "site": site.name}
        | {"undrawable_share": estimate.undrawable_share, "label_count": estimate.label_count}
        | msgspec.structs.asdict(interval)
        for target, (figures, mask, predicted) in targets.items()
        for name, interval, value in list_checks(figures, truth.labels[mask], predicted[mask])
    ]


def run_scenario(data_directory, output_directory, name, staffing, seed, error_rate=None):
    source, checks = prepare_scenario(name, Path(data_directory).resolve()), []
    document = json.loads((source / "scenario.json").read_text()) | {"label_imports": []}
    document = apply_staffing(document, staffing, int(seed))
    document["label_error_rate"] = float(error_rate or document["label_error_rate"])
    options = SimulationOptions(
        "in-process", DAYS[-1] * ROUNDS_PER_DAY, int(seed), skips_idle_rounds=True
    )
    with tempfile.TemporaryDirectory() as directory, asyncio.Runner() as runner:
        truths = write_uploads(source, Path(directory), document)
        simulation = Simulation(Path(directory), options)
        engine = InProcessEngine(simulation.scenario, options, runner)
        sites = list(zip(engine.alliance.sites.values(), truths, strict=True))[::3]

        def check_sites(round_index):
            day = (round_index + 1) / ROUNDS_PER_DAY
            for site, truth in sites if day in DAYS else ():
                rows = runner.run(check_site(site, truth, document["classes"], day == DAYS[1]))
                run = {"day": day, "scenario": name, "error_rate": document["label_error_rate"]}
                checks.extend(row | run for row in rows)

        simulation.run_rounds(engine, check_sites)
    path = Path(output_directory, f"{name}.{staffing}.{seed}.{document['label_error_rate']}.json")
    path.write_text(json.dumps(checks))


def summarize_runs(output_directory):
    groups = defaultdict(list)
    for path in sorted(Path(output_directory).glob("*.json")):
        for row in json.loads(path.read_text()):
            groups[row["target"], row["figure"]].append(row)
            if row["target"] == "pool" and row["figure"] in ("false alarms", "recall, any defect"):
                groups[row["scenario"], row["figure"]].append(row)
                if (row["day"], row["site"]) == (DAYS[-1], "site_0"):
                    groups[f"largest site, errors {row['error_rate']}", row["figure"]].append(row)
    print("group | figure | count | below | above | with estimate | median lower, truth, upper")
    for key, rows in sorted(groups.items()):
        columns = np.array([[row[name] for row in rows] for name in ("lower", "truth", "upper")])
        misses = np.diff(columns, axis=0) < -1e-9
        shares = *misses.mean(axis=1), np.mean([row["estimate"] is not None for row in rows])
        medians = ", ".join(f"{value:.2f}" for value in np.median(columns, axis=1))
        print(*key, len(rows), *(f"{share:.0%}" for share in shares), medians, sep=" | ")
    unlearned = groups["pool", "recall, unlearned class"]
    print(
        "Highest claim for an unlearned class:",
        max(row["estimate"] or row["lower"] for row in unlearned),
    )
    shares = [row["undrawable_share"] or 0 for row in groups["pool", "false alarms"]]
    print("Quartiles of the share without a chance:", np.quantile(shares, [0.25, 0.5, 0.75]))


if __name__ == "__main__":
    {"run": run_scenario, "summarize": summarize_runs}[sys.argv[1]](*sys.argv[2:])
