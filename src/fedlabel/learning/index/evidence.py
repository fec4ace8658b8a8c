"""What the labels of a region's tests say about it, and which regions to test next.

The noise hides one label, so a test picks several units that likely share a class.
"""

import numpy as np

PURITIES = np.array([0.2, 0.55, 0.9])
"""The hypotheses about a region: this share of its units has one class, and the rest is normal."""
FIRST_PICK_COUNT, FOLLOW_UP_PICK_COUNT = 3.0, 9.0
MIN_PROBABILITY = 0.002
"""A region that is less likely to hold a defect is not tested."""
_NAMING_PROBABILITY = 0.97
_PURITY_PRIORS = np.array([0.3, 0.3, 0.4])
_FOLLOW_UP_PROBABILITY = 0.2
_ERROR_RATE = 0.02
_MAX_LABEL_COUNT = 64
_NEIGHBOUR_COSINE = 0.75
"""Between the means of two regions that may hold the same unknown class."""
_MIN_PICK_COUNT = 0.5


def create_log_likelihoods(region_count: int, class_count: int) -> np.ndarray:
    """They are relative to a normal region, by region, defect class and purity."""
    return np.zeros((region_count, class_count - 1, len(PURITIES)))


def _compute_count_likelihoods(counts: np.ndarray, means: np.ndarray, std: float) -> np.ndarray:
    """Return the log likelihoods of a Poisson count with Gaussian noise, up to a constant."""
    values = np.arange(_MAX_LABEL_COUNT)
    log_factorials = np.cumsum(np.log(np.maximum(values, 1)))
    logs = values * np.log(means[..., None]) - means[..., None] - log_factorials
    return np.asarray(np.logaddexp.reduce(logs - ((counts[..., None] - values) / std) ** 2 / 2, -1))


def compute_log_likelihoods(
    pick_counts: np.ndarray, label_counts: np.ndarray, count_std: float
) -> np.ndarray:
    """`label_counts` has a row for each region, with a noisy count for each class."""
    means, counts = pick_counts[:, None, None], label_counts[..., None]
    purities = np.append(_ERROR_RATE / (label_counts.shape[1] - 1), PURITIES)
    logs = _compute_count_likelihoods(counts[:, 1:], means * purities, count_std)
    logs += _compute_count_likelihoods(counts[:, :1], means * (1 - purities), count_std)
    return np.asarray(logs[..., 1:] - logs[..., :1])


def compute_posteriors(prior_odds: np.ndarray, log_likelihoods: np.ndarray) -> np.ndarray:
    """Return the probability of each hypothesis. The rest is that of a normal region."""
    priors = prior_odds[:, None, None] * _PURITY_PRIORS / log_likelihoods.shape[1]
    odds = priors * np.exp(np.minimum(log_likelihoods, 200))
    return np.asarray(odds / (1 + odds.sum(axis=(1, 2), keepdims=True)))


def estimate_named_purities(posteriors: np.ndarray) -> np.ndarray:
    """Return each region's expected share of each defect class, or 0 unless that is certain."""
    return np.asarray((posteriors @ PURITIES) * (posteriors.sum(axis=2) > _NAMING_PROBABILITY))


def compute_priorities(posteriors: np.ndarray) -> np.ndarray:
    """Weigh the probabilities by the squared purity, with which a test's evidence grows."""
    return np.asarray(posteriors.sum(axis=1) @ PURITIES**2 / (_PURITY_PRIORS @ PURITIES**2))


def plan_picks(
    posteriors: np.ndarray, directions: np.ndarray, max_count: float, class_limit: float
) -> np.ndarray:
    """Return each region's expected picks, which are at most `max_count` in all.

    No class expects more than `class_limit`, and no region has more together with its neighbours,
    by the unit vectors `directions`. First tests get half of that, as they expect almost none.
    """
    priorities, purities = compute_priorities(posteriors), posteriors @ PURITIES
    is_neighbour = directions @ directions.T > _NEIGHBOUR_COSINE
    counts = np.zeros(len(priorities))
    first_limit = max(class_limit / 2, min(class_limit, FIRST_PICK_COUNT))
    for row in np.argsort(-priorities, kind="stable")[: np.sum(priorities > MIN_PROBABILITY)]:
        is_follow_up = posteriors[row].sum() > _FOLLOW_UP_PROBABILITY
        count = min(
            FOLLOW_UP_PICK_COUNT if is_follow_up else FIRST_PICK_COUNT,
            max_count - counts.sum(),
            (class_limit if is_follow_up else first_limit) - counts @ is_neighbour[row],
            np.min((class_limit - counts @ purities) / (purities[row] + 1e-9)),
        )
        counts[row] = count * (count > _MIN_PICK_COUNT)
    return counts
