"""An example strategy: review the likeliest defects of each component, and some random frames.

Install this package beside fedlabel on every site server and coordinator, then set
`strategy = "likely-defect"` in the federation file.
"""

import numpy as np

from fedlabel.learning.selection.public_model import PublicModel
from fedlabel.learning.selection.strategies import MarginStrategy

DEFECT_SHARE = 0.7


class LikelyDefectStrategy(MarginStrategy):
    """It inherits a group of random normal frames, followed by one group for each component."""

    def transform_logits(self, logits: np.ndarray) -> np.ndarray:
        return logits

    def allocate_picks(self, model: PublicModel, count: float, class_limit: float) -> np.ndarray:
        counts = super().allocate_picks(model, DEFECT_SHARE * count, class_limit)
        counts[0] += (1 - DEFECT_SHARE) * count
        return counts
