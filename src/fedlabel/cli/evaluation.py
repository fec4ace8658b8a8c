"""The figures of `fedlabel evaluate`, each as a JSON document and as text."""

import math
from collections import Counter
from collections.abc import Sequence

import numpy as np
import scipy

from fedlabel.cli.output import format_thresholds
from fedlabel.learning.model.metrics import compute_class_average_precision, summarize_quality

_SAMPLE_NOTE = (
    "These figures hold in production only if the file is a random sample of your frames. If its "
    "share of defects ({:.1%}) is not yours, it cannot show the precision. If a model helped to "
    "find its defects, it cannot show the recall either."
)
_EXPORT_NOTE = (
    "This file is a label export, not a random sample. A model picked its frames and was trained "
    "on them, and the defects that it overlooks are mostly absent. So precision and recall in "
    "production cannot be known from it, and both may be much lower. Label a random sample instead."
)


def _format_share(value: float) -> str:
    return "n/a" if math.isnan(value) else f"{value:.3f}"


def _measure_decisions(is_positive: np.ndarray, is_predicted: np.ndarray) -> dict[str, float]:
    hit_count = int(np.sum(is_positive & is_predicted))
    return {
        "precision": hit_count / (int(is_predicted.sum()) or math.nan),
        "recall": hit_count / (int(is_positive.sum()) or math.nan),
    }


def describe_ranking(
    classes: Sequence[str], labels: np.ndarray, probabilities: np.ndarray, predictions: np.ndarray
) -> tuple[dict[str, object], str]:
    """The `classes` beyond the columns of `probabilities` have no average precision."""
    precisions = np.full(len(classes), math.nan)
    precisions[: probabilities.shape[1]] = compute_class_average_precision(labels, probabilities)
    macro, worst = summarize_quality(precisions)
    items, lines = [], [f"{'AP':>9}  precision  {'recall':>9}  {'rows':>9}  class"]
    for index, name in enumerate(classes):
        shares = {"average_precision": float(precisions[index])}
        shares |= _measure_decisions(labels == index, predictions == index)
        row_count = int(np.sum(labels == index))
        items.append({"name": name, "row_count": row_count, **shares})
        cells = [*map(_format_share, shares.values()), f"{row_count:,}"]
        lines.append("".join(f"{cell:>9}  " for cell in cells) + name)
    lines.append(f"Defect classes: macro AP {_format_share(macro)}, worst {_format_share(worst)}")
    summary = {"macro_average_precision": macro, "worst_average_precision": worst}
    return {**summary, "classes": items}, "\n".join(lines)


def compute_clip_length(group_ids: Sequence[str | None]) -> float:
    """Return the mean size of a row's group: Kish's design effect if a group's rows are equal."""
    sizes = Counter(filter(None, group_ids)).values()
    return 1 + sum(size * (size - 1) for size in sizes) / max(1, len(group_ids))


def describe_alarms(
    labels: np.ndarray,
    predictions: np.ndarray,
    threshold: float,
    class_thresholds: dict[str, float],
    is_label_export: bool,
    clip_length: float,
) -> tuple[dict[str, object], str]:
    """An alarm is right if its frame has any defect."""
    shares = _measure_decisions(labels > 0, predictions > 0)
    defect_count, alarm_count, hit_count = (
        int(np.count_nonzero(values)) for values in (labels, predictions, labels * predictions)
    )
    lines = [
        f"At --threshold {format_thresholds(threshold, class_thresholds)}, "
        f"{alarm_count:,} alarms find {hit_count:,} of "
        f"{defect_count:,} defects: precision {_format_share(shares['precision'])}, "
        f"recall {_format_share(shares['recall'])}."
    ]
    bound = None
    if hit_count and not is_label_export:  # This is the one-sided Clopper-Pearson bound.
        hits, misses = hit_count / clip_length, (defect_count - hit_count) / clip_length
        bound = float(scipy.special.betaincinv(hits, misses + 1, 0.05))
        lines.append(f"On other such frames, recall is at least {bound:.3f} with 95% confidence.")
    if clip_length > 1:
        lines.append(
            f"The frames of a group are correlated, so the {defect_count:,} defects count as "
            f"{int(defect_count / clip_length):,} independent samples."
        )
    note = _EXPORT_NOTE if is_label_export else _SAMPLE_NOTE.format(defect_count / len(labels))
    figures = {"threshold": threshold, **shares, "recall_lower_bound": bound}
    return {**figures, "class_thresholds": class_thresholds, "note": note}, "\n".join(
        [*lines, note]
    )
