"""What happens during a schedule apart from its faults, such as membership changes and restores."""

import asyncio
import contextlib
import copy
import math
import random
from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from fedlabel.core.federation import MIN_SITE_COUNT, SECONDS_PER_DAY, Federation
from fedlabel.operations.backup.alliance import read_checkpoint, rebuild_alliance_store
from fedlabel.operations.backup.bulk_writes import delete_prefix
from fedlabel.operations.backup.store import restore_store
from fedlabel.operations.deployment.federation_edits import add_class, add_member, remove_member
from fedlabel.services.coordinator.driver import open_alliance_log
from fedlabel.services.site.queue.picks import cancel_unanswered_picks
from fedlabel.storage.store.interface import iterate_items
from fedlabel.storage.store.memory import MemoryStore
from fedlabel.tools.faults.evidence import Evidence, SiteEvidence
from fedlabel.tools.faults.history import (
    Cancellation,
    PrivacyRead,
    RefusalPeriod,
    RosterChange,
    SiteRestore,
)
from fedlabel.tools.faults.schedules.imports import import_pool_frames
from fedlabel.tools.faults.schedules.nodes import SimulatedNodes
from fedlabel.tools.faults.schedules.outages import Outages
from fedlabel.tools.faults.schedules.variants import Variant
from fedlabel.tools.simulation.in_process import COORDINATOR_NAME, InProcessSite

_MAX_DELAY_SECONDS = (0.1, 0.5, 2.0)
"""A round takes from 0.2 s to several seconds, so each delay first draws its scale."""


