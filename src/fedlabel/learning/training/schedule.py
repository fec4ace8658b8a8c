"""Decides how many frames to pick, and when to search for clusters and to change the strata."""

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.learning.interface import PickLimits, RoundContext
from fedlabel.learning.training.clustering import Search
from fedlabel.learning.training.options import Options

FIRST_BATCH_COUNT = 200
"""At a defect rate of 15%, five classes each get the 6 labels that the noise lets through."""
FIRST_BATCH_SHARE = 0.3
"""Where batches are a day apart, a larger first one saves a day."""
RAMP_LABEL_COUNT = 2600
"""The share of the permitted picks grows by 1 over this many labels, as the model gets to choose.
"""
MIN_RELEASE_COUNT = 60
"""A smaller limit is one round's share of the budget. It is always filled."""
EARLY_CLASS_SHARE = 0.07
"""An early batch is small enough that the sites have time for this share of it in one class."""
MIN_EXCHANGE_RATE = 0.15
CHEAP_CLASS_SHARE = 0.15
MIN_COUNT_SHARE = 0.75
"""Where one pick fewer gives each class room for 0.15 more, a batch shrinks by up to a quarter
until a class may have 15% of it. It loses mostly filler. Nine equal pools have a rate of 0.125."""
RETAINED_LABEL_COUNT = 10_000
MAX_RETAINED_VERSIONS = 100
"""They bound the cost of a label sum. Older labels that the model gets wrong have no budget left.
"""
SEARCH_LABEL_COUNTS = (500, 1000)
"""The labels between two searches, which test the candidates, grow from the first to the second."""
STRATA_LABEL_COUNT = 160
"""New strata cost a scan of the pool, and fewer labels barely turn their directions."""


class Schedule(msgspec.Struct, frozen=True):
    training_round_index: int = -2
    """The last round that started an epoch."""
    is_training_continuous: bool = False
    """Whether the round before that one did too."""
    is_epoch_running: bool = False
    version: int = 0
    trained_estimate: float = 0.0
    """`RoundContext.assigned_estimate` in that round."""
    first_retained_version: int = 0
    strata_label_count: float = 0.0
    """The labels that the strata do not reflect yet."""
    has_next_encoder: bool = False
    encoder_round_index: int = -1
    """The round from which that encoder is used, once a scan has announced it."""


def record_batch(schedule: Schedule, context: RoundContext, label_count: float) -> Schedule:
    version_count = min(2 + int(RETAINED_LABEL_COUNT / label_count), MAX_RETAINED_VERSIONS)
    return replace(
        schedule,
        training_round_index=context.round_index,
        is_training_continuous=schedule.training_round_index + 1 == context.round_index,
        is_epoch_running=True,
        version=context.version,
        trained_estimate=float(context.assigned_estimate),
        first_retained_version=max(context.version - version_count, 0),
        strata_label_count=float(schedule.strata_label_count + label_count),
    )


def _reduce_count(limits: PickLimits, count: float, min_count: float, class_share: float) -> float:
    """Return the largest count down to `min_count` at which one class may have `class_share`."""
    counts = np.linspace(count, min(min_count, count), 21)
    has_room = [limits.compute_exclusive_limit(n) >= class_share * n for n in counts[:-1]]
    return float(counts[np.argmax([*has_room, True])])


def compute_pick_count(schedule: Schedule, options: Options, context: RoundContext) -> float:
    limits = context.pick_limits
    max_count, min_count = float(limits.max_count), MIN_COUNT_SHARE * limits.max_count
    if max_count < MIN_RELEASE_COUNT:
        return max_count
    gain = limits.compute_exclusive_limit(min_count) - limits.compute_exclusive_limit(max_count)
    if gain > MIN_EXCHANGE_RATE * (max_count - min_count):
        max_count = _reduce_count(limits, max_count, min_count, CHEAP_CLASS_SHARE)
    if context.age_days >= options.ramp_days:
        return max_count
    open_count = max(context.assigned_estimate - schedule.trained_estimate, 0)
    share = FIRST_BATCH_SHARE + schedule.trained_estimate / RAMP_LABEL_COUNT
    count = max(share * (limits.max_count + open_count), FIRST_BATCH_COUNT) - open_count
    if count < max(MIN_RELEASE_COUNT, open_count / 2):
        return 0.0
    count = min(count, max_count)
    return _reduce_count(limits, count, count / 2, EARLY_CLASS_SHARE)


def is_search_due(schedule: Schedule, last: Search, context: RoundContext) -> bool:
    """A search waits for a round without training, unless every round trains."""
    if context.is_training_round and not schedule.is_training_continuous:
        return False
    label_count = min(SEARCH_LABEL_COUNTS[0] + last.assigned_estimate, SEARCH_LABEL_COUNTS[1])
    return context.assigned_estimate - last.assigned_estimate > label_count
