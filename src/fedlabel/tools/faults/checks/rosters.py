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
    """A round has the sites of an installed file, and any that await their last training round."""
    changes = changes or [RosterChange(tuple(evidence.sites))]
    rosters = [set(change.sites) for change in changes]
    for step in evidence.transitions:
        names, leaving = set(step.site_names), set(step.after.leaving_sites)
        previous, absent = step.before.federation, set(step.absent_sites)
        is_unchanged = previous is not None and names == set(previous.site_names) - absent
        if not (is_unchanged or _is_installed(names - leaving, absent, rosters)):
            yield f"round {step.round_index} has a roster that no operator installed"
        if absent:
            yield from _check_omissions(step, changes)


def _is_installed(names: set[str], absent: set[str], rosters: Sequence[set[str]]) -> bool:
    return any(names <= roster <= names | absent for roster in rosters)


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