class Operator:
    """`MemoryStore` never suspends, so a restore or a rebuild is atomic, as with stopped nodes."""

    def __init__(self, nodes: SimulatedNodes, seed: int, variant: Variant) -> None:
        self.evidence = Evidence()
        """What the stores held before an operation replaced their content."""
        self._nodes = nodes
        self._alliance = nodes.alliance
        self._random = random.Random(seed)
        self._variant = variant
        self._clock_offset_seconds = 0
        self._backups: dict[str, list[tuple[float, MemoryStore]]] = {}
        self._outages = Outages(nodes, self._random)
        self._install_federation(nodes.alliance.federation)

    async def run_operation(self, round_task: asyncio.Task[None]) -> None:
        """Act during `round_task` or just after it, and then wait for its end."""
        operation = self._random.choice(self._variant.operations)
        site_names = self._alliance.federation.site_names
        site_name = self._random.choice(site_names)
        if self._variant.has_optional_sites:
            site_name = self._prepare_outages(round_task)
        await self._wait_random_delay()
        if operation == "restore":
            await self._restore_site(self._alliance.sites[site_name])
        elif operation == "rebuild":
            await self._rebuild_alliance_store()
        elif operation == "import":
            with self._allow_refusals(site_name):
                await import_pool_frames(self._nodes, site_name, self._random, round_task)
        elif operation == "cancel":
            with self._allow_refusals(site_name):
                times, _ = await self._nodes.call_until_answered(site_name, cancel_unanswered_picks)
            self._nodes.history.append(Cancellation(*times, site_name))
        elif operation == "absence":
            self._start_absence(site_name)
        elif operation == "skew":
            while not await open_alliance_log(self._alliance.store).fetch_record_count():
                await self._wait_random_delay()  # No node can know a day that it has never seen.
            self._toggle_clock_error()
        elif operation == "class":
            federation = self._alliance.federation
            self._install_federation(add_class(federation, f"defect-{len(federation.classes)}"))
        elif operation == "suspend":
            await self._toggle_suspension()
        elif operation in ("leave", "evict") and self._can_leave(site_name):
            await self._remove_site(site_name, is_evicted=operation == "evict")
        elif operation != "none":
            self._add_site(f"joining-{len(self._alliance.sites)}")
        await round_task

    async def end_outages(self) -> None:
        if self._variant.has_optional_sites:
            self._outages.end_outages()
        if self._alliance.federation.suspended_sites:
            await self._toggle_suspension()

    async def list_missing_sites(self) -> set[str]:
        """Return the members that the last round has omitted."""
        state = await open_alliance_log(self._alliance.store).refresh()
        return set(state.absent_sites) & set(self._alliance.federation.site_names)

    async def collect_evidence(self) -> Evidence:
        now = asyncio.get_running_loop().time()
        for name, site in self._alliance.sites.items():
            await self._read_site(site)
            report = await site.create_participant().get_privacy_report()
            self._nodes.history.append(PrivacyRead(now, now, name, report.epsilon_spent, True))
        await self.evidence.read_alliance_log(self._alliance.store)
        return self.evidence

    def _prepare_outages(self, round_task: asyncio.Task[None]) -> str:
        """Return the site of the operation, which is mostly an optional one."""
        self._outages.change_links()
        self._nodes.start_task(self._outages.advance_calendar(round_task))
        members = self._alliance.federation.select_active().members
        weights = [5 if member.is_optional else 1 for member in members]
        return self._random.choices(members, weights)[0].name

    def _can_leave(self, name: str) -> bool:
        federation = self._alliance.federation
        if self._variant.has_optional_sites:
            return federation.get_member(name).is_optional
        return len(federation.members) > MIN_SITE_COUNT

    async def _toggle_suspension(self) -> None:
        """Suspend a required site that has become unreachable, or resume the suspended one."""
        federation = self._alliance.federation
        if federation.suspended_sites:
            self._outages.reconnect_site(federation.suspended_sites[0], self._random.random())
            changed = replace(federation, suspended_sites=(), unreachable_sites=msgspec.UNSET)
        else:
            names = (self._random.choice(federation.required_site_names),)
            self._outages.cut_off_site(names[0])
            await self._wait_random_delay()
            changed = replace(federation, suspended_sites=names, unreachable_sites=names)
        self._install_federation(changed)

    async def _read_site(self, site: InProcessSite) -> None:
        self.evidence.sites[site.name].generations[-1].add_segments(site.pool.segments)
        await self.evidence.sites[site.name].read_store(site.store)

    async def _wait_random_delay(self) -> None:
        await asyncio.sleep(self._random.uniform(0, self._random.choice(_MAX_DELAY_SECONDS)))

    @contextlib.contextmanager
    def _allow_refusals(self, site_name: str) -> Iterator[None]:
        """The block may take an open frame away from its expert."""
        get_time, history = asyncio.get_running_loop().time, self._nodes.history
        history.append(period := RefusalPeriod(get_time(), math.inf, site_name))
        yield
        history[history.index(period)] = replace(period, end_time=get_time())

    def _start_absence(self, site_name: str) -> None:
        """The site's slots become a backlog of the next day, on which nobody is absent."""
        midnight = self._alliance.time // SECONDS_PER_DAY * SECONDS_PER_DAY
        if midnight not in self._nodes.return_times.values():
            self._nodes.return_times[site_name] = midnight + SECONDS_PER_DAY

    def _toggle_clock_error(self) -> None:
        error_seconds = self._variant.clock_error_seconds
        self._clock_offset_seconds = 0 if self._clock_offset_seconds else error_seconds
        for site in self._alliance.sites.values():
            site.clock_offset_seconds = self._clock_offset_seconds

    def _install_federation(self, federation: Federation) -> None:
        self._alliance.federation = federation
        self._nodes.history.append(RosterChange.from_federation(federation))
        for name in federation.site_names:
            self.evidence.sites.setdefault(name, SiteEvidence())

    def _add_site(self, name: str) -> None:
        self._alliance.sites[name] = InProcessSite(name, self._alliance)
        self._alliance.sites[name].clock_offset_seconds = self._clock_offset_seconds
        member = self._variant.create_member(name)
        self._install_federation(add_member(self._alliance.federation, member))
        self._nodes.restart_organization(name)

    async def _remove_site(self, name: str, is_evicted: bool) -> None:
        if is_evicted:
            self._nodes.cut_off_sites.add(name)
            self.evidence.sites[name].is_evicted = True
            await self._wait_random_delay()
        self._install_federation(
            remove_member(self._alliance.federation, name, is_evicted=is_evicted)
        )

    async def _restore_site(self, site: InProcessSite) -> None:
        """Take a backup, and later restore that one or an earlier one."""
        loop, backups = asyncio.get_running_loop(), self._backups.setdefault(site.name, [])
        backups.append((loop.time(), copy.deepcopy(site.store)))
        await self._wait_random_delay()
        backup_time, backup = self._random.choice(backups)
        self._nodes.restart_organization(site.name)
        self._nodes.history.append(SiteRestore(backup_time, loop.time(), site.name))
        self._nodes.history.append(RefusalPeriod(loop.time(), loop.time(), site.name))
        await self._read_site(site)
        await delete_prefix(site.store, "")
        items = [item async for item in iterate_items(backup, "")]
        await restore_store(site.store, items, await site.pool.get_sequence())
        await self.evidence.sites[site.name].start_generation(site.store)

    async def _rebuild_alliance_store(self) -> None:
        alliance = self._alliance
        checkpoints = [
            await read_checkpoint(site.store, name)
            for name, site in alliance.sites.items()
            if name not in alliance.federation.evicted_sites
        ]
        if any(item.state.next_index for item in checkpoints):
            for organization in [COORDINATOR_NAME, *(item.site for item in checkpoints)]:
                self._nodes.restart_organization(organization)
            await self.evidence.read_alliance_log(alliance.store)
            await delete_prefix(alliance.store, "")
            await rebuild_alliance_store(alliance.store, alliance.federation, checkpoints)
            await self.evidence.read_alliance_log(alliance.store, was_rebuilt=True)
