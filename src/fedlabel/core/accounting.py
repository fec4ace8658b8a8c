"""Conversion between the (epsilon, delta) cap and integer charges.

Every Gaussian sum has honest noise of standard deviation `NOISE_STD`, so a unit that adds the
integer vector v has Renyi divergence `order * rho` with rho = |v|^2 / (2 NOISE_STD^2). The ledger
stores the exact integer |v|^2, called a charge. The cap is enforced at the single Renyi order that
is optimal for it. docs/privacy.md has the argument.
"""

import enum
import functools
import math

import numpy as np

from fedlabel.core.federation import PrivacySettings

NOISE_STD = 2**24
MAX_STEP_CHARGE = 2**59
"""With `MAX_UNIT_COUNT` contributions of this charge, a sum and its noise still fit in int64."""
MAX_UNIT_COUNT = 2**33
SLOT_DELTA_SHARE = 0.2
"""The rest of delta covers the conversion from Renyi DP."""
FULL_WEIGHT = 1024
"""A label adds its weight times an integer vector, and pays as if it had this weight."""
MAX_FILLER_WEIGHT = FULL_WEIGHT // 32

_CHARGE_PER_RHO = 2 * NOISE_STD**2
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
    """Return the order that admits the largest rho under the cap, and that rho.

    Rho is rounded down to a multiple of 2^-30, so that machines whose logarithms differ in the
    last bit derive equal budgets.
    """
    rhos = (settings.epsilon - _compute_epsilon_offsets(settings)) / _ORDERS
    index = int(rhos.argmax())
    return float(_ORDERS[index]), math.floor(rhos[index] * 2**30) / 2**30


def compute_budgets(settings: PrivacySettings) -> dict[Purpose, int]:
    """Return each unit's lifetime budget for each purpose, as a charge."""
    _, rho = compute_renyi_cap(settings)
    total = rho_to_charge(rho)
    return {purpose: total * percent // 100 for purpose, percent in BUDGET_PERCENTAGES.items()}


def compute_epsilon(charge: int, settings: PrivacySettings) -> float:
    """Return the epsilon of the smallest cap whose total budget covers `charge`."""
    epsilons = _ORDERS * charge_to_rho(charge) + _compute_epsilon_offsets(settings)
    return max(0.0, float(epsilons.min())) if charge else 0.0
