"""The public state of the open batch, and of the daily label budget."""

from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from fedlabel.core.day_counter import DayCounter
from fedlabel.core.federation import SECONDS_PER_DAY
from fedlabel.core.mechanisms.draw import DrawQuery, Padding, SiteSlots

_RETAINED_DAY_COUNT = 400


class Batch(msgspec.Struct, frozen=True):
    """Slots whose labels enter the sums together. The first round trains, as if one had closed."""

    first_round_index: int = 0
    opened_at: int = 0
    empty_until: int = 0
    """If the batch has no slots by then, it closes, so that imports and late answers train."""
    is_timed: bool = False
    is_closed: bool = True
    failed_test_time: int = 0
    """The last test at which some site had not finished, or 0."""
    sites: dict[str, SiteSlots] = {}
    """Those of the batch's draw. Manual rounds can add up several draws."""
    padding: Padding = "none"
    drawn_at: int = 0
    draw_round_index: int = -1
    pick_count: float = 0.0
    """The expected picks of all sites."""
    first_test_time: int = 0
    """For a migrated batch, whose queues have no public length: timed rounds wait until then."""
    finished_sites: tuple[str, ...] = ()
    """The optional sites that had taken their slots at the last test."""

    @property
    def max_slot_count(self) -> int:
        return max((site.slot_count for site in self.sites.values()), default=0)

    def is_waiting_for(self, site_name: str, time: int) -> bool:
        """Return whether the batch stays open at `time` if the site has not finished."""
        if (site := self.sites.get(site_name)) is None:
            return False
        return site.wait_seconds is None or time < self.drawn_at + site.wait_seconds

    def add_draw(self, query: DrawQuery, round_index: int, time: int) -> "Batch":
        sites = dict(self.sites)
        for name, site in query.sites.items():
            earlier_count = sites[name].slot_count if name in sites else 0
            sites[name] = replace(site, slot_count=site.slot_count + earlier_count)
        return replace(
            self,
            sites=sites,
            finished_sites=(),
            padding=query.padding,
            drawn_at=time,
            draw_round_index=round_index,
            pick_count=self.pick_count + query.pick_count,
        )

    def shift_times(self, seconds: int) -> "Batch":
        """Follow a correction of all clocks."""
        return replace(
            self,
            opened_at=self.opened_at + seconds,
            empty_until=self.empty_until + seconds,
            failed_test_time=self.failed_test_time and self.failed_test_time + seconds,
            drawn_at=self.drawn_at and self.drawn_at + seconds,
            first_test_time=self.first_test_time and self.first_test_time + seconds,
        )


class SiteBudget(msgspec.Struct, frozen=True):
    """Public upper bounds on one site's frames in a budget period."""

    backlog_count: int = 0
    """Those that were still queued when the period started."""
    drawn_count: int = 0
    claim_count: int = 0
    """Those that the experts can claim, of both kinds."""
    is_backlog_private: bool = False
    """Whether the number of frames in the backlog is hidden among blanks."""


class Budget(msgspec.Struct, frozen=True):
    """A period in which frames count against the daily budget. Each change of day starts one."""

    period_index: int = 0
    drawn: DayCounter = DayCounter()
    """An upper bound on the frames that the day's draws have queued at all sites."""
    sites: dict[str, SiteBudget] = {}
    """A site that leaves keeps its entry."""
    draw_count: int = 0
    pick_count: float = 0.0
    frame_estimate: float = 0.0
    """The expected picks of the period, and its expected frames with the fillers."""

    @property
    def day(self) -> int:
        return self.drawn.day

    def get_site(self, name: str) -> SiteBudget:
        return self.sites.get(name, SiteBudget())

    def compute_claim_bound(self, allowances: dict[str, int]) -> int:
        """Bound the day's claims at all sites, if those of `allowances` may reach that many."""
        counts = {name: site.claim_count for name, site in self.sites.items()}
        counts |= {name: max(count, counts.get(name, 0)) for name, count in allowances.items()}
        return self.drawn.carried_count + sum(counts.values())

    def start_period(
        self, day: int, open_slots: dict[str, SiteSlots], is_jump: bool = False
    ) -> "Budget":
        sites = {}
        for name, site in open_slots.items():
            count = min(site.slot_count, site.claim_allowance)
            # Slots beyond one allowance belong to the following days.
            is_spread = site.filler_weight > 0 and site.slot_count > count
            sites[name] = SiteBudget(count, count * is_spread, count, not site.filler_weight)
        drawn = self.drawn.move_to_day(day, is_jump, _RETAINED_DAY_COUNT)
        drawn = drawn.add_count(sum(site.drawn_count for site in sites.values()))
        return Budget(self.period_index + 1, drawn, sites)

    def record_finished_slots(self, time: int, late_sites: Collection[str] = ()) -> "Budget":
        """Slots that were finished when the day began are no backlog of that day."""
        if time > self.day * SECONDS_PER_DAY:
            return self
        sites = {
            name: site if name in late_sites else replace(site, backlog_count=0)
            for name, site in self.sites.items()
        }
        return replace(self, sites=sites)

    def add_draw(self, query: DrawQuery) -> "Budget":
        sites, added_count = dict(self.sites), 0
        for name, slots in query.sites.items():
            old = self.get_site(name)
            count = max(0, min(slots.slot_count, slots.draw_allowance - old.drawn_count))
            claim_count = min(slots.claim_allowance, old.claim_count + slots.slot_count)
            claim_count = max(claim_count, old.claim_count)
            sites[name] = replace(old, drawn_count=old.drawn_count + count, claim_count=claim_count)
            added_count += count
        frame_count = added_count if query.padding == "fillers" else query.pick_count
        return Budget(
            self.period_index,
            self.drawn.add_count(added_count),
            sites,
            self.draw_count + 1,
            self.pick_count + query.pick_count,
            self.frame_estimate + frame_count,
        )
