"""Print the targets and the result tables of one method as Markdown."""

import math
from collections.abc import Iterable, Sequence
from pathlib import Path

import click

from benchmarks.quality import targets
from benchmarks.quality.measurement import LABEL_COUNTS
from benchmarks.quality.results import ScenarioResults, compute_median, load_results
from benchmarks.quality.targets import GROUPS, TARGETS, Measure
from fedlabel.tools.simulation.charts import Series, render_chart

_MEDIAN_GROUPS = ("large", "small", "embedding", "unseen", "both tiers")


def create_precision_measure(
    baseline: str = "", label_count: float = math.inf, day: float = math.inf
) -> Measure:
    return lambda results, method: results.compute_precision(baseline or method, label_count, day)


def create_worst_class_measure(baseline: str = "", label_count: float = math.inf) -> Measure:
    return lambda results, method: min(
        results.compute_class_precisions(baseline or method, label_count)
    )


def create_largest_site_measure(field: str) -> Measure:
    return lambda results, method: results.compute_site_gains(method, field)[0]


BASELINE_COLUMNS = {
    "Random, 6,000": create_precision_measure("random", 6000),
    "Random, 60,000": create_precision_measure("random", 60_000),
    "Margin, 2,000": create_precision_measure("margin", 2000),
    "Margin, 6,000": create_precision_measure("margin", 6000),
    "Full": create_precision_measure("full"),
    "Worst class: random, 6,000": create_worst_class_measure("random", 6000),
    "Worst class: margin, 6,000": create_worst_class_measure("margin", 6000),
    "Worst class: full": create_worst_class_measure("full"),
}
TABLES: dict[str, dict[str, Measure]] = {
    "AP by labels": {
        "Labels for random's 6,000": targets.create_label_measure(6000),
        "Labels for random's 60,000": targets.create_label_measure(60_000),
        **{f"AP at {count:,}": create_precision_measure("", count) for count in (600, 2000, 6000)},
        "Worst class at 6,000": create_worst_class_measure("", 6000),
        "÷ margin at 2,000": targets.create_ratio_measure("margin", 2000),
        "÷ margin at 6,000": targets.create_ratio_measure("margin", 6000),
    },
    "AP by day": {
        "Days for random's 6,000": ScenarioResults.count_days_to_match_random,
        **{f"Day {day}": create_precision_measure(day=day) for day in (1, 2, 3, 7, 14)},
        "Worst class, day 14": create_worst_class_measure(),
        "÷ full, day 14": targets.create_ratio_measure("full"),
        "Assigned a day": ScenarioResults.count_daily_assignments,
    },
    "AP minus the release's": {
        f"Day {day}": targets.create_release_measure(day) for day in (1, 2, 3, 7, 14)
    },
    "AP minus a site's alone, after day 14": {
        "Largest site": create_largest_site_measure("alliance_precision"),
        "Lowest of all sites": targets.create_site_measure("alliance_precision"),
        "Largest site, own rows": create_largest_site_measure("local_precision"),
        "Lowest of all sites, own rows": targets.create_site_measure("local_precision"),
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


def print_targets(scenarios: Sequence[ScenarioResults], method: str) -> None:
    subsets = [list(filter(GROUPS[group], scenarios)) for group in ("all", "unseen", "embedding")]
    rows = [
        [
            target.title,
            f"{target.group}, {target.statistic}",
            f"{target.comparison} {target.limit:,}",
            *(format_value(target.compute_value(subset, method)) for subset in subsets),
            target.compute_verdict(scenarios, method),
        ]
        for target in TARGETS
    ]
    header = ["Measure", "Scenarios", "Target", "Result", "Unseen", "Embedding", "Verdict"]
    print_table("Targets", header, rows)


def print_scenarios(
    title: str, columns: dict[str, Measure], scenarios: Sequence[ScenarioResults], method: str
) -> None:
    values = {
        results: [measure(results, method) for measure in columns.values()]
        for results in filter(GROUPS["both tiers"], scenarios)
        if results.runs[method]
    }
    rows = {
        results.name + " (unseen)" * results.scenario.is_unseen: row
        for results, row in values.items()
    }
    for group in _MEDIAN_GROUPS:
        if members := [row for results, row in values.items() if GROUPS[group](results)]:
            rows[f"**Median, {group}**"] = [*map(compute_median, zip(*members, strict=True))]
    cells = [[name, *map(format_value, row)] for name, row in rows.items()]
    print_table(title, ["Scenario", *columns], cells)


def print_details(scenarios: Sequence[ScenarioResults], method: str) -> None:
    for results in filter(GROUPS["gain change"], scenarios):
        before, after = map(format_value, results.compute_changed_site_shares(method))
        click.echo(f"- `{results.name}`: the changed site's share goes from {before} to {after}.")
    for results in filter(GROUPS["60 days"], scenarios):
        precisions = map(format_value, results.compute_period_precisions(method))
        click.echo(f"- `{results.name}`: the 10-day means of the AP are {', '.join(precisions)}.")
    seed_counts = {}
    for results in scenarios:
        for name in filter(results.runs.get, results.runs):
            seed_counts.setdefault(name, set()).add(len(results.runs[name]))
    counts = [f"{name} {' or '.join(map(str, sorted(seed_counts[name])))}" for name in seed_counts]
    click.echo(f"- Seeds for each scenario: {', '.join(counts)}.")


def render_median_curves(scenarios: Sequence[ScenarioResults], method: str) -> str:
    members = [
        results for results in filter(GROUPS["both tiers"], scenarios) if results.runs[method]
    ]
    titles = {method: "fedlabel", "margin": "Non-private margin", "random": "Non-private random"}
    series = []
    for name, title in titles.items():
        points = [
            (count, compute_median(results.compute_precision(name, count) for results in members))
            for count in LABEL_COUNTS
        ]
        series.append(Series(title, points, is_dashed=name != method))
    return render_chart(series, "Labels", f"Macro AP, median of {len(members)} scenarios", 1)


@click.command(help=__doc__)
@click.argument("result_directory", type=click.Path(exists=True, path_type=Path))
@click.option("--method", type=click.Choice(["default", "quota", "release"]), default="default")
@click.option("--chart", type=click.Path(path_type=Path), help="SVG file to write.")
def main(result_directory: Path, method: str, chart: Path | None) -> None:
    try:
        scenarios = load_results(result_directory)
    except ValueError as error:
        raise click.ClickException(str(error)) from error
    print_targets(scenarios, method)
    print_scenarios("AP of the baselines", BASELINE_COLUMNS, scenarios, "random")
    for title, columns in TABLES.items():
        print_scenarios(title, columns, scenarios, method)
    print_details(scenarios, method)
    if chart:
        chart.write_text(render_median_curves(scenarios, method), "utf-8")


if __name__ == "__main__":
    main()
