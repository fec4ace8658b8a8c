"""The figures of `fedlabel evaluate`, each as a JSON document and as text."""

import math
from collections.abc import Sequence

import numpy as np
import scipy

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
    precisions = compute_class_average_precision(labels, probabilities)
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


def describe_alarms(
    labels: np.ndarray, predictions: np.ndarray, threshold: float, is_label_export: bool
) -> tuple[dict[str, object], str]:
    """An alarm is right if its frame has any defect."""
    shares = _measure_decisions(labels > 0, predictions > 0)
    defect_count, alarm_count, hit_count = (
        int(np.count_nonzero(values)) for values in (labels, predictions, labels * predictions)
    )
    lines = [
        f"At --threshold {threshold}, {alarm_count:,} alarms find {hit_count:,} of "
        f"{defect_count:,} defects: precision {_format_share(shares['precision'])}, "
        f"recall {_format_share(shares['recall'])}."
    ]
    bound = None
    if hit_count and not is_label_export:  # This is the one-sided Clopper-Pearson bound.
        bound = float(scipy.special.betaincinv(hit_count, defect_count - hit_count + 1, 0.05))
        lines.append(f"On other such frames, recall is at least {bound:.3f} with 95% confidence.")
    note = _EXPORT_NOTE if is_label_export else _SAMPLE_NOTE.format(defect_count / len(labels))
    figures = {"threshold": threshold, **shares, "recall_lower_bound": bound}
    return {**figures, "note": note}, "\n".join([*lines, note])
