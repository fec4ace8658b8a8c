"""Conversion between the (epsilon, delta) cap and integer charges.

Every Gaussian sum has honest noise of standard deviation `NOISE_STD`, so a unit that adds the
integer vector v pays rho = |v|^2 / (2 NOISE_STD^2). The ledger stores the exact integer |v|^2,
called a charge. All sums together are as private as one Gaussian sum with their total rho.
docs/privacy.md has the argument.
"""

import bisect
import enum
import functools
import math

import numpy as np
import scipy

from fedlabel.core.federation import PrivacySettings

NOISE_STD = 2**24
MAX_STEP_CHARGE = 2**59
"""With `MAX_UNIT_COUNT` contributions of this charge, a sum and its noise still fit in int64."""
MAX_UNIT_COUNT = 2**33
SLOT_DELTA_SHARE = 0.2
"""The rest of delta covers the Gaussian noise."""
FULL_WEIGHT = 1024
"""A label adds its weight times an integer vector, and pays as if it had this weight."""
MAX_FILLER_WEIGHT = FULL_WEIGHT // 256

_CHARGE_PER_RHO = 2 * NOISE_STD**2
_GRID_SIZE = 2**30
"""A cap is a multiple of its inverse, so that the last bit of a logarithm changes no budget."""
_DELTA_MARGIN = 1e-8
"""Relative. It covers rounding errors, and the difference of discrete from continuous noise."""
_ORDERS = 1 + np.geomspace(1e-2, 1e5, 2000)


class Purpose(enum.StrEnum):
    """Each purpose has its own budget. `SLOTS` also covers a unit's effect on other labels."""

    STATISTICS = "statistics"
    TAILS = "tails"
    SLOTS = "slots"
    TRAINING = "training"


BUDGET_PERCENTAGES = {
    Purpose.STATISTICS: 12,
    Purpose.TAILS: 11,
    Purpose.SLOTS: 11,
    Purpose.TRAINING: 66,
}


def rho_to_charge(rho: float) -> int:
    """Return the largest charge that costs at most `rho`."""
    return math.floor(rho * _CHARGE_PER_RHO)


def charge_to_rho(charge: int) -> float:
    return charge / _CHARGE_PER_RHO


@functools.cache
def _compute_epsilon_offsets(settings: PrivacySettings) -> np.ndarray:
    """Return epsilon minus the Renyi divergence at each order (Canonne, Kamath, Steinke 2020)."""
    delta = settings.delta * (1 - SLOT_DELTA_SHARE)
    offsets: np.ndarray = np.log1p(-1 / _ORDERS) - np.log(delta * _ORDERS) / (_ORDERS - 1)
    return offsets


@functools.cache
def compute_renyi_cap(settings: PrivacySettings) -> tuple[float, float]:
    """Return the order that admits the largest rho under the cap, and that rho."""
    rhos = (settings.epsilon - _compute_epsilon_offsets(settings)) / _ORDERS
    index = int(rhos.argmax())
    return float(_ORDERS[index]), math.floor(rhos[index] * _GRID_SIZE) / _GRID_SIZE


def _is_within_cap(rho: float, epsilon: float, settings: PrivacySettings) -> bool:
    """Evaluate the exact privacy curve of one Gaussian sum (Balle and Wang 2018)."""
    first, second = scipy.special.log_ndtr(
        np.array([rho - epsilon, -rho - epsilon]) / (2 * rho) ** 0.5
    )
    delta = math.exp(first) - math.exp(epsilon + second)
    return delta <= settings.delta * (1 - SLOT_DELTA_SHARE - _DELTA_MARGIN)


@functools.cache
def compute_rho_cap(settings: PrivacySettings) -> float:
    if settings.accounting != "gaussian":
        return compute_renyi_cap(settings)[1]

    def exceeds_cap(numerator: int) -> bool:
        return not _is_within_cap(numerator / _GRID_SIZE, settings.epsilon, settings)

    return bisect.bisect_left(range(1, _GRID_SIZE**2), True, key=exceeds_cap) / _GRID_SIZE


def compute_budgets(settings: PrivacySettings) -> dict[Purpose, int]:
    """Return each unit's lifetime budget for each purpose, as a charge."""
    total = rho_to_charge(compute_rho_cap(settings))
    return {purpose: total * percent // 100 for purpose, percent in BUDGET_PERCENTAGES.items()}


def compute_epsilon(charge: int, settings: PrivacySettings) -> float:
    """Return the epsilon of the smallest cap whose total budget covers `charge`."""
    if not (rho := charge_to_rho(charge)):
        return 0.0
    if settings.accounting != "gaussian":
        return max(0.0, float(np.min(_ORDERS * rho + _compute_epsilon_offsets(settings))))
    step = settings.epsilon / _GRID_SIZE
    return step * bisect.bisect_left(
        range(_GRID_SIZE << 16), True, key=lambda index: _is_within_cap(rho, index * step, settings)
    )
