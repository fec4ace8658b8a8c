"""Checks each message in a site's log against its charges and its noise."""

import hashlib
import math
from collections.abc import AsyncIterator, Sequence

import numpy as np

from fedlabel.core.entries import LearnerStepQuery, Query, Step, StepQuery, split_vector
from fedlabel.core.federation import Federation, Member
from fedlabel.core.ledger import Contribution
from fedlabel.core.masks import MaskingKey
from fedlabel.core.mechanisms.sums import (
    CountQuery,
    HistogramQuery,
    LabelQuery,
    TailQuery,
)
from fedlabel.core.noise import compute_share_std
from fedlabel.learning.settings import get_learner
from fedlabel.services.site.labels.features import NO_CLASS, LabelFeatures, read_features
from fedlabel.services.site.labels.log import read_index
from fedlabel.services.site.rounds.label_sums import sum_labels
from fedlabel.services.site.rounds.records import EntryRecord, SiteRecord
from fedlabel.services.site.rounds.state import (
    SiteState,
    apply_record,
    iterate_queries,
    prepare_action,
)
from fedlabel.storage.store.interface import Store
from fedlabel.tools.audit.charges import ChargeReplay
from fedlabel.tools.audit.draws import DrawReplay

_MAX_DEVIATION_STDS = 6
_RECOMPUTATION_TOLERANCE = 1e-2
"""Relative. Another BLAS build may round a label's factors differently."""


def remove_masks(
    masking_key: MaskingKey, message: np.ndarray, entry_digest: bytes, federation: Federation
) -> np.ndarray:
    """Return the noisy int64 vector in the `message` that the owner of `masking_key` sent."""
    public_keys = [member.masking_key for member in federation.members]
    zeros = np.zeros(len(message), np.int64)
    masks = masking_key.mask_vector(zeros, public_keys, entry_digest)
    vector: np.ndarray = (message - masks).view(np.int64)
    return vector


class LogAuditor:
    """Give it every record after `state`, in order. `masking_keys` includes replaced ones."""

    def __init__(self, state: SiteState, masking_keys: Sequence[MaskingKey]) -> None:
        self.state = state
        self.charges = ChargeReplay(state)
        self.message_digests: dict[int, str] = {}
        """The SHA-256 of the stored answer to each entry index."""
        self.lost_indexes: set[int] = set()
        """The entries whose records a restore has discarded."""
        self._draws = DrawReplay(state, lambda state: self._find_member(state).name)
        self._masking_keys = {key.public_key: key for key in masking_keys}
        self._features = LabelFeatures()
        self._violations: list[str] = []
        self._noise_count, self._noise_square_sum = 0, 0.0

    async def check_records(self, store: Store, records: AsyncIterator[SiteRecord]) -> None:
        """Unlike `check_record`, this recomputes label sums from the features in `store`."""
        async for record in records:
            for _, paid in record.list_paid_queries() if isinstance(record, EntryRecord) else ():
                if paid.new_labels:
                    labels = self.state.ledger.labels.add_labels(paid.new_labels)
                    index = await read_index(store)
                    self._features = await read_features(store, index, labels, self._features)
            self.check_record(record)

    def check_record(self, record: SiteRecord) -> None:
        state = (
            prepare_action(self.state, record) if isinstance(record, EntryRecord) else self.state
        )
        self.charges.add_record(state.public, record)
        if isinstance(record, EntryRecord):
            self._draws.add_record(state, record)
        if isinstance(record, EntryRecord) and record.message is not None:
            entry, federation = record.proposal.entry, state.public.get_federation()
            assert isinstance(entry.action, Step) and record.contribution
            if entry.index in self.message_digests:
                self._violations.append(f"entry {entry.index} was answered twice")
            self.message_digests[entry.index] = hashlib.sha256(record.message.data).hexdigest()
            query, digest = entry.action.query, record.proposal.digest
            key = self._masking_keys[self._find_member(state).masking_key]
            vector = remove_masks(key, record.message, digest, federation)
            vectors = split_vector(query, vector - record.noise)
            parts = zip(iterate_queries(state, record), vectors, strict=True)
            if not all(
                self._matches_charges(*part, vector, record.learner_version)
                for part, vector in parts
            ):
                self._violations.append(
                    f"the message for entry {entry.index} does not match its charges"
                )
            self._record_noise(record, query, federation)
        previous, self.state = self.state, apply_record(self.state, record)
        if previous.restore:
            self.lost_indexes.update(
                range(previous.public.next_index, self.state.public.next_index)
            )

    def list_violations(self) -> list[str]:
        violations = self._violations + self.charges.list_violations() + self._draws.violations
        deficit = self._noise_count - self._noise_square_sum
        if deficit > _MAX_DEVIATION_STDS * math.sqrt(2 * self._noise_count):
            ratio = self._noise_square_sum / self._noise_count
            violations.append(f"the noise has {ratio:.1%} of the required variance")
        return violations

    def _find_member(self, state: SiteState) -> Member:
        members = state.public.get_federation().members
        return next(member for member in members if member.masking_key in self._masking_keys)

    def _record_noise(self, record: EntryRecord, query: StepQuery, federation: Federation) -> None:
        if isinstance(query, LearnerStepQuery):
            standardized = record.noise / compute_share_std(federation.honest_site_count)
            self._noise_count += len(standardized)
            self._noise_square_sum += float(standardized @ standardized)

    def _matches_charges(
        self,
        state: SiteState,
        query: Query,
        paid: Contribution,
        vector: np.ndarray,
        learner_version: int | None,
    ) -> bool:
        """Return whether the units that paid for a step account for its `vector`."""
        if isinstance(query, CountQuery | HistogramQuery):
            counts, remainders = np.divmod(vector, math.isqrt(query.charge))
            return bool(counts.min() >= 0 and not remainders.any())
        if not isinstance(query, TailQuery | LabelQuery):
            return True
        known = self._features
        is_read = np.isin(known.units, paid.units) & (known.class_ids != NO_CLASS)
        has_learner = learner_version == get_learner(state.public.get_federation()).version
        if isinstance(query, TailQuery) or is_read.sum() < len(paid.units) or not has_learner:
            # Without the features and the learner, only the triangle inequality can be checked.
            return bool(np.linalg.norm(vector) <= (1 + 1e-9) * np.sqrt(paid.charges).sum())
        labels = state.ledger.labels
        labels = labels.add_labels(paid.new_labels) if paid.new_labels else labels
        labels = labels.select_rows(np.isin(labels.units, paid.units))
        if len(labels.units) < len(paid.units):
            return False
        expected = sum_labels(state.public, query, labels, known.rows[is_read])
        expected_vector = query.subtract_thresholds(expected.vector, self._find_member(state).name)
        max_error = _RECOMPUTATION_TOLERANCE * math.sqrt(expected.charges.sum(dtype=float))
        return bool(
            np.linalg.norm(vector - expected_vector) <= max_error
            and expected.charges.all()
            and np.all(np.abs(np.sqrt(paid.charges) - np.sqrt(expected.charges)) <= max_error)
        )
