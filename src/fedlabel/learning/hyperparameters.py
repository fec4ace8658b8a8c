"""Every tuned value of the default learner. journal/running-means.md has the measurements.

Time is counted in epochs. An epoch is `epoch_label_count` labels, or all labels while there are
fewer, so that the learner behaves alike with one version a day and with 48.
"""

from collections.abc import Mapping
from typing import Annotated

import msgspec

from fedlabel.errors import InvalidInputError

_Share = Annotated[float, msgspec.Meta(ge=0.001, le=0.95)]
_Factor = Annotated[float, msgspec.Meta(ge=0.1, le=10)]
_Weight = Annotated[float, msgspec.Meta(ge=0, le=100)]
_Logit = Annotated[float, msgspec.Meta(ge=-20, le=20)]
_Count = Annotated[float, msgspec.Meta(ge=1, le=1e6)]


class Hyperparameters(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`learner_options` in the federation file can set each field."""

    # How labels spend their privacy budget. A rate is the hazard in one epoch.
    learning_rate: _Factor = 1.0
    """Multiplies all rates. Higher values follow new labels sooner, with more noise."""
    epoch_label_count: _Count = 2000
    step_label_count: _Count = 100
    """A batch gets one label sum for each full multiple of this many labels."""
    candidate_rate: _Factor = 0.9
    """Of the positives of a candidate component."""
    growth_rate_factor: _Factor = 2.0
    """A confirmed component's rate is this multiple of the relative growth of its labels."""
    min_positive_rate: _Factor = 0.2
    negative_rate: _Factor = 0.5
    gradient_rate: _Factor = 0.8
    count_share: _Share = 0.07
    """Of the training budget, for the counts that measure purities, biases and wrong labels."""
    retained_epoch_count: _Count = 10

    # The classifier.
    easy_positive_logit: _Logit = 5.5
    hard_negative_logit: _Logit = -1.5
    """Labels on the correct side of these logits contribute exponentially less."""
    negative_weight: _Weight = 1.0
    candidate_negative_weight: _Weight = 0.7
    """The multiples of the hard negatives' mean that are subtracted from the positives' mean."""
    negative_signal_power: _Share = 0.015
    """The prior squared norm of that mean."""
    min_positive_projection: _Logit = 0.3
    """In deviations. Positives below it keep their budget, so opposite modes do not cancel."""
    gradient_gain: _Weight = 40.0
    """The step size of the gradient descent, which only embeddings of few features get."""
    recency_weight: _Share = 0.3
    """New information replaces this multiple of itself in a confirmed component."""
    candidate_decay: _Factor = 0.3
    """The rate at which a candidate forgets, so that wrong labels do not accumulate."""
    confirmation_confidence: _Share = 0.55
    confirmation_label_count: _Count = 6
    confirmation_separation: _Factor = 1.8
    """A candidate is confirmed once it exceeds all three."""
    max_component_count: _Count = 7
    """For each class, with its candidate."""
    min_separation: _Factor = 1.2
    """The prior distance of a class from the pool along a noisy direction, in deviations."""
    prior_signal_power: _Factor = 0.3
    """Of the Wiener filter, relative to the noise."""
    prior_norm_weight: _Weight = 5.0
    """The signal that a component's direction still misses shows in the norm of its frames."""
    learned_norm_gain: _Weight = 3.0
    bias_prior_count: _Count = 12

    # Selection.
    novelty_exponent: _Factor = 0.55
    """The prior defect rate is a unit's novelty quantile to the negative of this power."""
    novelty_weight: _Weight = 2.3
    """Of that log rate, against the likelihood ratio of an uncertain component."""
    stratum_norm_weight: _Weight = 0.4
    """The linear stand-in for novelty in the strata of uncertain components."""
    new_mode_pick_weight: _Factor = 0.35
    """Of a known class's candidate, relative to that of an unknown class."""
    exploration_share: _Share = 0.3
    claimed_projection: _Factor = 5.0
    """In deviations. Beyond it, only a confirmed component's own group may pick a unit."""
    min_purity: _Share = 0.1
    """No component's picks are assumed to hold a smaller share of its class."""
    sufficient_label_count: _Count = 200
    """From here on, a component picks at its boundary, and half as many units."""
    max_fetched_count: _Count = 40_000
    """The units that all sites together fetch from the tails and score with the full model."""
    strata_epoch_count: _Factor = 0.2
    """New strata cost a scan of the pool and one more exchange."""
    region_test_share: Annotated[float, msgspec.Meta(ge=0, le=0.9)] = 0.7
    """The most of a batch that tests of the index's regions take. With 0, no index is fitted."""
    # Off by default: it finds defects that are not outliers on days with experts on call, but
    # its cost in round time and quality there is not measured. Set 0.7 to look for such defects.
    # See journal/allowance-with-blanks.md.
    on_call_test_share: Annotated[float, msgspec.Meta(ge=0, le=0.9)] = 0.0
    """It replaces `region_test_share` on those days."""
    # Off by default: smaller first batches save a few hundred labels, but every model comes later.
    # Set it if labels cost more than time. See journal/batch-learner.md.
    ramp_days: Annotated[float, msgspec.Meta(ge=0, le=365)] = 0.0


def parse_hyperparameters(options: Mapping[str, float]) -> Hyperparameters:
    try:
        return msgspec.convert(dict(options), Hyperparameters)
    except msgspec.ValidationError as error:
        names = ", ".join(Hyperparameters.__struct_fields__)
        raise InvalidInputError(f"invalid learner option: {error}; choose from {names}") from error
