"""A site must reply alike with and without a defect, and like the other sites."""

import asyncio
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fedlabel.core import codec
from fedlabel.core.entries import Commit, Step
from fedlabel.core.messages import Proposal
from fedlabel.services.site.labels.guards import DEPARTURE_KEY
from fedlabel.services.site.rounds.records import EntryRecord
from fedlabel.services.site.rounds.round_outputs import write_round_outputs
from fedlabel.services.site.rounds.state import SiteState, finish_action, prepare_action
from fedlabel.storage.pool.interface import Frame
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.tools.faults.evidence import Evidence
from fedlabel.tools.faults.history import Event, SentReply, select_events
from fedlabel.tools.simulation.in_process import InProcessAlliance, InProcessSite

_DEFECT_COUNT = 20
_DATA_DEPENDENT_STATUSES = ("failed", "invalid_model", "invalid_sum")
"""No fault or procedure explains them. The others follow from outages, files and stale requests."""


def check_replies(history: Sequence[Event]) -> Iterator[str]:
    first_vectors: dict[int, SentReply] = {}
    for reply in select_events(history, SentReply):
        if reply.status in _DATA_DEPENDENT_STATUSES:
            yield f"{reply.site} showed the status {reply.status} at entry {reply.next_index}"
        first = first_vectors.setdefault(reply.next_index, reply) if reply.has_vector else reply
        if reply.byte_count != first.byte_count:
            yield (
                f"{reply.site} answered entry {reply.next_index - 1} with {reply.byte_count} "
                f"bytes, and {first.site} with {first.byte_count}"
            )


def check_copies(evidence: Evidence, _: Sequence[Event]) -> Iterator[str]:
    return filter(None, (asyncio.run(_compare_copy(evidence, name)) for name in evidence.sites))


async def _compare_copy(evidence: Evidence, name: str) -> str | None:
    """Give the site's entries to a copy that gets outliers and every class in each round."""
    federation, state = evidence.transitions[-1].after.get_federation(), SiteState()
    site = InProcessSite(name, InProcessAlliance(federation, 0))
    shape, answers = (_DEFECT_COUNT, federation.feature_count), evidence.sites[name].index_answers()
    for step in (item for item in evidence.transitions if name in item.site_names):
        entry, labels = step.entry, range(1, len(federation.classes))
        if entry.opening:
            features = np.random.default_rng(entry.index).normal(6, 1, shape).astype(np.float32)
            frame_ids = pa.array(f"{entry.index}-{row}" for row in range(_DEFECT_COUNT))
            site.pool.ingest(FrameBatch(frame_ids, features))
            frames = [Frame(entry.index << 16 | label, "import", features[0]) for label in labels]
            await site.store.commit({}, {DEPARTURE_KEY: None})  # It may have been suspended.
            await site.queue.import_labels(list(zip(frames, labels, strict=True)))
        record = EntryRecord(Proposal(codec.encode(entry)), await site.pool.get_sequence())
        try:
            state = prepare_action(replace(state, public=step.before), record)
            if isinstance(entry.action, Commit):
                await write_round_outputs(site.store, site.models, name, state, step.after)
            elif isinstance(entry.action, Step) and (answer := answers.get(step.after.head_digest)):
                result = await site.participant.builder.compute_sum(state, entry.action.query)
                if answer.message is None or len(result.vector) != len(answer.message):
                    return f"with defects, {name} answers entry {entry.index} with another length"
                record = replace(record, contribution=result.contribution, picks=[*result.picks])
            state = finish_action(state, record)
        except Exception as error:
            return f"with defects, {name} shows the status failed at entry {entry.index}: {error!r}"
    return None
