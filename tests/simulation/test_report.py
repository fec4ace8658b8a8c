"""The report's label counts and its comparison with random sampling."""

import math

import pandas as pd
import pytest

from fedlabel.tools.simulation.baseline import compare_curves, describe_comparison
from fedlabel.tools.simulation.curve import CurvePoint
from tests.support.commands import run_json_command


def create_curve(*precisions):
    return [
        CurvePoint(index + 1, 100 * index, [], precision, precision)
        for index, precision in enumerate(precisions)
    ]


@pytest.mark.parametrize(
    ("selected", "random", "expected"),
    [
        ((0.01, 0.3, 0.5, 0.6), (0.01, 0.1, 0.1, 0.2), "random sampling 300: 200 labels saved"),
        ((0.01, 0.1, 0.1, 0.2), (0.01, 0.1, 0.3, 0.4), "random sampling 200: 100 labels more"),
        ((0.01, 0.3, 0.5, 0.6), (0.01, 0.01, 0.01, 0.01), "no saving is stated"),
    ],
)
def test_comparison_states_a_gain_or_a_loss(selected, random, expected):
    comparison = compare_curves(create_curve(*selected), create_curve(*random))
    assert expected in describe_comparison(comparison, selected[-1])


@pytest.mark.parametrize("random", [(), (0.01,), (math.nan, math.nan)])
def test_no_comparison_without_a_trained_and_measured_baseline(random):
    assert compare_curves(create_curve(0.01, 0.5), create_curve(*random)) is None


def test_report_pairs_quality_with_trained_labels_and_a_real_random_run(tmp_path):
    sizes = ("--units", 6000, "--test-units", 2000, "--feature-count", 8, "--sites", 3)
    run_json_command("scenario", "generate", tmp_path, *sizes, "--rounds", 30)
    summary, random_summary = (
        run_json_command(
            "simulate",
            tmp_path,
            "--output",
            tmp_path / name,
            "--engine",
            "in-process",
            "--strategy",
            name,
        )
        for name in ("default", "random")
    )
    baseline = summary["random_baseline"]
    assert baseline["macro_average_precision"] == random_summary["macro_average_precision"]
    assert baseline["label_count"] == random_summary["trained_label_count"]
    trained_count = pd.read_parquet(tmp_path / "default/labels.parquet")[
        "first_model_version"
    ].count()
    assert summary["trained_label_count"] == trained_count < summary["label_count"]
    report = (tmp_path / "default/report.html").read_text("utf-8")
    assert f"Labels in this model</dt><dd>{trained_count:,} " in report
    assert "<title>Random: macro AP</title>" in report
