"""Recomputes each unit's spend from a site's log, and checks each message against its charges.

The spend is accumulated here in plain dictionaries, without the ledger's tables. The site's state
machine supplies only the inputs of each step, and the balances at the oldest retained snapshot.
"""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np

from fedlabel import codec
from fedlabel.federation import Federation
from fedlabel.privacy.accounting import Purpose, compute_budgets, rho_to_charge
from fedlabel.privacy.noise import compute_share_std
from fedlabel.privacy.pads import compute_pad_charge
from fedlabel.protocol.cohorts import COHORT_PURPOSES
from fedlabel.protocol.entries import Closing, Entry, Query, ReservationQuery
from fedlabel.protocol.state import find_first_statistics_round
from fedlabel.secagg.masks import MaskingKey
from fedlabel.selection.threshold import HistogramQuery
from fedlabel.site.contributions import sum_labels
from fedlabel.site.ledger import LabelLedger, UnitCharges
from fedlabel.site.records import Contribution, EntryRecord, SiteRecord
from fedlabel.site.state import SiteState, apply_record, get_budget_day, prepare_action
from fedlabel.training.interface import LabelQuery

_UNKNOWN_UNIT = -1
"""Holds a maximum charge whose unit the log does not name."""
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
        self.message_digests: dict[int, str] = {}
        """The SHA-256 of the stored answer to each entry index."""
        self._masking_key = masking_key
        self._violations: list[str] = []
        # Keyed by unit hash, or by cohort for the purposes that all units pay.
        self._charges: dict[Purpose, Counter[int]] = defaultdict(Counter)
        self._released_units: dict[int, list[int]] = {}
        self._reserved_units: list[int] = []
        self._noise_count, self._noise_square_sum = 0, 0.0
        self._add_opening_balances(state)

    def check_record(self, record: SiteRecord) -> None:
        if isinstance(record, EntryRecord):
            action = record.entry.action
            if record.pin:
                self._charges[Purpose.CAPACITY] |= Counter(
                    {_UNKNOWN_UNIT: record.pin.max_capacity_charge}
                )
            if isinstance(action, Closing):
                for units in self._released_units.values():
                    units += self._reserved_units if action.releases_picks else []
                self._reserved_units = []
            elif record.contribution:
                state = prepare_action(self.state, record)
                vector = self._open_message(record, state.public.get_federation())
                if not self._charge_step(state, action.query, record.contribution, vector):
                    self._violations.append(
                        f"the message for entry {record.entry.index} does not match its charges"
                    )
                self._record_noise(record, action.query, state.public.get_federation())
        self.state = apply_record(self.state, record)

    def get_max_charges(self) -> dict[Purpose, int]:
        """Return the most that any unit has paid for each purpose."""
        charges = {purpose: max(self._charges[purpose].values(), default=0) for purpose in Purpose}
        if self.state.public.federation:
            # A refused pick pays for its count from its narrow search budget.
            limit = compute_budgets(self.state.public.federation.privacy)[Purpose.BUDGET]
            pads, narrow = self._charges[Purpose.BUDGET], self._charges[Purpose.NARROW_SEARCH]
            totals = [narrow[unit] + max(0, charge - limit) for unit, charge in pads.items()]
            charges[Purpose.NARROW_SEARCH] = max([charges[Purpose.NARROW_SEARCH], *totals])
            charges[Purpose.BUDGET] = min(charges[Purpose.BUDGET], limit)
        return charges

    def list_violations(self) -> list[str]:
        violations = list(self._violations)
        if self.state.public.federation:
            budgets = compute_budgets(self.state.public.federation.privacy)
            violations += [
                f"a unit paid {charge} for {purpose}, above the budget of {budgets[purpose]}"
                for purpose, charge in self.get_max_charges().items()
                if charge > budgets[purpose]
            ]
        deficit = self._noise_count - self._noise_square_sum
        if deficit > _MAX_DEVIATION_STDS * math.sqrt(2 * self._noise_count):
            ratio = self._noise_square_sum / self._noise_count
            violations.append(f"the noise has {ratio:.1%} of the required variance")
        return violations

    def _add_charges(
        self, purpose: Purpose, accounts: Iterable[int], charges: np.ndarray | int
    ) -> None:
        keys = list(map(int, accounts))
        for key, charge in zip(keys, np.broadcast_to(charges, len(keys)).tolist(), strict=True):
            self._charges[purpose][key] += charge

    def _add_opening_balances(self, state: SiteState) -> None:
        cohorts = state.public.cohorts
        for purpose in COHORT_PURPOSES:
            self._add_charges(purpose, cohorts.round_indexes, cohorts.get_charges(purpose))
        self._add_charges(Purpose.TRAINING, state.labels.units, state.labels.charges)
        if state.public.federation:
            limit = compute_budgets(state.public.federation.privacy)[Purpose.NARROW_SEARCH]
            narrow = np.minimum(state.search.charges, limit)
            self._add_charges(Purpose.NARROW_SEARCH, state.search.units, narrow)
            self._add_charges(Purpose.BUDGET, state.search.units, state.search.charges - narrow)
        for step in state.round_charges:
            self._add_charges(Purpose.NARROW_SEARCH, step.units, step.charge)
        self._add_charges(Purpose.BUDGET, state.reserved.units, state.reserved.charge)
        self._reserved_units = state.reserved.units.tolist()
        if state.budget_day.assigned_count:
            self._add_charges(Purpose.BUDGET, [_UNKNOWN_UNIT], state.budget_day.pad_charge)
            self._released_units = {state.budget_day.day: [_UNKNOWN_UNIT]}
        self._charges[Purpose.CAPACITY][_UNKNOWN_UNIT] = state.max_charges.get(Purpose.CAPACITY, 0)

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

    def _charge_step(
        self, state: SiteState, query: Query, contribution: Contribution, vector: np.ndarray
    ) -> bool:
        """Charge the step's units, and return whether they account for `vector`."""
        if isinstance(query, LabelQuery):
            return self._charge_labels(state, query, contribution, vector)
        units = (contribution.search_charges or UnitCharges()).units
        if isinstance(query, ReservationQuery):
            self._charge_reservation(state, query, units.tolist())
            total = get_budget_day(state, query.budget_day).assigned_count + len(units)
            return bool(vector[0] == total)
        cohorts = state.public.cohorts.round_indexes
        if not isinstance(query, HistogramQuery):
            is_charged = cohorts >= find_first_statistics_round(state.public, query)
            self._add_charges(Purpose.STATISTICS, cohorts[is_charged], rho_to_charge(query.rho))
            return True
        if query.is_broad:
            is_charged = cohorts >= state.public.get_round().first_candidate_round
            self._add_charges(Purpose.BROAD_SEARCH, cohorts[is_charged], query.weight**2)
        else:
            self._add_charges(Purpose.NARROW_SEARCH, units, query.weight**2)
        is_histogram = vector.min() >= 0 and not np.any(vector % query.weight)
        return bool(is_histogram and (query.is_broad or vector.sum() == len(units) * query.weight))

    def _charge_labels(
        self, state: SiteState, query: LabelQuery, contribution: Contribution, vector: np.ndarray
    ) -> bool:
        units = np.append(state.labels.units, (contribution.new_labels or LabelLedger()).units)
        rows, recorded = contribution.label_rows, np.zeros(len(units), np.int64)
        recorded[rows] = contribution.label_charges
        self._add_charges(Purpose.TRAINING, units[rows], recorded[rows])
        expected_vector, expected_charges = sum_labels(state, query, contribution.new_labels)
        max_error = _RECOMPUTATION_TOLERANCE * math.sqrt(expected_charges.sum(dtype=float))
        return bool(
            np.linalg.norm(vector - expected_vector) <= max_error
            and np.all(np.abs(np.sqrt(recorded) - np.sqrt(expected_charges)) <= max_error)
        )

    def _charge_reservation(
        self, state: SiteState, query: ReservationQuery, units: list[int]
    ) -> None:
        """Every unit that was released earlier in the day is counted again, and pays again."""
        federation = state.public.get_federation()
        charge = compute_pad_charge(
            query.pad_level, federation.honest_site_count, federation.privacy
        )
        released = self._released_units.get(query.budget_day, [])
        self._released_units, self._reserved_units = {query.budget_day: released}, units
        self._add_charges(Purpose.BUDGET, released + units, charge)
