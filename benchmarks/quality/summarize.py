"""Print the targets and the result tables as Markdown."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import click

from benchmarks.quality.jobs import DISCOVERY_STAFFINGS
from benchmarks.quality.results import ScenarioResults, compute_median, load_results
from benchmarks.quality.scenarios.staffing import ABSENCE_STAFFINGS, DAY_COUNT, STAFFINGS
from benchmarks.quality.targets import GROUPS, TARGETS, Measure, create_precision_measure
from fedlabel.tools.simulation.charts import Series, render_chart

_MEDIAN_GROUPS = ("large", "small", "embedding", "unseen")
_DAILY_LABEL_BUDGET = 2000
_TIER_STAFFINGS = [name for name in STAFFINGS if name not in ABSENCE_STAFFINGS]


def create_baseline_measure(method: str, label_count: float = math.inf) -> Measure:
    return lambda results: results.get_baseline(method).compute_precision(label_count=label_count)


def create_stage_measure(stage: str, method: str, staffing: str) -> Measure:
    return lambda results: results.get_runs(staffing, method).get_stage(stage)


def create_daily_measure(field: str, staffing: str) -> Measure:
    return lambda item: compute_median(item.get_runs(staffing).list_operations(field)) / DAY_COUNT


TABLES: dict[str, dict[str, Measure]] = {
    "On call, against the baselines": {
        **{f"Day {day}": create_precision_measure("on-call", day=day) for day in (3, 7, 14)},
        "Worst class": lambda item: item.get_runs().compute_class_precisions(DAY_COUNT).min(),
        "Random": create_baseline_measure("random", DAY_COUNT * _DAILY_LABEL_BUDGET),
        "Median site alone": ScenarioResults.compute_median_alone,
        "Full": create_baseline_measure("full"),
        "Labels for 80% of full": lambda item: item.count_useful_labels(item.get_runs()),
        "Random's labels": lambda item: item.count_useful_labels(item.get_baseline("random")),
        "Site model − alone, lowest": ScenarioResults.compute_site_model_gain,
    },
    "AP after 14 working days, by staffing": {
        **{staffing: create_precision_measure(staffing) for staffing in _TIER_STAFFINGS},
        **{f"0.2.0, {name}": create_precision_measure(name, "release") for name in STAFFINGS[-2:]},
    },
    "Where AP is lost": {
        "Raw": create_stage_measure("raw", "features", "any"),
        "Principal": create_stage_measure("principal", "features", "any"),
        **{
            title + suffix: create_stage_measure(stage, *run)
            for suffix, *run in (("", "default", "on-call"), (", 0.2.0", "release", "uneven"))
            for title, stage in (
                ("Embedding", "embedding"),
                ("Labels", "labels"),
                ("Model", "fedlabel"),
            )
        },
    },
}


def format_value(value: float) -> str:
    if not math.isfinite(value):
        return "–" if math.isnan(value) else "never"
    return format(value, ",.0f" if value >= 20 else "z.2f")


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    click.echo(f"### {title}\n\n| {' | '.join(header)} |\n|---|{'--:|' * (len(header) - 1)}")
    for row in rows:
        click.echo(f"| {' | '.join(row)} |")
    click.echo()


def print_targets(scenarios: Sequence[ScenarioResults]) -> None:
    subsets = [list(filter(GROUPS[group], scenarios)) for group in ("all", "unseen", "embedding")]
    rows = [
        [
            target.title,
            f"{target.group}, {target.statistic}",
            f"{target.comparison} {target.limit:,}",
            *(format_value(target.compute_value(subset)) for subset in subsets),
            target.compute_verdict(scenarios),
        ]
        for target in TARGETS
    ]
    header = ["Measure", "Scenarios", "Target", "Result", "Unseen", "Embedding", "Verdict"]
    print_table("Targets", header, rows)


def print_staffings(scenarios: Sequence[ScenarioResults]) -> None:
    rows = []
    for staffing in _TIER_STAFFINGS:
        members = [results for results in scenarios if results.get_runs(staffing).measurements]
        measures = [
            *(create_daily_measure(field, staffing) for field in ("label_count", "version_count")),
            *(create_precision_measure(staffing, day=day) for day in (3, 7, 14)),
        ]
        values = [compute_median(map(measure, members)) for measure in measures]
        values.append(
            compute_median(item.compute_full_ratio(staffing=staffing) for item in members)
        )
        rows.append([staffing, str(len(members)), *map(format_value, values)])
    header = ["Staffing", "Scenarios", "Labels a day", "Versions a day", "Day 3", "Day 7", "Day 14"]
    print_table("Medians by staffing", [*header, "÷ full"], rows)


def print_scenarios(
    title: str, columns: dict[str, Measure], scenarios: Sequence[ScenarioResults]
) -> None:
    values = {results: [measure(results) for measure in columns.values()] for results in scenarios}
    rows = {
        results.name + " (unseen)" * results.scenario.is_unseen: row
        for results, row in values.items()
    }
    for group in _MEDIAN_GROUPS:
        if members := [row for results, row in values.items() if GROUPS[group](results)]:
            rows[f"**Median, {group}**"] = [*map(compute_median, zip(*members, strict=True))]
    cells = [[name, *map(format_value, row)] for name, row in rows.items()]
    print_table(title, ["Scenario", *columns], cells)


def print_discovery(scenarios: Sequence[ScenarioResults]) -> None:
    rows = []
    for results, staffing in itertools.product(scenarios, DISCOVERY_STAFFINGS):
        if (runs := results.get_runs(staffing)).measurements:
            values = (
                *(runs.compute_precision(day) for day in (3, 7, DAY_COUNT)),
                runs.compute_class_precisions(DAY_COUNT).min(),
                results.get_baseline("full").compute_precision(),
                results.count_days_to_detect(staffing),
                results.compute_example_precision(staffing),
            )
            name = results.name + " (unseen)" * results.scenario.is_unseen
            rows.append([name, staffing, str(len(runs.measurements)), *map(format_value, values)])
    header = ["Scenario", "Staffing", "Seeds", "Day 3", "Day 7", "Day 14", "Worst class", "Full"]
    print_table("Discovery", [*header, "Days to detect", "AP from examples"], rows)


def print_seed_counts(scenarios: Sequence[ScenarioResults]) -> None:
    seed_counts = defaultdict(set)
    for results in scenarios:
        for (method, staffing), runs in results.runs.items():
            seed_counts[staffing if method == "default" else method].add(str(len(runs)))
    counts = [f"{name} {' or '.join(sorted(seed_counts[name]))}" for name in sorted(seed_counts)]
    click.echo(f"Seeds for each scenario: {', '.join(counts)}.")


def render_median_curves(scenarios: Sequence[ScenarioResults]) -> str:
    creators = {
        "On call": lambda day: create_precision_measure("on-call", day=day),
        "Sittings": lambda day: create_precision_measure("sittings", day=day),
        "Rationed": lambda day: create_precision_measure("rationed", day=day),
        "Random, no privacy": lambda day: create_baseline_measure(
            "random", day * _DAILY_LABEL_BUDGET
        ),
        "Full supervision": lambda day: create_baseline_measure("full"),
    }
    series = [
        Series(
            title,
            [(day, compute_median(map(create(day), scenarios))) for day in (1, 2, 3, 5, 7, 10, 14)],
            is_dashed=index > 2,
        )
        for index, (title, create) in enumerate(creators.items())
    ]
    return render_chart(series, "Working day", f"Macro AP, median of {len(scenarios)} scenarios", 1)


@click.command(help=__doc__)
@click.argument("result_directory", type=click.Path(exists=True, path_type=Path))
@click.option("--chart", type=click.Path(path_type=Path), help="SVG file to write.")
def main(result_directory: Path, chart: Path | None) -> None:
    try:
        scenarios = load_results(result_directory)
    except ValueError as error:
        raise click.ClickException(str(error)) from error
    print_targets(scenarios)
    print_discovery(list(filter(GROUPS["discovery"], scenarios)))
    scenarios = [results for results in filter(GROUPS["both tiers"], scenarios) if results.runs]
    print_staffings(scenarios)
    for title, columns in TABLES.items():
        print_scenarios(title, columns, scenarios)
    print_seed_counts(scenarios)
    if chart:
        chart.write_text(render_median_curves(scenarios), "utf-8")


if __name__ == "__main__":
    main()
