"""A small in-process alliance for tests of the round protocol."""

import asyncio
import contextlib
import functools
import itertools

import numpy as np

from fedlabel.core.entries import list_queries
from fedlabel.core.federation import Federation, Member, Shift, TimingSettings
from fedlabel.core.messages import StepRequest
from fedlabel.errors import EarlyClaimError, UnavailableError
from fedlabel.services.site.import_registration import list_blocked_units
from fedlabel.services.site.labels.imports import ImportSource
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.storage.pool.frame_index import build_index
from fedlabel.storage.pool.interface import Frame
from fedlabel.tools.simulation.in_process import InProcessAlliance, derive_masking_key
from tests.support.pools import create_batch, draw_features

MIDNIGHT = 1_803_859_200
FEATURE_COUNT = 4
SITE_NAMES = ("a", "b", "c")
FAST_TEAM = {"shifts": (Shift(0, 24, 1),), "daily_label_capacity": 20_000}


class InterceptedAlliance(InProcessAlliance):
    """`intercept(site, request)` replaces the delivery of every request."""

    intercept = None
    is_scheduled = False

    async def call(self, site_name, request):
        site = self.sites[site_name]
        if self.intercept:
            return await self.intercept(site, request)
        return await site.participant.handle(request)

    def cut_off(self, site_name, query_type=None):
        """Make a site unreachable, optionally only from the first step with `query_type`."""

        async def intercept(site, request):
            if site.name == site_name and (not query_type or has_query(request, query_type)):
                self.cut_off(site_name)
                raise UnavailableError(f"{site_name} is cut off")
            return await site.participant.handle(request)

        self.intercept = intercept

    async def start_blocked_round(self):
        """Return the task of a round that waits for a site."""
        task = asyncio.create_task(self.run_next_round())
        while set(self.driver.waiting_reasons.values()) <= {"pending"}:
            assert not task.done(), task.result()
            await asyncio.sleep(0.001)
        return task

    async def run_next_round(self):
        summary = await self.run_round(self.is_scheduled)
        await self.set_time(self.time + self.federation.timing.round_seconds)
        return summary

    async def finish_queues(self, site_names=None):
        """Take all slots of each site, in the last round's period. Return the labels."""
        names = site_names or self.driver.log.state.federation.site_names
        return {name: await label_queue(self.sites[name]) for name in names}


def includes_query(step_query, query_type):
    return any(isinstance(query, query_type) for query in list_queries(step_query))


def list_contributions(records, query_type):
    pairs = [pair for record in records for pair in record.list_paid_queries()]
    return [paid for query, paid in pairs if isinstance(query, query_type)]


def has_query(request, query_type):
    is_step = isinstance(request, StepRequest)
    return is_step and includes_query(request.proposal.entry.action.query, query_type)


def create_member(name, **settings):
    return Member(name, derive_masking_key(name).public_key, **FAST_TEAM | settings)


def create_alliance(members=None, frame_count=1500, is_scheduled=False, seed=0, **settings):
    federation = Federation(
        classes=("normal", "defect"),
        feature_count=FEATURE_COUNT,
        members=members or tuple(map(create_member, SITE_NAMES)),
        timing=TimingSettings(manual_rounds=True, pool_reply_seconds=0, step_reply_seconds=0),
        **settings,
    )
    alliance = InterceptedAlliance(federation, MIDNIGHT, seed)
    alliance.is_scheduled = is_scheduled
    for index, site in enumerate(alliance.sites.values()):
        upload_frames(site, frame_count, seed=index)
    return alliance


def upload_frames(site, frame_count, seed):
    if frame_count:
        frame_ids = [f"{seed}-{row}" for row in range(frame_count)]
        site.pool.ingest(create_batch(draw_features(frame_count, FEATURE_COUNT, seed), frame_ids))


def _get_label(frame):
    return int(frame.features[0] > 1)


async def label_queue(site, max_turn_count=None, time=None, get_label=_get_label):
    """Take slots as simulated experts, and return the labeled assignments.

    Each turn has another expert, so all fit at one `time`, by default that of the last round.
    """
    labeled, public = [], site.participant.log.state.public
    is_paced = public.batch.is_timed or site.participant.log.state.is_upgrading
    for index in itertools.islice(itertools.count(), max_turn_count):
        expert = f"expert-{index}" if is_paced else "expert"
        with contextlib.suppress(EarlyClaimError):
            if not (assignment := await site.queue.claim(expert, time or public.time)):
                break
            label = get_label(assignment.frame)
            labeled.append(await site.queue.save_label(assignment.assignment_id, expert, label))
    return labeled


async def import_units(site, units):
    """Import as the API does. Return the number of labels and the skipped ids."""

    async def is_current():
        return True

    list_blocked = functools.partial(list_blocked_units, site.store, site.participant)
    weights = site.participant.log.state.ledger.reduced_weights
    source = ImportSource((), build_index([]), is_current, {}, list_blocked, weights)
    rows = [(Frame(unit, str(unit), np.ones(4, np.float32)), 1) for unit in units]
    return await site.queue.importer.import_labels(rows, (), source)


async def list_assignments(alliance):
    pages = [await site.queue.list_assignments(limit=10**6) for site in alliance.sites.values()]
    return [assignment for page, _ in pages for assignment in page]


async def get_label_versions(site, assignments):
    stored = [await site.queue.get_assignment(item.assignment_id) for item in assignments]
    return {assignment.first_model_version for assignment in stored}


async def read_site_records(site):
    _, records = await open_site_log(site.store).read_history()
    return [record async for record in records]
