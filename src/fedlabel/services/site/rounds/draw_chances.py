"""Attaches to each drawn frame the probability with which it got a slot. No round reads it."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fedlabel.core.ledger import Draw
from fedlabel.core.state import PublicState
from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.decisions import compute_defect_probabilities
from fedlabel.learning.settings import export_classifier
from fedlabel.services.site.rounds.draws import UnitChances
from fedlabel.storage.pool.interface import DrawChance, Frame


def compute_slot_probabilities(
    chances: UnitChances, pick_rows: np.ndarray, drawn_rows: np.ndarray, kept_count: int
) -> np.ndarray:
    """Return each listed unit's probability of a slot, given the other units' random values.

    The first `kept_count` of `drawn_rows` got a slot. As in priority sampling, the rate of fillers
    is the key of the first one without a slot, whatever the noisy stages of its search were.
    """
    is_pick, is_kept = np.isin(drawn_rows, pick_rows), np.arange(len(drawn_rows)) < kept_count
    probabilities, keys = chances.probabilities, chances.filler_keys[drawn_rows]
    if len(kept_keys := keys[is_kept & ~is_pick]):
        rate = keys[~is_kept][0] if kept_count < len(keys) else kept_keys[-1]
        fillers = np.minimum(1, rate * chances.filler_weights)
        return np.asarray(probabilities + (1 - probabilities) * fillers)
    if not 0 < kept_count < len(pick_rows):
        return probabilities
    priorities = chances.pick_priorities
    is_tied = priorities == (cutoff := priorities[drawn_rows[kept_count - 1]])
    tied_share = is_tied[drawn_rows[:kept_count]].sum() / is_tied[pick_rows].sum()
    return np.asarray(probabilities * np.where(is_tied, tied_share, priorities > cutoff))


def attach_chances(
    public: PublicState,
    chances: UnitChances,
    listing_rates: np.ndarray,
    pick_rows: np.ndarray,
    draw: Draw,
    frames: Sequence[Frame],
) -> tuple[Frame, ...]:
    """`listing_rates` are the probabilities with which the tails listed the units of `chances`."""
    if not frames:
        return ()
    rows = chances.units.searchsorted(draw.units)
    probabilities = listing_rates * compute_slot_probabilities(
        chances, pick_rows, rows, len(frames)
    )
    eligible_count = round(np.sum(1 / listing_rates[probabilities > 0]))
    scores: list[float | None] = [None] * len(frames)
    if public.published_lineage.version:
        features = np.stack([frame.features for frame in frames])
        predicted = predict_probabilities(export_classifier(public), features)
        scores = compute_defect_probabilities(predicted).tolist()
    return tuple(
        replace(frame, chance=DrawChance(probabilities.item(row), score, eligible_count))
        for frame, row, score in zip(frames, rows.tolist(), scores, strict=False)
    )
