"""Many simulated rounds on a small pool, with retries, while every site's log is audited."""

import asyncio
from collections.abc import Iterable

import msgspec
import numpy as np
from msgspec.structs import replace
from tqdm import trange

from fedlabel.core.accounting import compute_epsilon
from fedlabel.core.messages import Reply, Request, StepRequest
from fedlabel.learning.settings import validate_settings
from fedlabel.services.coordinator.rounds import RoundSummary
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.tools.audit.alliance import (
    ROUNDS_PER_DAY,
    StaffedAlliance,
    create_on_call_scenario,
    draw_ordinary_frames,
)
from fedlabel.tools.audit.replay import LogAuditor
from fedlabel.tools.simulation.in_process import InProcessSite, derive_masking_key

_INITIAL_FRAMES_PER_SITE = 5000
_ARRIVALS_PER_SITE_AND_ROUND = 30
_MEAN_REPLIES_BEFORE_CRASH = 5


class EnduranceResult(msgspec.Struct, frozen=True):
    round_count: int
    retried_round_count: int
    version_count: int
    epsilon_spent: float
    """Recomputed from the logs: the largest spend on each purpose, added up, at the worst site."""
    daily_assignment_counts: list[int]
    violations: list[str]


class _CoordinatorCrashError(Exception):
    pass


class _RetryingAlliance(StaffedAlliance):
    """Its coordinator can crash after a site has answered, and then sends the step again."""

    def __init__(self, seed: int, runner: asyncio.Runner) -> None:
        super().__init__(create_on_call_scenario([40, 60, 80]), seed, runner)
        self.replies_before_crash = self.retried_round_count = 0
        self.violations: list[str] = []
        self._last_messages: dict[str, tuple[int, bytes]] = {}

    async def call(self, site_name: str, request: Request) -> Reply:
        reply = await super().call(site_name, request)
        if isinstance(request, StepRequest):
            index, message = request.proposal.entry.index, reply.vector.tobytes()
            last_index, last_message = self._last_messages.get(site_name, (None, b""))
            if index == last_index and message != last_message:
                self.violations.append(f"{site_name} sent two different messages for entry {index}")
            self._last_messages[site_name] = index, message
            self.replies_before_crash -= 1
            if self.replies_before_crash == 0:
                raise _CoordinatorCrashError
        return reply

    async def run_round(self, is_scheduled: bool = True) -> RoundSummary:
        try:
            return await super().run_round(is_scheduled)
        except* _CoordinatorCrashError:
            self.retried_round_count += 1
        return await super().run_round(is_scheduled)


def audit_endurance(
    day_count: int, retry_rate: float, seed: int, learner_options: Iterable[tuple[str, float]] = ()
) -> EnduranceResult:
    with asyncio.Runner() as runner:
        alliance = _RetryingAlliance(seed, runner)
        alliance.federation = replace(alliance.federation, learner_options=dict(learner_options))
        validate_settings(alliance.federation)
        return _run_days(alliance, day_count, retry_rate)


async def _audit_new_records(site: InProcessSite, auditor: LogAuditor, start_index: int) -> None:
    log = site.participant.log
    await auditor.check_records(site.store, log.read_records(start_index, log.record_count))


def _run_days(alliance: _RetryingAlliance, day_count: int, retry_rate: float) -> EnduranceResult:
    sites, generator = list(alliance.sites.values()), np.random.default_rng(alliance.seed)
    auditors = [LogAuditor(SiteState(), [derive_masking_key(site.name)]) for site in sites]
    daily_counts = [0] * day_count
    for index in trange(day_count * ROUNDS_PER_DAY, disable=None):
        frame_count = _ARRIVALS_PER_SITE_AND_ROUND if index else _INITIAL_FRAMES_PER_SITE
        for site in sites:
            site.pool.ingest(draw_ordinary_frames(frame_count, generator))
        # A crash for which the round has too few steps hits the next round.
        if generator.random() < retry_rate:
            alliance.replies_before_crash = int(generator.geometric(1 / _MEAN_REPLIES_BEFORE_CRASH))
        start_indexes = [site.participant.log.record_count for site in sites]
        alliance.run_period()
        for site, auditor, start_index in zip(sites, auditors, start_indexes, strict=True):
            alliance.run(_audit_new_records(site, auditor, start_index))
        daily_counts[index // ROUNDS_PER_DAY] += sum(alliance.label_counts)
    if max(daily_counts) > alliance.federation.daily_label_budget:
        alliance.violations.append(f"a day has {max(daily_counts)} labels, above the budget")
    charge = max(sum(auditor.charges.get_max_charges().values()) for auditor in auditors)
    return EnduranceResult(
        day_count * ROUNDS_PER_DAY,
        alliance.retried_round_count,
        alliance.driver.log.state.lineage.version,
        compute_epsilon(charge, alliance.federation.privacy),
        daily_counts,
        alliance.violations + [text for auditor in auditors for text in auditor.list_violations()],
    )
