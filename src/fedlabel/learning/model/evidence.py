"""How many labels a figure needs, and the warnings for those that have fewer.

See journal/alarm-threshold.md and journal/site-quality.md.
"""

from collections.abc import Iterator, Sequence

import numpy as np

MIN_LABEL_COUNT = 10
"""Of defects, and of normal frames."""
MIN_CLASS_LABEL_COUNT = 5
MIN_RECALL = 0.5
_MIN_PRECISION = 0.25


def _format_classes(classes: Sequence[str], indexes: np.ndarray) -> str:
    return ", ".join(repr(classes[index]) for index in indexes)


def list_measurable_classes(labels: np.ndarray) -> np.ndarray:
    """Return the defect classes of which `labels` suffice for a figure."""
    counts = np.bincount(labels, minlength=1)
    indexes = 1 + np.flatnonzero(counts[1:] >= MIN_CLASS_LABEL_COUNT)
    return indexes if min(counts[0], counts[indexes].sum()) >= MIN_LABEL_COUNT else indexes[:0]


def describe_shortage(labels: np.ndarray, classes: Sequence[str], source: str) -> str | None:
    """Return what `labels` lack for a figure on all `classes`. `source` names them."""
    if not len(measurable := list_measurable_classes(labels)):
        defect_count = int(np.count_nonzero(labels))
        return (
            f"{source}: {defect_count:,} defects and {len(labels) - defect_count:,} normal frames "
            f"are too few; it takes {MIN_LABEL_COUNT} of each, with {MIN_CLASS_LABEL_COUNT} a class"
        )
    if len(missing := np.setdiff1d(np.arange(1, len(classes)), measurable)):
        names = _format_classes(classes, missing)
        return f"{source}: fewer than {MIN_CLASS_LABEL_COUNT} frames of {names}"
    return None


def list_alarm_errors(
    is_alarm: np.ndarray, labels: np.ndarray, classes: Sequence[str], source: str
) -> Iterator[str]:
    """Describe each class that the alarms mostly miss, and alarms that are mostly false."""
    for index, name in enumerate(classes):
        count, miss_count = int(np.sum(labels == index)), int(np.sum(~is_alarm[labels == index]))
        if index and miss_count > (1 - MIN_RECALL) * count:
            yield f"misses {miss_count:,} of {count:,} frames of {name!r} in {source}"
    alarm_count, false_count = int(is_alarm.sum()), int(np.sum(is_alarm[labels == 0]))
    if false_count >= max(MIN_LABEL_COUNT, (1 - _MIN_PRECISION) * alarm_count):
        yield f"raises {alarm_count:,} alarms in {source}, of which {false_count:,} are false"
