"""Print the benchmark's tables in Markdown, and optionally draw the median learning curves."""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import click
import msgspec
import numpy as np

from benchmarks.quality.measurement import LABEL_COUNTS, Measurement
from benchmarks.quality.suite import LATE_DEFECT_ROUND, SCENARIOS
from fedlabel.tools.simulation.charts import Series, render_chart

METHOD_TITLES = {
    "default": "fedlabel",
    "margin_quota": "Private margin, site quotas",
    "random": "Private random",
    "central_margin": "Non-private margin",
    "central_random": "Non-private random",
}


class Results:
    def __init__(self, directory: Path) -> None:
        self.runs: dict[tuple[str, str], list[Measurement]] = defaultdict(list)
        for path in sorted(directory.glob("*.json")):
            scenario, method, _ = path.stem.split(".")
            measurement = msgspec.json.decode(path.read_bytes(), type=Measurement)
            self.runs[scenario, method].append(measurement)
        self.scenarios = [name for name in SCENARIOS if self.runs[name, "default"]]

    def compute_curve(
        self, scenario: str, method: str, reduce_classes: Callable[..., np.ndarray] = np.mean
    ) -> np.ndarray:
        """Average over seeds. Each label count uses the regularization with the best macro AP."""
        runs = self.runs[scenario, method]
        if not runs:
            return np.full(len(LABEL_COUNTS), np.nan)
        precisions = np.array([list(run.curves.values()) for run in runs])
        best_indices = precisions.mean(axis=(0, 3)).argmax(axis=0)
        return best_indices.choose(reduce_classes(precisions, axis=3).mean(axis=0))

    def compute_final_quality(self, scenario: str, method: str) -> float:
        return self.compute_curve(scenario, method)[-1]

    def count_labels_needed(self, scenario: str, method: str, reference: str) -> float:
        """Return the first label count at which `method` has the final macro AP of `reference`."""
        target = self.compute_final_quality(scenario, reference)
        pairs = zip(LABEL_COUNTS, self.compute_curve(scenario, method), strict=True)
        return next((label_count for label_count, quality in pairs if quality >= target), math.inf)

    def list_operations(self, scenario: str, field: str) -> list[float]:
        return [getattr(run.operations, field) for run in self.runs[scenario, "default"]]


class Column(NamedTuple):
    title: str
    format_spec: str
    compute_value: Callable[[Results, str], float]


def create_quality_column(title: str, method: str, label_count: int = LABEL_COUNTS[-1]) -> Column:
    index = LABEL_COUNTS.index(label_count)
    return Column(title, ".2f", lambda results, name: results.compute_curve(name, method)[index])


def create_worst_class_column(title: str, method: str) -> Column:
    return Column(
        title, ".2f", lambda results, name: results.compute_curve(name, method, np.min)[-1]
    )


def create_label_column(title: str, reference: str, method: str = "default") -> Column:
    return Column(
        title, ",.0f", lambda results, name: results.count_labels_needed(name, method, reference)
    )


def create_quality_ratio_column(title: str, reference: str, method: str = "default") -> Column:
    def compute_ratio(results: Results, name: str) -> float:
        quality = results.compute_final_quality(name, method)
        return quality / results.compute_final_quality(name, reference)

    return Column(title, ".0%", compute_ratio)


def create_label_ratio_column(title: str, method: str, baseline: str, *others: str) -> Column:
    """Compare the labels needed for the lowest final AP among `baseline` and `others`."""

    def compute_ratio(results: Results, name: str) -> float:
        references = (baseline, *others)
        reference = min(references, key=lambda item: results.compute_final_quality(name, item))
        baseline_count = results.count_labels_needed(name, baseline, reference)
        return results.count_labels_needed(name, method, reference) / baseline_count

    return Column(title, ".2f", compute_ratio)


def create_operations_column(
    title: str, format_spec: str, field: str, reduce_runs: Callable[[list[float]], float]
) -> Column:
    return Column(
        title, format_spec, lambda results, name: reduce_runs(results.list_operations(name, field))
    )


