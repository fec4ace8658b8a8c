"""P3 for rosters: a round omits only optional sites, after their wait, and has enough noise."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from fedlabel.core.accounting import NOISE_STD
from fedlabel.core.entries import list_queries, split_vector
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.validation import MAX_CLOCK_SKEW_SECONDS
from fedlabel.tools.faults.evidence import Evidence, Transition
from fedlabel.tools.faults.history import RosterChange

_MAX_STANDARD_SCORE = 6
_MIN_UNIQUE_LENGTH = 4
"""Shorter noise vectors can be equal by chance."""


def check_rosters(evidence: Evidence, changes: Sequence[RosterChange]) -> Iterator[str]:
    """The rounds use the installed files in their order, and end with the last one.

    While a site awaits its last training round, a round may keep the previous roster instead.
    """
    changes = changes or [RosterChange(tuple(evidence.sites))]
    rosters = [set(change.sites) for change in changes]
    openings = [step for step in evidence.transitions if step.entry.opening]
    for step in openings:
        if not _is_kept_for_leaving_sites(step, rosters):
            indexes = [index for index, roster in enumerate(rosters) if _has_roster(step, roster)]
            if not indexes:
                yield f"round {step.round_index} has a roster that no operator installed last"
            elif step is openings[-1] and indexes[-1] < len(rosters) - 1:
                yield f"the last round, {step.round_index}, ignores the last installed roster"
            rosters = rosters[min(indexes, default=0) :]
        if step.absent_sites:
            yield from _check_omissions(step, changes)


def _is_kept_for_leaving_sites(step: Transition, rosters: Sequence[set[str]]) -> bool:
    previous, leaving = step.before.federation, set(step.after.leaving_sites)
    return (
        previous is not None
        and set(step.site_names) == set(previous.site_names) - set(step.absent_sites)
        and bool(leaving)
        and any(map(leaving.isdisjoint, rosters))
    )


def _has_roster(step: Transition, roster: set[str]) -> bool:
    names = set(step.site_names) - set(step.after.leaving_sites)
    return names <= roster <= names.union(step.absent_sites)


def _check_omissions(step: Transition, changes: Sequence[RosterChange]) -> Iterator[str]:
    prefix, previous = f"round {step.round_index}", step.before.federation
    waits = defaultdict[str, list[int]](list)
    for change in changes:
        for name, seconds in change.wait_seconds:
            waits[name].append(seconds)
    for name in step.absent_sites:
        elapsed_seconds = abs(step.entry.time - step.before.time) + MAX_CLOCK_SKEW_SECONDS
        if name not in waits:
            yield f"{prefix} omits the required site {name}"
        elif previous and name in previous.site_names and elapsed_seconds < min(waits[name]):
            yield f"{prefix} omits {name} before its wait of {min(waits[name])} s has passed"
    colluder_count = step.after.get_federation().privacy.max_colluder_count
    if (count := len(set(step.site_names) - waits.keys())) < colluder_count + 2:
        yield f"{prefix} has only {count} required sites against {colluder_count} colluders"


def check_noise(evidence: Evidence) -> Iterator[str]:
    """The honest sites of each round must add the whole variance, and no share may be used twice.

    The shares of all rounds with one roster size are tested together, since single ones are short.
    """
    steps = {step.after.head_digest: step.after for step in evidence.transitions}
    shares = defaultdict[int, list[np.ndarray]](list)
    for name, site in evidence.sites.items():
        first_digests: dict[bytes, bytes] = {}
        for digest, record in site.index_answers().items():
            if not ((state := steps.get(digest)) and (query := state.pending_query)):
                continue
            federation = state.get_federation()
            honest_count = max(2, len(federation.members) - federation.privacy.max_colluder_count)
            parts = zip(list_queries(query), split_vector(query, record.noise), strict=True)
            for noise in (
                part for item, part in parts if len(part) and not isinstance(item, BarrierQuery)
            ):
                shares[honest_count].append(noise)
                is_reused = first_digests.setdefault(noise.tobytes(), digest) != digest
                if is_reused and len(noise) >= _MIN_UNIQUE_LENGTH:
                    yield f"{name} used the noise of entry {state.next_index - 1} twice"
    for honest_count, vectors in shares.items():
        values = np.concatenate(vectors) / NOISE_STD
        ratio = honest_count * np.mean(values**2)
        if ratio < 1 - _MAX_STANDARD_SCORE * math.sqrt(2 / len(values)):
            yield f"rounds with {honest_count} honest sites have {ratio:.2f} of the noise variance"
