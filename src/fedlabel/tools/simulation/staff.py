"""What one site's simulated experts do between two rounds: label, and then poll an empty queue."""

from collections.abc import Callable

from fedlabel.core.federation import PrivacySettings
from fedlabel.learning.calendars import compute_slot_seconds
from fedlabel.services.site.progress import compute_max_idle_count
from fedlabel.tools.simulation.engine import SiteHandle
from fedlabel.tools.simulation.experts import ExpertTeam
from fedlabel.tools.simulation.scenario import Scenario, ScenarioSite


class SiteStaff:
    def __init__(
        self,
        scenario: Scenario,
        site: ScenarioSite,
        get_label: Callable[[str], int],
        privacy: PrivacySettings,
        seed: int,
    ) -> None:
        self._scenario = scenario
        self._member = scenario.declare_member(site)
        self._team = ExpertTeam(scenario, site, seed)
        self._get_label = get_label
        self._max_poll_count = compute_max_idle_count(privacy)
        self._remaining_poll_count = 0
        """An open page keeps polling, but polls beyond the barrier's wait have no effect."""
        self._is_queue_empty = True

    def work_period(self, site: SiteHandle, round_index: int, has_new_picks: bool) -> list[str]:
        """Work from round `round_index` until the next one. Return the labeled frame ids."""
        if has_new_picks:
            self._remaining_poll_count, self._is_queue_empty = self._max_poll_count, False
        turns, present_index = self._team.plan_round(round_index)
        frame_ids = []
        for expert_index in () if self._is_queue_empty else turns:
            frame_id = site.label_next_frame(expert_index, self._get_label)
            if frame_id is None:
                self._is_queue_empty = True
                break
            self._team.record_label(expert_index)
            frame_ids.append(frame_id)
        if present_index is not None and self._is_queue_empty and self._member.has_experts:
            for time in self._list_poll_times(round_index, len(frame_ids) / max(1, len(turns))):
                site.poll_queue(present_index, time)
                self._remaining_poll_count -= 1
        return frame_ids

    def _list_poll_times(self, round_index: int, busy_share: float) -> list[float]:
        """Return the middle of each idle slot in the rest of the round's period."""
        end_time = self._scenario.get_round_time(round_index + 1)
        start_time = end_time - (1 - busy_share) * self._scenario.round_seconds
        slot_seconds = compute_slot_seconds(self._member)
        slots = range(round(start_time / slot_seconds), round(end_time / slot_seconds))
        return [(slot + 0.5) * slot_seconds - 1e-3 for slot in slots[: self._remaining_poll_count]]
