"""Top-k recall: the fraction of a round's picks that a central observer would also have picked.

The observer scores the scenario's files in floating point, without the pool's storage, quantization
or kernel. It ranks every unassigned, unexpired unit, including those whose privacy budget is
exhausted and those that a site's capacity control leaves out.
"""

from collections.abc import Collection
from pathlib import Path

import numpy as np

from fedlabel.core import codec
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.learning.model.encoder import encode_features
from fedlabel.learning.model.scorer import score_encoded
from fedlabel.services.site.contributions import compute_salt
from fedlabel.storage.pool.hashing import Domain, hash_text, hash_units, hash_with_salt
from fedlabel.storage.pool.interface import Pool, Scan, ScanRequest
from fedlabel.storage.pool.text import TextColumn
from fedlabel.storage.tables.frames import FrameBatch, read_frame_batches
from fedlabel.tools.simulation.in_process import Wrappers
from fedlabel.tools.simulation.result import SimulationResult
from fedlabel.tools.simulation.scenario import Scenario


class ScanRecorder:
    """Pass `wrappers` to the in-process engine to record each round's scorer and salt."""

    def __init__(self) -> None:
        self.requests: dict[int, ScanRequest] = {}
        self.wrappers = Wrappers(wrap_pool=lambda _, pool: _RecordingPool(pool, self.requests))


class _RecordingPool:
    def __init__(self, pool: Pool, requests: dict[int, ScanRequest]) -> None:
        self._pool = pool
        self._requests = requests

    def __getattr__(self, name: str) -> object:
        return getattr(self._pool, name)

    async def scan(self, request: ScanRequest) -> Scan:
        self._requests[request.salt] = request
        return await self._pool.scan(request)


def _hash_batch(batch: FrameBatch) -> list[int]:
    frame_hashes = hash_text(TextColumn.from_strings(batch.frame_ids.to_pylist()), Domain.FRAME_ID)
    return hash_units(frame_hashes, TextColumn.from_strings(batch.group_ids.to_pylist())).tolist()


class CentralPool:
    """All sites' frames, without the vectors that repeat an earlier one at the same site."""

    def __init__(self, directory: Path, scenario: Scenario) -> None:
        self.units_by_frame: dict[str, int] = {}
        units, times, features, seen_vectors = [], [], [], set()
        for arrival in sorted(scenario.arrival_schedule, key=lambda arrival: arrival.round_index):
            for batch in read_frame_batches(directory / arrival.path, scenario.feature_count):
                rows = zip(
                    batch.frame_ids.to_pylist(), _hash_batch(batch), batch.features, strict=True
                )
                for frame_id, unit, vector in rows:
                    if (key := (arrival.site, vector.tobytes())) not in seen_vectors:
                        seen_vectors.add(key)
                        self.units_by_frame[frame_id] = unit
                        units.append(unit)
                        times.append(scenario.get_round_time(arrival.round_index))
                        features.append(vector)
        self._units, self._unit_indices = np.unique(np.array(units, np.uint64), return_inverse=True)
        self._times = np.array(times)
        self._features = self._encoded = np.array(features)
        self._encoder_digest = b""

    def count_redundant_frames(self, frame_ids: Collection[str]) -> int:
        """Count the `frame_ids` that repeat a frame, a group or a vector."""
        return len(frame_ids) - len(set(map(self.units_by_frame.get, frame_ids)) - {None})

    def rank_units(
        self, request: ScanRequest, time: float, lifetime_seconds: float, excluded: Collection[int]
    ) -> np.ndarray:
        """Return the units that are candidates at `time`, best first."""
        scorer, salt = request.scorer, request.salt
        if (digest := codec.compute_digest(scorer.encoder)) != self._encoder_digest:
            self._encoded = encode_features(scorer.encoder, self._features)
            self._encoder_digest = digest
        rows = slice(*np.searchsorted(self._times, [time - lifetime_seconds, time], side="right"))
        scores = np.full(len(self._units), -np.inf, np.float32)
        np.maximum.at(scores, self._unit_indices[rows], score_encoded(scorer, self._encoded[rows]))
        scores[np.searchsorted(self._units, np.array(list(excluded), np.uint64))] = -np.inf
        scores += scorer.jitter * (hash_with_salt(self._units, Domain.JITTER, salt) / 2**64)
        units, scores = self._units[np.isfinite(scores)], scores[np.isfinite(scores)]
        return units[np.lexsort([hash_with_salt(units, Domain.TIE_BREAK, salt), scores])[::-1]]


def compute_round_recalls(
    pool: CentralPool, result: SimulationResult, recorder: ScanRecorder, round_interval: int = 1
) -> dict[int, float]:
    """Return the recall of every `round_interval`th round that has picks, by round index."""
    lifetime_seconds = result.options.privacy.unit_lifetime_days * SECONDS_PER_DAY
    picks: dict[int, set[int]] = {}
    for row in result.assignments:
        picks.setdefault(row.round_index, set()).add(pool.units_by_frame[row.frame_id])
    recalls, assigned = {}, set[int]()
    for round_index, units in sorted(picks.items()):
        if round_index % round_interval == 0:
            request = recorder.requests[compute_salt("scan", round_index)]
            time = result.scenario.get_round_time(round_index)
            best_units = pool.rank_units(request, time, lifetime_seconds, assigned)[: len(units)]
            recalls[round_index] = len(units.intersection(best_units.tolist())) / len(units)
        assigned |= units
    return recalls
