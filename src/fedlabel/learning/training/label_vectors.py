"""What one label adds to a label sum.

The noise of a sum does not depend on its number of labels. So a label spends its budget over many
versions, together with later labels, and its remaining budget is all the state that it needs.
"""

import math
from typing import NamedTuple

import numpy as np

from fedlabel.core.contribution import OuterProduct
from fedlabel.learning.hyperparameters import Hyperparameters
from fedlabel.learning.interface import LabelBatch, LearnerSettings
from fedlabel.learning.model.classifier import compute_softmax
from fedlabel.learning.model.components import Components
from fedlabel.learning.model.embedding import compute_squared_norms, normalize_rows
from fedlabel.learning.rates import MAX_RATE, compute_counted_share
from fedlabel.learning.training.search import SearchStep, compute_amplitudes
from fedlabel.learning.training.statistics import MASS_GAIN

SURGE_SHARE = 0.05
"""Of the training budget, once, for a defect label that no confirmed component explains."""
_CANDIDATE_BOUNDARY_STDS = 3.5
_CANDIDATE_SLOPE = 3.0
_CANDIDATE_HARDNESS = 0.5
"""A candidate predicts nothing, so its negatives are weighted as if it had this boundary."""
_ATYPICAL_STDS = 1.5
"""A label this close to the pool's mean along all components of its class is assumed wrong."""
_ORDINARY_STDS, _ORDINARY_ERROR_WEIGHT = 2.6, 0.1
"""A full site cuts the picks along no component first, so their number must hardly show."""
_MIN_PLAUSIBLE_LOGIT = -4.0
"""A defect label with a lower logit is likelier wrong than misclassified."""
_MAX_NEGATIVE_LOGIT = 4.0
"""A negative with a higher logit is wrong, or lies behind the class, where no turn excludes it."""
_MAX_LOGIT = 60
_SATURATED_RESIDUAL = 0.6
_MODE_SLOPE = 1.5
"""Of a positive's log weight, for each deviation below `min_positive_projection`."""
_MIN_MODE_WEIGHT = 0.4
"""Its minimum for an insignificant direction. With few features, noise can block a whole class."""
_EXPOSURE_GAIN = 0.3
_LABEL_NOISE_PROBABILITY = 0.03
"""A label whose predicted probability is below this says little about the bias."""


class StepPlan(NamedTuple):
    """The public inputs of one label sum."""

    components: Components
    step_size: float
    """In epochs."""
    positive_rates: np.ndarray
    has_gradient: np.ndarray
    """For each component. Means suffice unless the embedding has columns that are not whitened."""
    significances: np.ndarray
    is_expanded: bool
    search_step: SearchStep
    error_rate: float
    settings: LearnerSettings
    parameters: Hyperparameters

    def compute_count_amplitude(self) -> float:
        """Return that of a new label. It decays so that all steps cost `count_share`."""
        share = self.parameters.count_share * -math.expm1(-MAX_RATE * self.step_size)
        return math.sqrt(2 * self.settings.training_rho * share)

    def compute_surge_amplitude(self) -> float:
        return math.sqrt(2 * self.settings.training_rho * SURGE_SHARE)


class LabelSum(NamedTuple):
    """The first three fields are in noise standard deviations, and the others in labels."""

    positives: np.ndarray
    negatives: np.ndarray
    gradients: np.ndarray
    """By the weights and the bias, followed by a row with their mass."""
    label_counts: np.ndarray
    bias_gradients: np.ndarray
    bias_curvatures: np.ndarray
    error_counts: np.ndarray
    """The atypical defect labels, and their expected number if all labels were wrong."""
    surge_count: float
    """The new defect labels that no confirmed component explains, unless counted as examples."""
    example_totals: np.ndarray
    """In noise standard deviations. They take the place of the candidates' `bias_curvatures`."""


