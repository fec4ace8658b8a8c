"""An example strategy: review the likeliest defects, and explore in every second round.

Install this package beside fedlabel on every site server and coordinator, then set
`strategy = "likely-defect"` in the federation file.
"""

from dataclasses import dataclass

from fedlabel.learning.interface import LearnerSettings, LearnerState, RoundContext
from fedlabel.learning.model.encoder import Encoder
from fedlabel.learning.model.scorer import Scorer
from fedlabel.learning.selection import scorers
from fedlabel.learning.training.components import Components
from fedlabel.learning.training.state import read_section


@dataclass(frozen=True)
class LikelyDefectStrategy:
    settings: LearnerSettings

    def create_scorer(self, state: LearnerState, context: RoundContext) -> Scorer:
        encoder, components = read_section(state, Encoder), read_section(state, Components)
        if context.round_index % 2 == 0:
            return scorers.create_exploration_scorer(encoder, components, band=2)
        logits = scorers.get_logit_columns(components)
        normal, defects = logits[:, :1], logits[:, 1:]
        return scorers.assemble_scorer(encoder, [defects, normal], head_weights=[1, -1])
