"""Prints where one round's time went."""

from collections.abc import Sequence

from fedlabel.tools.benchmark.time_table import ExchangeRow, LastSite, Quantiles

_SITE_COLUMNS = {
    "computing": "Computing",
    "sending": "Sending",
    "disk": "Disk",
    "store": "Store",
    "workers": "Workers",
    "lock": "Lock",
    "staging": "Staging",
    "hold": "Hold",
    "other_sites": "Other sites",
}


def _format_table(rows: Sequence[Sequence[str]]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  " + "  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]


def _format_quantiles(quantiles: Quantiles) -> str:
    return f"{quantiles.half:.3f} {quantiles.ninety_percent:.3f} {quantiles.all:.3f}"


def _format_site(last: LastSite) -> str:
    return f"{last.site}: {last.activity} {last.excess_seconds:+.3f}"


def _collect_seconds(row: ExchangeRow) -> dict[str, float]:
    """Return parts that add up to the time from the previous exchange's end to this one's."""
    return {
        "Coordinator": row.coordinator_seconds["computing"],
        "Alliance store": row.coordinator_seconds["store"],
        **{title: row.seconds.get(activity, 0) for activity, title in _SITE_COLUMNS.items()},
        **({"Unknown": row.seconds["unknown"]} if "unknown" in row.seconds else {}),
        "Tail": row.replied.all - row.replied.ninety_percent,
    }


def format_exchanges(rows: Sequence[ExchangeRow], round_seconds: float = 0) -> list[str]:
    """Return two tables: when the sites finished each exchange, and what they did until then."""
    progress = [["Exchange", "Ready: 50% 90% all", "Replied", "Last ready", "Last reply"]]
    parts = list(map(_collect_seconds, rows))
    totals = {title: sum(item.get(title, 0) for item in parts) for part in parts for title in part}
    for row in rows:
        times = map(_format_quantiles, (row.ready, row.replied))
        progress.append([row.name, *times, *map(_format_site, (row.last_ready, row.last_replied))])
    activities = [["Seconds", *totals]]
    for name, seconds in zip([*(row.name for row in rows), "All"], [*parts, totals], strict=True):
        activities.append([name, *(f"{seconds.get(title, 0):.3f}" for title in totals)])
    round_seconds = round_seconds or sum(totals.values())
    activities.append(["Share", *(f"{value / round_seconds:.1%}" for value in totals.values())])
    unheld_seconds = sum(row.unheld_seconds + sum(row.coordinator_seconds.values()) for row in rows)
    return [
        *_format_table(progress),
        *_format_table(activities),
        f"  After the last reply: {round_seconds - sum(totals.values()):.3f} s. "
        f"The same exchanges without their holds: {unheld_seconds:.3f} s.",
    ]
