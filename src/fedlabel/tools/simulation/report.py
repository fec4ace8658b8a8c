"""The summary of a simulation and its self-contained HTML report."""

import math
import statistics
from collections import Counter
from datetime import date
from pathlib import Path

import msgspec

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.tools.simulation.baseline import (
    BaselineComparison,
    compare_curves,
    describe_comparison,
)
from fedlabel.tools.simulation.charts import TEMPLATES, Series, render_chart
from fedlabel.tools.simulation.curve import CurvePoint, compute_learning_curve
from fedlabel.tools.simulation.result import SimulationResult
from fedlabel.tools.simulation.scenario import LabeledSet

REPORT_FILE_NAME = "report.html"


class Summary(msgspec.Struct, frozen=True):
    """An average precision is `None` without test frames to measure it on."""

    report: Path
    frame_count: int
    round_count: int
    model_version: int
    assignment_count: int
    repeated_assignment_count: int
    daily_assignment_counts: dict[date, int]
    label_count: int
    trained_label_count: int
    """The labels that `model_version` includes. The average precisions refer to these."""
    epsilon_spent: float
    median_round_seconds: float
    macro_average_precision: float | None
    worst_average_precision: float | None
    class_average_precision: dict[str, float | None]
    random_baseline: BaselineComparison | None


def write_report(
    result: SimulationResult, test_set: LabeledSet | None, random_curve: list[CurvePoint]
) -> Summary:
    """Evaluate the models on `test_set`, and write the report into the output directory."""
    curve = compute_learning_curve(result, test_set) if test_set else []
    summary = _create_summary(result, curve, random_curve)
    html = TEMPLATES.get_template("report.html.jinja").render(
        result=result,
        scenario=result.scenario,
        options=result.options,
        summary=summary,
        curve=curve,
        comparison=describe_baseline(summary),
        random_curve=random_curve,
        label_counts=Counter(row.label for row in result.labels if row.first_model_version),
        test_counts=Counter(test_set.labels.tolist() if test_set else []),
        charts={
            "learning": _render_learning_chart(curve, random_curve),
            "classes": _render_class_chart(curve, result.scenario.classes),
            "budget": _render_budget_chart(result),
        },
    )
    summary.report.write_text(html, "utf-8")
    return summary


def describe_baseline(summary: Summary) -> str | None:
    if summary.random_baseline is None or summary.macro_average_precision is None:
        return None
    return describe_comparison(summary.random_baseline, summary.macro_average_precision)


def _create_summary(
    result: SimulationResult, curve: list[CurvePoint], random_curve: list[CurvePoint]
) -> Summary:
    final = curve[-1] if curve else None
    frame_ids = [row.frame_id for row in result.assignments]
    precisions = map(_replace_nan, final.class_average_precision if final else [])
    return Summary(
        report=result.output_directory / REPORT_FILE_NAME,
        frame_count=sum(site.ingestion.accepted_count for site in result.sites),
        round_count=len(result.round_seconds),
        model_version=result.version_count,
        assignment_count=len(frame_ids),
        repeated_assignment_count=len(frame_ids) - len(set(frame_ids)),
        daily_assignment_counts=result.count_daily_assignments(),
        label_count=len(result.labels),
        trained_label_count=sum(row.first_model_version is not None for row in result.labels),
        epsilon_spent=max(site.privacy.epsilon_spent for site in result.sites),
        median_round_seconds=statistics.median(result.round_seconds),
        macro_average_precision=_replace_nan(final.macro_average_precision) if final else None,
        worst_average_precision=_replace_nan(final.worst_average_precision) if final else None,
        class_average_precision=dict(zip(result.scenario.classes, precisions, strict=False)),
        random_baseline=compare_curves(curve, random_curve),
    )


def _replace_nan(value: float) -> float | None:
    return None if math.isnan(value) else value


def _render_learning_chart(curve: list[CurvePoint], random_curve: list[CurvePoint]) -> str:
    macro = [(point.label_count, point.macro_average_precision) for point in curve]
    worst = [(point.label_count, point.worst_average_precision) for point in curve]
    series = [Series("Macro AP", macro), Series("Worst class", worst)]
    if random_curve:
        points = [(point.label_count, point.macro_average_precision) for point in random_curve]
        series.append(Series("Random: macro AP", points, is_dashed=True))
    return render_chart(series, "Labels in the model", "Average precision", 1)


def _render_class_chart(curve: list[CurvePoint], classes: tuple[str, ...]) -> str:
    series = [
        Series(name, [(point.label_count, point.class_average_precision[index]) for point in curve])
        for index, name in enumerate(classes[1:], 1)
    ]
    return render_chart(series, "Labels in the model", "Average precision", 1)


def _render_budget_chart(result: SimulationResult) -> str:
    scenario, round_count = result.scenario, len(result.round_seconds)
    round_counts = Counter(row.round_index for row in result.assignments)
    day_totals: Counter[float] = Counter()
    points = []
    for round_index in range(round_count):
        day = scenario.get_round_time(round_index) // SECONDS_PER_DAY
        day_totals[day] += round_counts[round_index]
        points.append((round_index, day_totals[day]))
    limit = [(index, scenario.daily_label_budget) for index in (0, round_count)]
    series = [Series("Assigned that day", points), Series("Daily budget", limit, is_dashed=True)]
    return render_chart(series, "Round", "Assignments", scenario.daily_label_budget)
