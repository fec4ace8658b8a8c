"""An example strategy: review the likeliest defects of each component, and some random frames.

Install this package beside fedlabel on every site server and coordinator, then set
`strategy = "likely-defect"` in the federation file.
"""

import numpy as np
from msgspec.structs import replace

from fedlabel.learning.selection.calibration import Allocation, UnitScores
from fedlabel.learning.selection.component_groups import allocate_by_component, score_by_component
from fedlabel.learning.selection.strategies import MarginStrategy
from fedlabel.learning.training.knowledge import Knowledge

DEFECT_SHARE = 0.7


class LikelyDefectStrategy(MarginStrategy):
    """It inherits one stratum for each component, and one for all other frames."""

    def score_units(self, knowledge: Knowledge, features: np.ndarray) -> UnitScores:
        frames = knowledge.analyze_frames(features)
        return score_by_component(knowledge, frames, peak_logit=4, excess_slope=0)

    def allocate_picks(self, knowledge: Knowledge, count: float, class_limit: float) -> Allocation:
        components, weights = knowledge.components, np.ones(len(knowledge.components.classes))
        defects = allocate_by_component(components, weights, DEFECT_SHARE * count, class_limit)
        # Frames that the model calls normal make up the difference, at random.
        return replace(defects, total_count=count, max_counts=defects.counts)
