"""Decides how many frames to pick, and when to search for clusters and to change the strata."""

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.learning.interface import RoundContext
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


def compute_pick_count(schedule: Schedule, options: Options, context: RoundContext) -> float:
    limits = context.pick_limits
    if context.age_days >= options.ramp_days or limits.max_count < MIN_RELEASE_COUNT:
        return float(limits.max_count)
    open_count = max(context.assigned_estimate - schedule.trained_estimate, 0)
    share = FIRST_BATCH_SHARE + schedule.trained_estimate / RAMP_LABEL_COUNT
    count = max(share * (limits.max_count + open_count), FIRST_BATCH_COUNT) - open_count
    if count < max(MIN_RELEASE_COUNT, open_count / 2):
        return 0.0
    counts = min(count, limits.max_count) * np.linspace(1, 0.5, 21)
    is_useful = [limits.compute_exclusive_limit(n) >= EARLY_CLASS_SHARE * n for n in counts[:-1]]
    return float(counts[np.argmax([*is_useful, True])])


def is_search_due(schedule: Schedule, last: Search, context: RoundContext) -> bool:
    """A search waits for a round without training, unless every round trains."""
    if context.is_training_round and not schedule.is_training_continuous:
        return False
    label_count = min(SEARCH_LABEL_COUNTS[0] + last.assigned_estimate, SEARCH_LABEL_COUNTS[1])
    return context.assigned_estimate - last.assigned_estimate > label_count
