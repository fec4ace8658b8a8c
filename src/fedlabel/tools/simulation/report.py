"""The summary of a simulation and its self-contained HTML report."""

import math
import statistics
from collections import Counter
from datetime import UTC, date, datetime
from pathlib import Path

import msgspec

from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.tools.simulation.baseline import BASELINE_TITLES
from fedlabel.tools.simulation.charts import TEMPLATES, Series, render_chart
from fedlabel.tools.simulation.curve import CurvePoint, compute_learning_curve
from fedlabel.tools.simulation.result import SimulationResult
from fedlabel.tools.simulation.scenario import LabeledSet

REPORT_FILE_NAME = "report.html"
_MIN_LEARNED_PRECISION = 0.1
_Curves = dict[str, list[CurvePoint]]


class Summary(msgspec.Struct, frozen=True):
    """An average precision is `None` without test frames to measure it on."""

    report: Path
    frame_count: int
    round_count: int
    waiting_round_count: int
    """The rounds that were lost to waits for a site's servers."""
    model_version: int
    assignment_count: int
    repeated_assignment_count: int
    daily_assignment_counts: dict[date, int]
    budget_share: float
    """Of the budget of the UTC days with assignments or on which some site is open."""
    label_count: int
    full_weight_label_count: int
    trained_label_count: int
    """The labels that `model_version` includes. The average precisions refer to these."""
    epsilon_spent: float
    median_round_seconds: float
    macro_average_precision: float | None
    worst_average_precision: float | None
    class_average_precision: dict[str, float | None]
    baseline_average_precision: dict[str, float]
    unlearned_classes: list[str]
    """The defects with an AP below 0.1, or below half of that of full supervision."""


def write_report(
    result: SimulationResult, test_set: LabeledSet | None, baselines: _Curves
) -> Summary:
    """Evaluate the models on `test_set`, and write the report into the output directory."""
    curve = compute_learning_curve(result, test_set) if test_set else []
    summary = _create_summary(result, curve, baselines)
    html = TEMPLATES.get_template("report.html.jinja").render(
        result=result,
        scenario=result.scenario,
        options=result.options,
        summary=summary,
        curve=curve,
        comparisons=describe_quality(summary),
        baselines={BASELINE_TITLES[name]: points[-1] for name, points in baselines.items()},
        label_counts=Counter(row.label for row in result.labels if row.first_model_version),
        full_weight_counts=Counter(
            row.label for row in result.full_weight_labels if row.first_model_version
        ),
        test_counts=Counter(test_set.labels.tolist() if test_set else []),
        charts={
            "learning": _render_learning_chart(result, {"fedlabel": curve, **baselines}),
            "classes": _render_class_chart(curve, result.scenario.classes),
            "budget": _render_budget_chart(result),
        },
    )
    summary.report.write_text(html, "utf-8")
    return summary


def describe_quality(summary: Summary) -> list[str]:
    if summary.macro_average_precision is None:
        return []
    return [
        f"Average precision: {summary.macro_average_precision:.3f} macro, "
        f"{summary.worst_average_precision:.3f} for the worst class, "
        f"with {summary.trained_label_count:,} labels in the model",
        *(
            f"{BASELINE_TITLES[name]}, without privacy: {precision:.3f} macro"
            for name, precision in summary.baseline_average_precision.items()
        ),
        f"Classes not learned: {', '.join(summary.unlearned_classes) or 'none'}",
    ]


def _create_summary(
    result: SimulationResult, curve: list[CurvePoint], baselines: _Curves
) -> Summary:
    final = curve[-1] if curve else None
    frame_ids = [row.frame_id for row in result.assignments]
    classes, precisions = result.scenario.classes, final.class_average_precision if final else []
    full = baselines["full"][0].class_average_precision if "full" in baselines else precisions
    return Summary(
        report=result.output_directory / REPORT_FILE_NAME,
        frame_count=sum(site.ingestion.accepted_count for site in result.sites),
        round_count=result.round_count,
        waiting_round_count=result.waiting_round_count,
        model_version=result.version_count,
        assignment_count=len(frame_ids),
        repeated_assignment_count=len(frame_ids) - len(set(frame_ids)),
        daily_assignment_counts=result.count_daily_assignments(),
        budget_share=len(frame_ids) / _compute_total_budget(result),
        label_count=len(result.labels),
        full_weight_label_count=len(result.full_weight_labels),
        trained_label_count=sum(row.first_model_version is not None for row in result.labels),
        epsilon_spent=max(site.privacy.epsilon_spent for site in result.sites),
        median_round_seconds=statistics.median(result.round_seconds or [0.0]),
        macro_average_precision=_replace_nan(final.macro_average_precision) if final else None,
        worst_average_precision=_replace_nan(final.worst_average_precision) if final else None,
        class_average_precision=dict(zip(classes, map(_replace_nan, precisions), strict=False)),
        baseline_average_precision={
            name: points[-1].macro_average_precision for name, points in baselines.items()
        },
        unlearned_classes=[
            classes[index]
            for index in range(1, len(precisions))
            if precisions[index] < max(_MIN_LEARNED_PRECISION, full[index] / 2)
        ],
    )


def _compute_total_budget(result: SimulationResult) -> int:
    scenario = result.scenario
    times = map(scenario.get_round_time, range(result.round_count))
    members = list(map(scenario.declare_member, scenario.sites))
    days = {datetime.fromtimestamp(time, UTC).date() for time in times}
    open_days = {day for day in days if not all(member.is_closed(day) for member in members)}
    day_count = len(open_days | result.count_daily_assignments().keys())
    return scenario.daily_label_budget * max(1, day_count)


def _replace_nan(value: float) -> float | None:
    return None if math.isnan(value) else value


def _render_learning_chart(result: SimulationResult, curves: _Curves) -> str:
    round_days, series = result.scenario.round_seconds / SECONDS_PER_DAY, []
    for name, curve in curves.items():
        points = [(item.round_index * round_days, item.macro_average_precision) for item in curve]
        points += [(result.round_count * round_days, value) for _, value in points[-1:]]
        series.append(Series(BASELINE_TITLES.get(name, name), points, name in BASELINE_TITLES))
    return render_chart(series, "Calendar days", "Macro average precision", 1)


def _render_class_chart(curve: list[CurvePoint], classes: tuple[str, ...]) -> str:
    series = [
        Series(name, [(point.label_count, point.class_average_precision[index]) for point in curve])
        for index, name in enumerate(classes[1:], 1)
    ]
    return render_chart(series, "Labels in the model", "Average precision", 1)


def _render_budget_chart(result: SimulationResult) -> str:
    scenario, round_count = result.scenario, result.round_count
    full_weight_ids = {row.frame_id for row in result.full_weight_labels}
    picks = [row for row in result.assignments if row.frame_id in full_weight_ids]
    round_days, series = scenario.round_seconds / SECONDS_PER_DAY, []
    for title, rows in ("Assigned that day", result.assignments), ("Full-weight labels", picks):
        round_counts = Counter(row.round_index for row in rows)
        day_totals: Counter[float] = Counter()
        points = []
        for round_index in range(round_count):
            day = scenario.get_round_time(round_index) // SECONDS_PER_DAY
            day_totals[day] += round_counts[round_index]
            points.append((round_index * round_days, day_totals[day]))
        series.append(Series(title, points))
    limit = [(index * round_days, scenario.daily_label_budget) for index in (0, round_count)]
    series.append(Series("Daily budget", limit, is_dashed=True))
    return render_chart(series, "Calendar days", "Frames", scenario.daily_label_budget)
