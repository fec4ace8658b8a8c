"""Print the targets and the result tables as Markdown."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import click

from benchmarks.quality.jobs import DISCOVERY_STAFFINGS
from benchmarks.quality.results import ScenarioResults, compute_median, load_results
from benchmarks.quality.scenarios.staffing import DAY_COUNT, STAFFINGS
from benchmarks.quality.targets import GROUPS, TARGETS, Measure, create_precision_measure

_MEDIAN_GROUPS = ("large", "small", "discovery", "unseen")
_DAILY_LABEL_BUDGET = 2000


def create_baseline_measure(method: str, label_count: float = math.inf) -> Measure:
    return lambda results: results.get_baseline(method).compute_precision(label_count=label_count)


def create_stage_measure(stage: str, method: str, staffing: str) -> Measure:
    return lambda results: results.get_runs(staffing, method).get_stage(stage)


def create_daily_measure(field: str, staffing: str) -> Measure:
    return lambda item: compute_median(item.get_runs(staffing).list_operations(field)) / DAY_COUNT


TABLES: dict[str, dict[str, Measure]] = {
    "Against the baselines": {
        "Seeds": lambda item: len(item.get_runs().measurements) or math.nan,
        **{f"Day {day}": create_precision_measure(day=day) for day in (3, 7, DAY_COUNT)},
        "Worst class": lambda item: item.get_runs().compute_class_precisions(DAY_COUNT).min(),
        "Fall": lambda item: item.get_runs().compute_peak_fall(),
        "Gain over quotas": ScenarioResults.compute_quota_gain,
        "Without the index": create_precision_measure(method="no-index"),
        "Random": create_baseline_measure("random", DAY_COUNT * _DAILY_LABEL_BUDGET),
        "Median site alone": ScenarioResults.compute_median_alone,
        "Site model − alone, lowest": ScenarioResults.compute_site_model_gain,
        "Full": create_baseline_measure("full"),
        "÷ full": ScenarioResults.compute_full_ratio,
    },
    "AP after 14 working days, by staffing": {
        staffing: create_precision_measure(staffing) for staffing in STAFFINGS
    },
    "Where AP is lost, on call": {
        "Raw": create_stage_measure("raw", "features", "any"),
        "Principal": create_stage_measure("principal", "features", "any"),
        "Embedding": create_stage_measure("embedding", "default", "on-call"),
        "Labels": create_stage_measure("labels", "default", "on-call"),
        "Model": create_stage_measure("fedlabel", "default", "on-call"),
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
    for staffing in STAFFINGS:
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


@click.command(help=__doc__)
@click.argument("result_directory", type=click.Path(exists=True, path_type=Path))
def main(result_directory: Path) -> None:
    try:
        scenarios = load_results(result_directory)
    except ValueError as error:
        raise click.ClickException(str(error)) from error
    print_targets(scenarios)
    print_discovery(list(filter(GROUPS["discovery"], scenarios)))
    scenarios = [results for results in scenarios if results.runs]
    print_staffings(scenarios)
    for title, columns in TABLES.items():
        print_scenarios(title, columns, scenarios)
    print_seed_counts(scenarios)


if __name__ == "__main__":
    main()
