"""Compares defences against attribution from a small site's labeling rate.

Run: python -m experiments.selection_control.capacity_leak TRIALS PROCESSES VARIANT ...

A VARIANT is EXPERTS,WINDOW,DELAY,DEFECTS. EXPERTS is the small site's share of 120. The alliance
trains every WINDOW rounds, also on its first day. Every site withholds each assignment from its
experts for a uniform number of rounds up to DELAY. The rare defect has DEFECTS frames.
"""

import functools
import heapq
import sys
from collections import defaultdict
from unittest import mock

import numpy as np

from fedlabel.services.protocol import state
from fedlabel.tools.audit import alliance, attribution
from fedlabel.tools.audit.statistics import cross_validate, run_trials

ROUND_SECONDS = 1800


def run_trial(
    expert_count: int, window: int, max_delay: int, defect_count: int, seed: int
) -> attribution.Trial:
    generator, withheld = np.random.default_rng([seed, 1]), defaultdict(list)

    async def label_next_frame(site) -> bool:
        time, heap = site.participant.log.state.public.time, withheld[site.name]
        while claimed := await site.queue.claim(expert := generator.bytes(8).hex()):
            release_time = time + generator.integers(max_delay + 1) * ROUND_SECONDS
            heapq.heappush(heap, (release_time, expert, claimed))
        if not heap or heap[0][0] > time:
            return False
        _, expert, claimed = heapq.heappop(heap)
        await site.queue.save_label(claimed.assignment_id, expert, int(claimed.frame.frame_id[-1]))
        return True

    setting = attribution.Setting((expert_count, 60 - expert_count, 30, 30))
    with (
        mock.patch.dict(attribution.SETTINGS, variant=setting),
        mock.patch.object(alliance, "label_next_frame", label_next_frame),
        mock.patch.object(state, "samples_first_day", lambda _: False),
        mock.patch.object(
            state, "compute_training_interval", lambda _: (window - 0.5) * ROUND_SECONDS
        ),
    ):
        return attribution.run_trial(
            attribution.AttributionOptions("variant", defect_count=defect_count), seed
        )


if __name__ == "__main__":
    for variant in sys.argv[3:]:
        run_variant = functools.partial(run_trial, *map(int, variant.split(",")))
        trials = run_trials(run_variant, range(int(sys.argv[1])), int(sys.argv[2]))
        secrets, features, _ = map(np.array, zip(*trials, strict=True))
        print(variant, cross_validate(features, secrets), flush=True)
