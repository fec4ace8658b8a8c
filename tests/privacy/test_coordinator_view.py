"""What the coordinator receives holds no frame id, score or per-site count."""

import asyncio

import msgspec
import numpy as np
import pytest

from fedlabel.core import codec
from fedlabel.core.messages import StepRequest
from fedlabel.core.replies import compute_receipt
from fedlabel.tools.simulation.in_process import derive_masking_key
from tests.support.pools import create_batch, draw_features
from tests.support.protocol import FEATURE_COUNT, create_alliance, label_queue, list_assignments

FRAME_ID_PREFIX = "private-frame"


async def record_replies(frame_counts):
    """Run rounds, and return each (request, reply) of every site, and all assignments."""
    alliance = create_alliance(frame_count=0)
    exchanges = {name: [] for name in alliance.sites}
    for seed, (site, count) in enumerate(zip(alliance.sites.values(), frame_counts, strict=True)):
        frame_ids = [f"{FRAME_ID_PREFIX}-{seed}-{row}" for row in range(count)]
        site.pool.ingest(create_batch(draw_features(count, FEATURE_COUNT, seed), frame_ids))

    async def intercept(site, request):
        reply = await site.participant.handle(request)
        exchanges[site.name].append((request, reply))
        return reply

    alliance.intercept = intercept
    for _ in range(6):
        await alliance.run_next_round()
        for site in alliance.sites.values():
            await label_queue(site)
    return exchanges, await list_assignments(alliance)


@pytest.fixture(scope="module")
def recording():
    return asyncio.run(record_replies([1, 500, 20_000]))


def test_replies_hold_no_frame_id_or_unit_hash(recording):
    exchanges, assignments = recording
    received = b"".join(codec.encode(reply) for site in exchanges.values() for _, reply in site)
    assert len(assignments) > 50
    assert FRAME_ID_PREFIX.encode() not in received
    for frame in (assignment.frame for assignment in assignments):
        assert frame.unit.to_bytes(8, "little") not in received
        assert frame.unit.to_bytes(8, "big") not in received


def test_replies_of_unequal_sites_differ_only_in_vector_values(recording):
    exchanges, _ = recording
    for step in zip(*exchanges.values(), strict=True):
        request = step[0][0]
        is_step = isinstance(request, StepRequest)
        length = request.proposal.entry.action.query.get_length() if is_step else 0
        assert {len(reply.vector) for _, reply in step} == {length}
        assert len({len(codec.encode(reply)) for _, reply in step}) == 1
        macs = {"signature": None, "receipt": None}
        headers = [msgspec.structs.replace(reply, vector=None, **macs) for _, reply in step]
        receipts = [compute_receipt(headers[0], derive_masking_key(name)) for name in exchanges]
        assert [reply.receipt for _, reply in step] == receipts
        assert len(set(headers)) == 1


@pytest.mark.parametrize("site_names", ["a", "b", "c", "ab", "ac", "bc"])
def test_sum_over_part_of_the_roster_is_uniform(recording, site_names):
    exchanges, _ = recording
    total = sum(
        np.concatenate([reply.vector for _, reply in exchanges[name]]) for name in site_names
    )
    # Every unmasked value of this run is below 2^40. A uniform one is, with probability 2^-23.
    assert np.count_nonzero(np.abs(total.view(np.int64)) < 2**40) <= 1
    bit_means = np.unpackbits(total.view(np.uint8)).reshape(-1, 64).mean(axis=0)
    assert np.abs(bit_means - 0.5).max() < 6 * 0.5 / np.sqrt(len(total))
