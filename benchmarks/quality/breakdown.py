"""Show where a finished run of `fedlabel simulate` lost quality.

The difference between two consecutive lines is the cost of the step that the second one names.
"""

from pathlib import Path

import click
import numpy as np
import pyarrow.parquet as pq
from sklearn.preprocessing import StandardScaler

from benchmarks.quality.dataset import Dataset, read_features
from benchmarks.quality.exported_models import Transform, load_embedding, load_model
from fedlabel.tools.simulation.reference import (
    Candidate,
    ReferenceModel,
    compute_whitening,
    fit_large_set,
    sample_normal_rows,
    split_rows,
)

STAGES = {
    "raw": "Full supervision on the raw features",
    "principal": "Dimension: the same on 127 exact principal directions",
    "embedding": "Encoder: the same on fedlabel's private embedding",
    "labels": "Selection: a fit without noise on that embedding and fedlabel's labels",
    "fedlabel": "Training: fedlabel's last version",
}
_DIRECTION_COUNT = 127
_FULL_CANDIDATES = (
    Candidate(0.01),
    Candidate(0.1, 1, 512),
    Candidate(3, 2, 512),
    Candidate(0.1, 0.5, 512, is_whitened=True),
)
_LABEL_CANDIDATES = (
    *(Candidate(value) for value in (0.001, 0.01, 0.1)),
    *(Candidate(value, 1, 512) for value in (0.003, 0.03, 0.3)),
)


def measure_exact_stages(dataset: Dataset) -> dict[str, float]:
    """Return the stages that do not depend on a run."""
    standardize = _standardize(dataset, np.asarray)
    raw = _measure_full_supervision(dataset, standardize)
    if dataset.scenario["feature_count"] <= _DIRECTION_COUNT:
        return {"raw": raw, "principal": raw}
    sample = standardize(dataset.read_pool_features(_sample_pool(dataset)))
    directions = np.linalg.eigh(sample.T @ sample).eigenvectors[:, -_DIRECTION_COUNT:]
    project = _standardize(dataset, lambda features: standardize(features) @ directions, True)
    return {"raw": raw, "principal": _measure_full_supervision(dataset, project)}


def measure_private_stages(dataset: Dataset, output_directory: Path) -> dict[str, float]:
    path = max(output_directory.glob("models/*.onnx"), key=lambda path: int(path.stem))
    embed = _standardize(dataset, load_embedding(path), has_common_scale=True)
    stages = {"embedding": _measure_full_supervision(dataset, embed)}
    table = pq.read_table(output_directory / "labels.parquet")
    features, labels = embed(dataset.read_frames(table["frame_id"])), table["label"].to_numpy()
    models = [ReferenceModel(candidate, features, labels) for candidate in _LABEL_CANDIDATES]
    stages["labels"] = _evaluate_best_model(dataset, models, embed)
    probabilities = load_model(path)(read_features(dataset.directory / "test.parquet"))
    return stages | {"fedlabel": float(np.mean(dataset.compute_precisions(probabilities)))}


def _sample_pool(dataset: Dataset) -> np.ndarray:
    return np.arange(0, len(dataset.labels), len(dataset.labels) // 30_000 + 1)


def _standardize(
    dataset: Dataset, transform: Transform, has_common_scale: bool = False
) -> Transform:
    """Return `transform`, followed by standardization."""
    scaler = StandardScaler().fit(transform(dataset.read_pool_features(_sample_pool(dataset))))
    means = np.float32(scaler.mean_)
    scales = np.float32(np.sqrt(scaler.var_.mean()) if has_common_scale else scaler.scale_)
    return lambda features: (transform(features) - means) / scales


def _measure_full_supervision(dataset: Dataset, transform: Transform) -> float:
    """Fit the true labels of every defect and of a weighted sample of the normal units."""
    rows, weights = sample_normal_rows(dataset.labels)
    features = dataset.read_pool_features(rows, transform)
    whitening = compute_whitening(features[:: len(features) // 30_000 + 1])
    models = [
        fit_large_set(candidate, features, dataset.labels[rows], whitening, weights)
        for candidate in _FULL_CANDIDATES
    ]
    return _evaluate_best_model(dataset, models, transform)


def _evaluate_best_model(
    dataset: Dataset, models: list[ReferenceModel], transform: Transform
) -> float:
    chunks = map(transform, split_rows(read_features(dataset.directory / "test.parquet")))
    outputs = [
        [model.predict_probabilities(chunk, dataset.class_count) for model in models]
        for chunk in chunks
    ]
    return float(max(np.mean(dataset.compute_precisions(item)) for item in np.hstack(outputs)))


@click.command(help=__doc__)
@click.argument("scenario_directory", type=click.Path(exists=True, path_type=Path))
@click.argument("output_directory", type=click.Path(exists=True, path_type=Path))
def main(scenario_directory: Path, output_directory: Path) -> None:
    dataset = Dataset(scenario_directory)
    stages = measure_exact_stages(dataset) | measure_private_stages(dataset, output_directory)
    for name, title in STAGES.items():
        click.echo(f"{stages[name]:.3f}  {title}")


if __name__ == "__main__":
    main()
