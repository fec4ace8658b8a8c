"""Measure the decisions of `predict` and `evaluate` on the test set of a scenario.

python -m benchmarks.lifecycle.alarms SCENARIO/test.parquet OUTPUT/models/VERSION.onnx
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from sklearn.metrics import average_precision_score, f1_score, precision_recall_curve


def run_command(*arguments: object) -> dict:
    command = [sys.executable, "-m", "fedlabel", *map(str, arguments), "--json"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def measure_predictions(predictions: pa.Table, labels: np.ndarray) -> dict[str, object]:
    """Compare the F1 of the alarms with that of the likeliest class, and of the best threshold."""
    names = [name for name in predictions.column_names if name.startswith("probability_")]
    classes = [name.removeprefix("probability_") for name in names]
    probabilities = np.column_stack([predictions[name] for name in names]).astype(float)
    precision, recall, _ = precision_recall_curve(labels > 0, probabilities[:, 1:].sum(axis=1))
    return {
        "f1": f1_score(labels > 0, np.array(predictions["prediction"]) != classes[0]),
        "likeliest_class_f1": f1_score(labels > 0, probabilities.argmax(axis=1) > 0),
        "best_f1": np.max(2 * precision * recall / (precision + recall + 1e-12)),
        "average_precision": {
            classes[label]: average_precision_score(labels == label, probabilities[:, label])
            for label in np.unique(labels[labels > 0])
        },
    }


def measure_recall_threshold(table: pa.Table, directory: Path, *options: object) -> dict:
    """Choose a threshold for 90% recall on a random half of `table`, and apply it to the other."""
    paths = directory / "first.parquet", directory / "second.parquet"
    halves = np.array_split(np.random.default_rng(0).permutation(len(table)), 2)
    for path, rows in zip(paths, halves, strict=True):
        pq.write_table(table.take(rows), path)
    threshold = run_command("evaluate", paths[0], *options, "--recall", 0.9)["threshold"]
    report = run_command("evaluate", paths[1], *options, "--threshold", threshold)
    return {"other_half": {key: report[key] for key in ("threshold", "precision", "recall")}}


def main() -> None:
    test_file, model_file = sys.argv[1:]
    table = pq.read_table(test_file)
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory, "predictions.parquet")
        run_command("predict", test_file, "--model", model_file, "--output", output)
        figures = measure_predictions(pq.read_table(output), table["label"].to_numpy())
        figures |= measure_recall_threshold(table, Path(directory), "--model", model_file)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
