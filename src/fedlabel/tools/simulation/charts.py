"""Line charts as standalone SVG, with no script and no outside resource."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import jinja2

COLORS = ("#1d5fd1", "#d9620f", "#12886b", "#b0338f", "#8a6d00", "#6846c9", "#0f8fb3", "#c62f3e")
TEMPLATES = jinja2.Environment(
    loader=jinja2.PackageLoader("fedlabel.tools.simulation"),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
)

_LEFT, _RIGHT, _TOP, _BOTTOM = 58, 520, 12, 252
_LEGEND_ROW_HEIGHT = 18


class Series(NamedTuple):
    name: str
    points: Sequence[tuple[float, float]]
    is_dashed: bool = False


def compute_ticks(maximum: float) -> list[float]:
    """Return round values from 0 to at least `maximum`, with at most 6 intervals."""
    maximum = maximum or 1
    magnitude = 10.0 ** math.floor(math.log10(maximum / 6))
    step = next(factor * magnitude for factor in (1, 2, 5, 10) if 6 * factor * magnitude >= maximum)
    return [index * step for index in range(math.ceil(maximum / step - 1e-9) + 1)]


def render_chart(series: Sequence[Series], x_label: str, y_label: str, min_y_limit: float) -> str:
    """Return an SVG element whose y axis reaches at least `min_y_limit`. NaN points are omitted."""
    points = [[(x, y) for x, y in item.points if not math.isnan(y)] for item in series]
    x_ticks = compute_ticks(max((x for line in points for x, _ in line), default=0))
    y_ticks = compute_ticks(max([min_y_limit, *(y for line in points for _, y in line)]))

    def scale_x(x: float) -> float:
        return round(_LEFT + (_RIGHT - _LEFT) * x / x_ticks[-1], 1)

    def scale_y(y: float) -> float:
        return round(_BOTTOM - (_BOTTOM - _TOP) * y / y_ticks[-1], 1)

    lines = [
        {
            "name": item.name,
            "is_dashed": item.is_dashed,
            "color": COLORS[index % len(COLORS)],
            "points": [(scale_x(x), scale_y(y)) for x, y in points[index]],
        }
        for index, item in enumerate(series)
    ]
    column_count = 3 if all(len(item.name) <= 20 for item in series) else 2
    return TEMPLATES.get_template("chart.svg.jinja").render(
        lines=lines,
        x_ticks=[(scale_x(tick), f"{tick:,.10g}") for tick in x_ticks],
        y_ticks=[(scale_y(tick), f"{tick:,.10g}") for tick in y_ticks],
        x_label=x_label,
        y_label=y_label,
        plot={"left": _LEFT, "right": _RIGHT, "top": _TOP, "bottom": _BOTTOM},
        legend={"column_count": column_count, "row_height": _LEGEND_ROW_HEIGHT},
        height=_BOTTOM + 54 + _LEGEND_ROW_HEIGHT * math.ceil(len(series) / column_count),
    )
