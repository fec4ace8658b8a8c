"""Checks each message in a site's log against its charges and its noise."""

import hashlib
import math

import numpy as np

from fedlabel.core import codec
from fedlabel.core.federation import Federation
from fedlabel.core.masks import MaskingKey
from fedlabel.core.noise import compute_share_std
from fedlabel.learning.selection.threshold import HistogramQuery
from fedlabel.learning.training.interface import LabelQuery
from fedlabel.services.protocol.entries import Entry, Query, ReservationQuery, Step
from fedlabel.services.site.contributions import sum_labels
from fedlabel.services.site.ledger import UnitCharges
from fedlabel.services.site.records import Contribution, EntryRecord, SiteRecord
from fedlabel.services.site.state import SiteState, apply_record, get_budget_day, prepare_action
from fedlabel.tools.audit.charges import ChargeReplay

_MAX_DEVIATION_STDS = 6
_RECOMPUTATION_TOLERANCE = 1e-2
"""Relative. Another BLAS build may round a label's factors differently."""


def remove_masks(
    masking_key: MaskingKey, message: np.ndarray, entry: Entry, federation: Federation
) -> np.ndarray:
    """Return the noisy int64 vector in the `message` that the owner of `masking_key` sent."""
    public_keys = [member.masking_key for member in federation.members]
    zeros = np.zeros(len(message), np.int64)
    masks = masking_key.mask_vector(zeros, public_keys, codec.compute_digest(entry))
    vector: np.ndarray = (message - masks).view(np.int64)
    return vector


class LogAuditor:
    """Give it every record after `state`, in order."""

    def __init__(self, state: SiteState, masking_key: MaskingKey) -> None:
        self.state = state
        self.charges = ChargeReplay(state)
        self.message_digests: dict[int, str] = {}
        """The SHA-256 of the stored answer to each entry index."""
        self._masking_key = masking_key
        self._violations: list[str] = []
        self._noise_count, self._noise_square_sum = 0, 0.0

    def check_record(self, record: SiteRecord) -> None:
        state = (
            prepare_action(self.state, record) if isinstance(record, EntryRecord) else self.state
        )
        self.charges.add_record(state.public, record)
        if (
            isinstance(record, EntryRecord)
            and record.contribution
            and isinstance(record.entry.action, Step)
        ):
            query, federation = record.entry.action.query, state.public.get_federation()
            vector = self._open_message(record, federation)
            if not _matches_charges(state, query, record.contribution, vector):
                self._violations.append(
                    f"the message for entry {record.entry.index} does not match its charges"
                )
            self._record_noise(record, query, federation)
        self.state = apply_record(self.state, record)

    def list_violations(self) -> list[str]:
        violations = self._violations + self.charges.list_violations()
        deficit = self._noise_count - self._noise_square_sum
        if deficit > _MAX_DEVIATION_STDS * math.sqrt(2 * self._noise_count):
            ratio = self._noise_square_sum / self._noise_count
            violations.append(f"the noise has {ratio:.1%} of the required variance")
        return violations

    def _open_message(self, record: EntryRecord, federation: Federation) -> np.ndarray:
        """Return the message without its masks and its noise."""
        index = record.entry.index
        if index in self.message_digests:
            self._violations.append(f"entry {index} was answered twice")
        self.message_digests[index] = hashlib.sha256(record.message.tobytes()).hexdigest()
        noisy_vector = remove_masks(self._masking_key, record.message, record.entry, federation)
        vector: np.ndarray = noisy_vector - record.noise
        return vector

    def _record_noise(self, record: EntryRecord, query: Query, federation: Federation) -> None:
        if not isinstance(query, ReservationQuery):
            standardized = record.noise / compute_share_std(federation.honest_site_count)
            self._noise_count += len(standardized)
            self._noise_square_sum += float(standardized @ standardized)
        elif record.noise.min() < 0:
            self._violations.append(f"the pad for entry {record.entry.index} is negative")


def _matches_charges(
    state: SiteState, query: Query, contribution: Contribution, vector: np.ndarray
) -> bool:
    """Return whether the units that paid for a step account for its `vector`."""
    if isinstance(query, LabelQuery):
        return _matches_label_charges(state, query, contribution, vector)
    unit_count = len((contribution.search_charges or UnitCharges()).units)
    if isinstance(query, ReservationQuery):
        total = get_budget_day(state, query.budget_day).assigned_count + unit_count
        return bool(vector[0] == total)
    if not isinstance(query, HistogramQuery):
        return True
    is_histogram = vector.min() >= 0 and not np.any(vector % query.weight)
    return bool(is_histogram and (query.is_broad or vector.sum() == unit_count * query.weight))


def _matches_label_charges(
    state: SiteState, query: LabelQuery, contribution: Contribution, vector: np.ndarray
) -> bool:
    expected_vector, expected_charges = sum_labels(state, query, contribution.new_labels)
    recorded = np.zeros(len(expected_charges), np.int64)
    recorded[contribution.label_rows] = contribution.label_charges
    max_error = _RECOMPUTATION_TOLERANCE * math.sqrt(expected_charges.sum(dtype=float))
    return bool(
        np.linalg.norm(vector - expected_vector) <= max_error
        and np.all(np.abs(np.sqrt(recorded) - np.sqrt(expected_charges)) <= max_error)
    )
