"""A repeated request is held again, so the coordinator repeats none without need."""

from collections import Counter

from fedlabel.core.entries import LearnerStepQuery
from tests.support.protocol import create_alliance, has_query


async def test_clock_that_goes_wrong_during_a_round_repeats_no_learner_step():
    alliance, request_counts = create_alliance(), Counter()

    async def count_request(site, request):
        if site.name == "a" and has_query(request, LearnerStepQuery):
            alliance.sites["b"].clock_offset_seconds = 86_400
            request_counts[request.proposal.digest] += 1
        return await site.participant.handle(request)

    alliance.intercept = count_request
    assert (await alliance.run_next_round()).state == "committed"
    assert len(request_counts) > 1 and set(request_counts.values()) == {1}
