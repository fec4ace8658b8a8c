"""The two queries that can be the last step of a round. Neither has a vector."""

from typing import Literal

import msgspec
import numpy as np

from fedlabel.core.accounting import FULL_WEIGHT, MAX_FILLER_WEIGHT
from fedlabel.core.federation import Federation
from fedlabel.core.mechanisms.sums import Tails
from fedlabel.core.noise import NoiseSource
from fedlabel.core.refusals import require

MAX_SLOT_COUNT = 50_000
MAX_GROUP_COUNT = 10_000

Padding = Literal["fillers", "blanks", "none"]
"""What takes the slots that the picks leave. Only manual rounds have "none"."""


class SiteSlots(msgspec.Struct, frozen=True):
    """One site's public part of a draw."""

    slot_count: int
    claim_allowance: int
    """The frames that the site's experts may claim in one UTC day."""
    draw_allowance: int
    """The frames that all draws of this UTC day may queue at the site."""
    filler_weight: int = 0
    """Out of `FULL_WEIGHT`."""
    wait_seconds: int | None = None
    """For an optional site: this long after the draw, the batch can close without it."""


class _EmptyQuery(msgspec.Struct, frozen=True):
    def get_length(self) -> int:
        return 0

    def draw_noise(self, source: NoiseSource, federation: Federation) -> np.ndarray:
        return np.zeros(0, np.int64)


class DrawQuery(_EmptyQuery, frozen=True, tag="draw"):
    """Each of `sites` draws its picks from `tails` and stores its slots. The commit queues them."""

    padding: Padding
    sites: dict[str, SiteSlots]
    day: int
    tails: Tails
    tail_counts: np.ndarray
    """The estimated size of each stratum's tail. Only `site-quota` allocation reads it."""
    pick_count: float
    """The expected picks of all sites. No promise and no privacy bound depends on it."""
    group_limits: tuple[int, ...] = ()
    """With fillers, a site's mean number of full-weight picks in each group from group 1 on."""
    reserved_count: int | msgspec.UnsetType = msgspec.UNSET
    """Those of each site's slots that its operators' requests can take."""

    @property
    def max_slot_count(self) -> int:
        return max((site.slot_count for site in self.sites.values()), default=0)

    def validate(self) -> None:
        self.tails.validate()
        group_count = len(self.group_limits)
        require(group_count <= MAX_GROUP_COUNT, f"a draw cannot limit {group_count} groups")
        require((self.reserved_count or 0) >= 0, "a draw cannot reserve a negative count")
        for name, site in self.sites.items():
            require(
                0 < site.slot_count <= MAX_SLOT_COUNT
                and 0 <= site.draw_allowance <= site.claim_allowance > 0
                and (self.padding == "fillers") <= site.filler_weight <= MAX_FILLER_WEIGHT,
                f"site {name!r} has invalid slots, allowances or weight of {FULL_WEIGHT}: {site}",
            )


class ConfirmationQuery(_EmptyQuery, frozen=True, tag="confirmation"):
    """Ends a round that picks nothing. Its empty reply shows that the site accepts the round."""

    def validate(self) -> None:
        """It has no parameters."""


FinalQuery = DrawQuery | ConfirmationQuery
