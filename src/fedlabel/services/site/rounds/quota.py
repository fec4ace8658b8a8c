"""The `site-quota` baseline: each site picks alone, with a quota by its expert count."""

import math

import numpy as np
from msgspec.structs import replace

from fedlabel.core.federation import Federation
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import Tails
from fedlabel.core.state import PublicState
from fedlabel.storage.pool.interface import Scan

_MAX_SCORE = 1e4
_BIN_COUNT = 128
_REFINEMENT_COUNT = 5


def _compute_cumulative_shares(federation: Federation, site_name: str) -> np.ndarray:
    """Return the share of all experts before the site, and that including it."""
    counts = np.cumsum([0, *(member.expert_count for member in federation.members)])
    index = federation.site_names.index(site_name)
    return np.asarray(counts[index : index + 2] / max(1, counts[-1]))


async def find_local_tails(
    federation: Federation, site_name: str, scan: Scan, query: DrawQuery
) -> Tails:
    """Return the thresholds above which the site holds its quota of each stratum's tail."""
    quotas = query.tail_counts * np.diff(_compute_cumulative_shares(federation, site_name))
    lower_bounds, width = np.full(len(quotas), -_MAX_SCORE), 2 * _MAX_SCORE
    for _ in range(_REFINEMENT_COUNT):
        width /= _BIN_COUNT
        edges = lower_bounds[:, None] + width * np.arange(_BIN_COUNT)
        counts = await scan.count_bins(edges.astype(np.float32))
        has_quota = np.cumsum(counts[:, :0:-1], axis=1) >= quotas[:, None]
        lower_bounds += width * has_quota.sum(axis=1)
    return replace(query.tails, min_scores=lower_bounds.astype(np.float32))


def select_rows(
    public: PublicState,
    site_name: str,
    query: DrawQuery,
    uniforms: np.ndarray,
    probabilities: np.ndarray,
) -> np.ndarray:
    """Return a sample of the site's quota of rows, in proportion to `probabilities`."""
    shares = _compute_cumulative_shares(public.get_federation(), site_name)
    offset = public.round_index * math.sqrt(2) % 1  # Shared by the sites, it rounds without bias.
    count = int(np.diff(np.floor(shares * query.pick_count + offset)).item())
    return np.argsort(uniforms / np.maximum(probabilities, 1e-12))[:count]
