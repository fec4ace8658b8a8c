"""Formats a site's estimates of recall and false alarms."""

from fedlabel.cli.output import format_table, format_thresholds
from fedlabel.client import JsonObject

_HEADINGS = ["class", "alarms in 1,000 packs", "recall", "alone: alarms", "alone: recall"]
_PRINTED_FRAME_COUNT = 10


def _format_figure(value: float) -> str:
    return f"{value:,.{2 if value < 10 else 0}f}"


def format_interval(interval: JsonObject) -> str:
    estimate = "?" if interval["estimate"] is None else _format_figure(interval["estimate"])
    return (
        f"{estimate} ({_format_figure(interval['lower'])} to {_format_figure(interval['upper'])})"
    )


def _list_cells(model: JsonObject) -> list[list[str]]:
    rows = [
        [format_interval(figures["found_per_1000"]), format_interval(figures["recall"])]
        for figures in [*model["classes"], model]
    ]
    return [*rows, [format_interval(model["false_alarms_per_1000"]), ""]]


def _format_figures(shared: JsonObject, alone: JsonObject | None) -> str:
    rows = [[item["name"]] for item in shared["classes"]] + [["any defect"], ["false alarms"]]
    for model in filter(None, [shared, alone]):
        rows = [row + cells for row, cells in zip(rows, _list_cells(model), strict=True)]
    return format_table([_HEADINGS[: len(rows[0])], *rows])


def format_estimate(estimate: JsonObject) -> str:
    thresholds = format_thresholds(estimate["threshold"], estimate["class_thresholds"])
    lines = [f"Version {estimate['version']} at the threshold {thresholds}:"]
    if shared := estimate["shared"]:
        lines[0] += f" {_format_figure(shared['alarms_per_1000'])} alarms in 1,000 packs."
        lines += [
            _format_figures(shared, estimate["alone"]),
            f"From the labels of {estimate['label_count']:,} of {estimate['pack_count']:,} packs, "
            "with 90% intervals; ? is too little evidence.",
        ]
    if estimate["alone"]:
        lines.append('"alone" is a model of only this site\'s labels, with as many alarms.')
    if (share := estimate["undrawable_share"]) is not None:
        lines.append(f"{share:.0%} of the unlabeled packs had no chance in the last draw.")
    if count := estimate["newer_pack_count"]:
        lines.append(
            f"{count:,} newer packs have no label and are left out. They have "
            f"{_format_figure(estimate['newer_alarms_per_1000'])} alarms in 1,000."
        )
    lines += estimate["notes"]
    if frame_ids := estimate["missed_frame_ids"]:
        lines.append(
            "These frames have a defect label and no alarm. Correcting the wrong ones narrows the "
            f"intervals: {', '.join(frame_ids[:_PRINTED_FRAME_COUNT])}"
            + " (--json lists more)"
            * (len(frame_ids) > _PRINTED_FRAME_COUNT)
        )
    return "\n".join(lines)