def _mark_nearest(logits: np.ndarray, classes: np.ndarray) -> np.ndarray:
    """Return whether each component has the highest logit of its class."""
    is_nearest, rows = np.zeros(logits.shape, np.bool_), np.arange(len(logits))
    for class_index in np.unique(classes):
        columns = np.flatnonzero(classes == class_index)
        is_nearest[rows, columns[logits[:, columns].argmax(axis=1)]] = True
    return is_nearest


def _compute_residuals(logits: np.ndarray, is_own: np.ndarray) -> np.ndarray:
    """Return the softmax residuals, with a norm of at most 1."""
    probabilities = compute_softmax(logits)[:, 1:]
    own = probabilities * is_own
    residuals = own / (own.sum(axis=1, keepdims=True) + 1e-300) - probabilities
    own_logits = np.where(is_own, logits, -_MAX_LOGIT).max(axis=1) * is_own.any(axis=1)
    weights = np.exp(np.minimum(own_logits - _MIN_PLAUSIBLE_LOGIT, 0))
    weights /= np.maximum(np.linalg.norm(residuals, axis=1), _SATURATED_RESIDUAL)
    return np.asarray(residuals * weights[:, None])


def compute_label_vectors(
    plan: StepPlan, batch: LabelBatch, embedded: np.ndarray, ages: np.ndarray
) -> list[OuterProduct]:
    """A label is a positive of its class's nearest component, and a negative of other classes.

    Each label also subtracts what it would add if it were mislabeled, times the probability of
    that. So wrong labels cancel on average. `ages` are in epochs.
    """
    components, step_size, rates, has_gradient, *_, error_rate, settings, parameters = plan
    logits = np.clip(components.compute_logits(embedded), -_MAX_LOGIT, _MAX_LOGIT)
    classes = components.classes
    projections = components.standardize_logits(logits)
    is_own, is_nearest = batch.labels[:, None] == classes, _mark_nearest(logits, classes)
    rho = batch.remaining_rho * -math.expm1(-parameters.gradient_rate * step_size)
    residuals = _compute_residuals(logits, is_own) * np.sqrt(2 * rho)[:, None]
    residuals = residuals[:, has_gradient]

    # A label is also hard if the model confuses it with another defect class.
    own_logits = np.where(is_own, logits, 0).max(axis=1, keepdims=True, initial=0)
    other_logits = np.where(is_own, 0, logits).max(axis=1, keepdims=True, initial=0)
    logits -= np.where(is_own, other_logits, own_logits)
    class_error_rate = error_rate / (settings.class_count - 1)
    targets = is_nearest * np.where(is_own, 1, -class_error_rate / (1 - class_error_rate))

    usual_rho = settings.training_rho * np.exp(-np.outer(ages, rates))
    rho = np.where(is_own, batch.remaining_rho[:, None], usual_rho) * -np.expm1(-rates * step_size)
    log_weights = np.minimum(parameters.easy_positive_logit - logits, 0)
    shortfalls = np.maximum(parameters.min_positive_projection - projections, 0)
    min_weights = _MIN_MODE_WEIGHT * (1 - plan.significances) * plan.is_expanded
    mode_weights = np.maximum(np.exp(-_MODE_SLOPE * shortfalls), min_weights)
    positives = targets * np.exp(log_weights) * mode_weights * np.sqrt(2 * rho)

    boundary_logits = _CANDIDATE_SLOPE * (projections - _CANDIDATE_BOUNDARY_STDS)
    rivals = np.where(is_own, -np.inf, np.where(components.is_confirmed, logits, boundary_logits))
    is_rival = (np.arange(len(rates)) == rivals.argmax(axis=1)[:, None]) & ~is_own
    rho = batch.remaining_rho * -math.expm1(-parameters.negative_rate * step_size)
    rho *= np.where(batch.labels > 0, 0.25, 1)  # A defect is worth more as a positive.
    hardness = np.exp(np.minimum(rivals - parameters.hard_negative_logit, 0))
    hardness *= np.exp(np.minimum(_MAX_NEGATIVE_LOGIT - rivals, 0).clip(-_MAX_LOGIT))
    hardness *= np.where(components.is_confirmed, 1, _CANDIDATE_HARDNESS)
    negatives = hardness * np.sqrt(
        2 * rho[:, None] / np.maximum(compute_squared_norms(hardness), 1)
    )

    probabilities = 1 / (1 + np.exp(-logits))
    weights = (is_rival | is_own & is_nearest) / (
        1 + 2 * _LABEL_NOISE_PROBABILITY * np.cosh(logits)
    )
    is_ordinary = batch.is_drawn & (projections < _ORDINARY_STDS).all(axis=1)
    error_weights = np.where(is_ordinary, _ORDINARY_ERROR_WEIGHT, 1)
    indicators = 1.0 * (classes[:, None] == np.unique(classes[components.is_confirmed]))
    is_atypical = (projections > _ATYPICAL_STDS) @ indicators == 0
    is_member = is_own & is_nearest & ~components.is_confirmed
    directions, example_counts = compute_amplitudes(
        plan.search_step, batch, is_member, projections, embedded[:, -1:]
    )
    amplitudes = plan.compute_count_amplitude() * np.exp(-MAX_RATE * ages[:, None] / 2)
    counts = [
        targets,
        weights * (is_own - probabilities),
        # A candidate needs no curvature. With this sign, no other label can pass for an example.
        weights * 2 * probabilities * (1 - probabilities) - example_counts / amplitudes,
        error_weights * np.any(is_atypical & (is_own @ indicators > 0), axis=1),
        error_weights * is_atypical.sum(axis=1) * _EXPOSURE_GAIN / (settings.class_count - 1),
    ]
    # A label whose direction a search measures has no budget for anything else.
    is_usual = directions.sum(axis=1, keepdims=True) == 0
    is_surge = (
        is_member.any(axis=1) & (ages == 0) & ((directions + example_counts).sum(axis=1) == 0)
    )
    # Other labels would be mistaken for those that a search measures, so they wait for its end.
    positives *= ~(plan.search_step.is_starting | plan.search_step.searches.columns.is_searching)
    columns = [positives * is_usual + directions, negatives * is_usual, residuals * is_usual]
    rows = np.pad(normalize_rows(embedded), ((0, 0), (0, 1)), constant_values=MASS_GAIN)
    return [
        OuterProduct(rows / math.hypot(1, MASS_GAIN), np.hstack(columns)),
        OuterProduct(rows[:, -1:], abs(columns[-1])),
        OuterProduct(amplitudes * is_usual, np.column_stack(counts)),
        OuterProduct(1.0 * is_surge[:, None], plan.compute_surge_amplitude() * is_surge[:, None]),
    ]


def read_label_sum(plan: StepPlan, total: np.ndarray) -> LabelSum:
    """Split the opened sum of `compute_label_vectors`."""
    size, gradient_count = len(plan.has_gradient), np.count_nonzero(plan.has_gradient)
    vectors, counts = np.split(total[:-1], [-3 * size - 2])
    vectors, masses = np.split(vectors / plan.settings.noise_std, [len(vectors) - gradient_count])
    vectors = vectors.reshape(-1, 2 * size + gradient_count)
    positives, negatives, residual_sums = np.hsplit(vectors, [size, 2 * size])
    gradients = np.zeros((len(vectors) + 1, size))
    gradients[:, plan.has_gradient] = np.vstack([residual_sums, masses])
    example_totals = -counts[2 * size : 3 * size] / plan.settings.noise_std
    counts = counts * compute_counted_share(plan.step_size) / plan.compute_count_amplitude()
    label_counts, bias_gradients, curvatures = counts[:-2].reshape(3, size)
    return LabelSum(
        positives,
        negatives,
        gradients,
        label_counts,
        bias_gradients,
        curvatures / 2,
        counts[-2:] / [1, _EXPOSURE_GAIN],
        total[-1] / plan.compute_surge_amplitude(),
        example_totals,
    )