TABLES = {
    "Macro AP at 6,000 labels": [
        *(create_quality_column(title, method) for method, title in METHOD_TITLES.items()),
        create_quality_column("Kernel margin", "kernel_margin"),
        create_quality_column("Kernel random", "kernel_random"),
    ],
    "Worst class at 6,000 labels": [
        create_worst_class_column(title, method) for method, title in METHOD_TITLES.items()
    ],
    "Against the non-private baselines": [
        create_label_column("Labels to match random", "central_random"),
        create_quality_ratio_column("Share of margin's AP", "central_margin"),
        create_label_column("Labels to match kernel random", "kernel_random"),
        create_quality_ratio_column("Share of kernel margin's AP", "kernel_margin"),
    ],
    "With unequal teams": [
        create_label_column("Labels to match random", "central_random", "small_team"),
        create_quality_ratio_column("Share of margin's AP", "central_margin", "small_team"),
        *(create_quality_column(f"AP at {n:,}", "small_team", n) for n in (1200, 2000, 6000)),
    ],
    "Against site quotas": [
        create_label_ratio_column("For margin's final AP", "default", "margin_quota"),
        create_label_ratio_column("For random's AP", "default", "margin_quota", "central_random"),
        create_label_ratio_column(
            "The same, strategy alone", "default_quota", "margin_quota", "central_random"
        ),
        create_label_ratio_column("Global ÷ quotas", "default", "default_quota", "default"),
        create_quality_column("AP at 1,200, global", "default", 1200),
        create_quality_column("AP at 1,200, quotas", "default_quota", 1200),
    ],
    "Macro AP by privacy cap": [
        create_quality_column(f"ε = {epsilon}, {label_count:,} labels", method, label_count)
        for label_count in (1200, 6000)
        for epsilon, method in ((2, "epsilon_2"), (4, "epsilon_4"), (8, "default"))
    ],
    "Use of the budgets": [
        create_operations_column("Mean day", ".1%", "daily_budget_fractions", np.mean),
        create_operations_column("Lowest day", ".1%", "daily_budget_fractions", np.min),
        create_operations_column("Highest day", ".1%", "daily_budget_fractions", np.max),
        create_operations_column("Labeled in 24 h", ".1%", "labeled_within_day_fraction", np.mean),
        create_operations_column("Redundant labels", ".0f", "redundant_assignment_count", np.sum),
        create_operations_column("Top-k recall", ".2f", "mean_recall", np.mean),
        create_operations_column("Highest ε", ".2f", "epsilon_spent", np.max),
    ],
}


def print_table(results: Results, title: str, columns: Sequence[Column]) -> None:
    rows = {
        name + " (held out)" * SCENARIOS[name].is_held_out: [
            column.compute_value(results, name) for column in columns
        ]
        for name in results.scenarios
    }
    rows["**Median**"] = np.median(list(rows.values()), axis=0)
    click.echo(f"### {title}\n\n| Scenario | {' | '.join(column.title for column in columns)} |")
    click.echo("|---|" + "--:|" * len(columns))
    for name, values in rows.items():
        cells = [
            "not reached" if math.isinf(value) else format(value, column.format_spec)
            for column, value in zip(columns, values, strict=True)
        ]
        click.echo(f"| {name} | {' | '.join(cells)} |")
    click.echo()


def print_late_defect(results: Results) -> None:
    for run in results.runs["late_defect", "default"]:
        hours = (np.array(run.operations.round_indices) - LATE_DEFECT_ROUND) / 2
        precisions = np.array(run.curves["default"])[:, -1]
        first_hour = hours[(hours > 0) & (precisions >= 0.5)].min(initial=np.inf)
        click.echo(
            f"Late defect: AP 0.5 after {first_hour} h; "
            f"AP {precisions[hours <= 48][-1]:.2f} after {hours[hours <= 48][-1]} h"
        )


def print_engines(results: Results) -> None:
    for name in filter(lambda name: results.runs[name, "cluster"], results.scenarios):
        for method in ("default", "cluster"):
            curves = np.mean([run.curves["default"] for run in results.runs[name, method]], axis=2)
            for label_count in (1200, 6000):
                values = curves[:, LABEL_COUNTS.index(label_count)]
                click.echo(
                    f"{name}, {method}, {label_count}: {values.mean():.3f} {values.round(2)}"
                )


def render_median_curves(results: Results) -> str:
    series = []
    for method, title in METHOD_TITLES.items():
        curve = np.median([results.compute_curve(name, method) for name in results.scenarios], 0)
        points = list(zip(LABEL_COUNTS, curve.tolist(), strict=True))
        series.append(Series(title, points, is_dashed=method.startswith("central")))
    y_label = f"Macro AP, median of {len(results.scenarios)} scenarios"
    return render_chart(series, "Labels", y_label, 1)


@click.command(help=__doc__)
@click.argument("result_directory", type=click.Path(exists=True, path_type=Path))
@click.option("--chart", type=click.Path(path_type=Path), help="SVG file to write.")
def main(result_directory: Path, chart: Path | None) -> None:
    results = Results(result_directory)
    for title, columns in TABLES.items():
        print_table(results, title, columns)
    print_late_defect(results)
    print_engines(results)
    if chart:
        chart.write_text(render_median_curves(results), "utf-8")


if __name__ == "__main__":
    main()
