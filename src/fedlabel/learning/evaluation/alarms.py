"""A model's verdicts on the packs of a sample."""

from typing import NamedTuple

import numpy as np

from fedlabel.learning.evaluation.strata import PackSample
from fedlabel.learning.model.decisions import convert_to_log_odds


class Alarms(NamedTuple):
    """One element for each row of a `PackSample`."""

    defects: np.ndarray
    """The likeliest defect class of the pack's most suspect frame."""
    ranks: np.ndarray
    is_alarm: np.ndarray

    @property
    def predictions(self) -> np.ndarray:
        return np.asarray(self.defects * self.is_alarm)

    def match_count(self, other: "Alarms") -> "Alarms":
        """Move the thresholds so that there are as many alarms as `other` has."""
        return self._replace(is_alarm=self.ranks <= other.ranks[other.is_alarm].max(initial=0))


def compute_margins(class_scores: np.ndarray, thresholds: np.ndarray) -> np.ndarray:
    """Subtract one of `thresholds` from each column of `compute_class_scores`, in log odds."""
    return np.asarray(class_scores[:, : len(thresholds)] - convert_to_log_odds(thresholds))


def find_alarms(sample: PackSample, margins: np.ndarray) -> Alarms:
    highest = margins.max(axis=1)
    return Alarms(1 + margins.argmax(axis=1), sample.compute_ranks(highest), highest >= 0)
