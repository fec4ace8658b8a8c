"""The simulated experts' behavior, observed from a queue that records their requests."""

import numpy as np
import pandas as pd
import pytest

from fedlabel.tools.simulation.absences import TeamAttendance, add_ordinary_absences
from fedlabel.tools.simulation.engine import Claim
from fedlabel.tools.simulation.profiles import apply_profile
from fedlabel.tools.simulation.scenario import (
    Absence,
    ForgottenFrame,
    Outage,
    Scenario,
    ScenarioShift,
    ScenarioSite,
)
from fedlabel.tools.simulation.staff import SiteStaff

DAY_SHIFT = (ScenarioShift(7, 8, 8),)
WORKING_STYLES = [{}, {"works_in_sittings": True}, {"hourly_label_capacity": 240}]


class RecordingQueue:
    """Frames are numbered. Times are hours since the start of the scenario."""

    def __init__(self, start_time):
        self.start_time, self.queued_count, self.rows, self.hours = start_time, 0, [], [0]

    def claim_frame(self, expert_index, time):
        self.hours.append((time - self.start_time) / 3600)
        if not self.queued_count:
            return None
        self.queued_count -= 1
        self.rows.append({"expert": expert_index, "claimed": self.hours[-1]})
        return Claim(*[str(len(self.rows) - 1)] * 2)

    def save_label(self, expert_index, assignment_id, label, time):
        self.hours.append((time - self.start_time) / 3600)
        self.rows[int(assignment_id)].update(saved=self.hours[-1], label=label)


def create_scenario(sites, **fields):
    return Scenario(classes=("a", "b"), feature_count=1, sites=sites, arrival_schedule=(), **fields)


def run_staff(
    day_count,
    picks_per_round=1000,
    expert_count=8,
    work_probability=1.0,
    forgotten_frame_rate=0.0,
    **fields,
):
    """Return a row for each label. Every fourth frame is a defect."""
    site = ScenarioSite(0, "site", expert_count, **fields)
    scenario = create_scenario(
        (site,), work_probability=work_probability, forgotten_frame_rate=forgotten_frame_rate
    )
    staff = SiteStaff(scenario, site, lambda id_: int(int(id_) % 4 == 0), 0)
    queue = RecordingQueue(scenario.get_round_time(0))
    for round_index in range(48 * day_count):
        queue.queued_count += picks_per_round
        staff.work_period(queue, round_index, has_new_picks=True)
    assert queue.hours == sorted(queue.hours)
    labels = pd.DataFrame(queue.rows).dropna()
    for _, rows in labels.groupby("expert"):
        assert (rows["claimed"].values[1:] >= rows["saved"].values[:-1]).all()
    return labels.assign(day=(labels["claimed"] // 24).astype(int), hour=labels["claimed"] % 24)


def test_experts_do_not_make_up_for_absences_or_closed_days():
    labels = run_staff(4, expert_count=2, closed_weekdays=("wed",), absences=(Absence(48, 24, 1),))
    assert np.bincount(labels["day"]).tolist() == [80, 60, 0, 80]


@pytest.mark.parametrize("style", WORKING_STYLES)
def test_an_outage_delays_the_open_frames_and_stops_all_claims(style):
    labels = run_staff(2, shifts=DAY_SHIFT, outages=(Outage(15, 9),), **style)
    assert not labels[["claimed", "saved"]].stack().between(7.5, 12, inclusive="left").any()
    assert labels["claimed"].between(12, 15).any()


def test_experts_who_work_in_bursts_reach_their_daily_limit():
    counts = np.bincount(run_staff(1, expert_count=2, work_probability=0.1)["hour"].astype(int))
    assert (counts.sum(), counts.min()) == (80, 0)
    assert counts.max() > 8


def test_experts_work_only_in_their_shifts_and_up_to_the_daily_limit():
    labels = run_staff(2, expert_count=2, shifts=(ScenarioShift(22, 8, 1), ScenarioShift(6, 4, 1)))
    assert labels.groupby(["day", "expert"]).size().tolist() == [40] * 4
    hours = [set(rows["hour"].astype(int)) for _, rows in labels.groupby("expert")]
    assert hours == [{22, 23, 0, 1, 2, 3, 4, 5}, {6, 7, 8, 9}]


def test_experts_on_call_start_within_ten_minutes_and_work_at_the_declared_speed():
    labels = run_staff(6, picks_per_round=6, hourly_label_capacity=240)
    rounds = labels.groupby(labels["claimed"] // 0.5)
    delay_minutes = 60 * (rounds["claimed"].min() % 0.5)
    assert delay_minutes.max() < 10
    assert delay_minutes.mean() == pytest.approx(10 / 3, abs=0.5)
    assert (rounds["expert"].nunique().max(), labels["expert"].nunique()) == (2, 8)
    seconds = (3600 * (labels["saved"] - labels["claimed"])).groupby(labels["label"]).mean()
    assert seconds.tolist() == pytest.approx([30, 60], rel=0.15)


def test_a_site_on_call_stops_at_the_daily_limit_of_the_experts_who_are_present():
    absences = Absence(48, 48, 4), Absence(96, 48, 8)
    labels = run_staff(4, hourly_label_capacity=240, shifts=DAY_SHIFT, absences=absences)
    assert np.bincount(labels["day"]).tolist() == [320, 160, 0, 320]
    assert labels["hour"].between(7, 9.5).all()


@pytest.mark.parametrize("declared_speed", [None, 240])
def test_experts_in_sittings_come_once_or_twice_a_day(declared_speed):
    fields = {"works_in_sittings": True, "hourly_label_capacity": declared_speed}
    labels = run_staff(10, shifts=DAY_SHIFT, **fields)
    assert labels.groupby(["day", "expert"]).size().tolist() == [40] * 80
    days = run_staff(10, picks_per_round=3, shifts=DAY_SHIFT, **fields).groupby(["day", "expert"])
    assert {(rows["claimed"] != rows["saved"].shift()).sum() for _, rows in days} == {1, 2}
    assert days["hour"].min().between(7, 15).all()


def test_profiles_have_120_experts_in_one_common_shift():
    scenario = create_scenario([ScenarioSite(n, f"site_{n}", 13 + (n < 3)) for n in range(9)])

    def declare_members(name):
        staffed = apply_profile(scenario, name)
        return [staffed.declare_member(site) for site in staffed.sites]

    sizes = [member.expert_count for member in declare_members("on-call")]
    assert (sizes[0], sizes[-1], sum(sizes)) == (20, 8, 120)
    assert {member.hourly_label_capacity for member in declare_members("on-call")} == {240}
    assert {member.daily_label_capacity for member in declare_members("on-call-17")} == {221, 238}
    assert sum(member.daily_label_capacity for member in declare_members("rationed")) == 2040
    assert {member.closed_weekdays for member in declare_members("sittings")} == {("sat", "sun")}


@pytest.mark.parametrize("style", WORKING_STYLES)
def test_an_absence_stops_the_named_experts_in_mid_shift(style):
    absences = Absence(0, 48, 2, first_expert_index=3), Absence(0, 48, 4), Absence(70, 26, 8, 0)
    labels = run_staff(3, picks_per_round=6, shifts=DAY_SHIFT, absences=absences, **style)
    assert set(labels.query("day == 0")["expert"]) == {6, 7}
    assert 7 < labels.query("day == 1")["hour"].max() < 11
    assert labels.query("day == 2")["hour"].max() > 11


@pytest.mark.parametrize("style", WORKING_STYLES)
def test_a_forgotten_frame_is_answered_when_its_expert_is_next_at_work(style):
    fields = {"closed_weekdays": ("wed",), "forgotten_frames": (ForgottenFrame(48, 4),)}
    fields["absences"] = (Absence(144, 48, 8),)
    labels = run_staff(5, shifts=DAY_SHIFT, **fields, **style)
    forgotten = labels.query("day == 1").iloc[0]
    assert forgotten["saved"] - forgotten["claimed"] >= 2
    assert (labels["saved"] - labels["claimed"] >= 2).sum() == 1
    fields["forgotten_frames"] = (ForgottenFrame(48, 20),)
    labels = run_staff(5, shifts=DAY_SHIFT, **fields, **style)
    assert 4 * 24 + 7 <= labels.query("day == 1").iloc[0]["saved"] < 4 * 24 + 15


@pytest.mark.parametrize("style", WORKING_STYLES)
def test_experts_forget_frames_at_the_rate_of_the_scenario(style):
    labels = run_staff(30, picks_per_round=4, shifts=DAY_SHIFT, forgotten_frame_rate=0.2, **style)
    forgotten = labels[labels["saved"] // 24 > labels["day"]]
    assert (forgotten["saved"] // 24 == forgotten["day"] + 1).all()
    assert len(forgotten) / (8 * 29) == pytest.approx(0.2, abs=0.08)


def test_ordinary_absences_take_10_to_20_percent_of_expert_time_and_follow_the_seed():
    sites = [ScenarioSite(n, f"site_{n}", 13, (ScenarioShift(7, 8, 13),)) for n in range(9)]
    plain = create_scenario(sites, round_count=48 * 56)
    scenario = add_ordinary_absences(plain, 0)
    assert scenario == add_ordinary_absences(plain, 0) != add_ordinary_absences(plain, 1)
    masks = []
    for site in scenario.sites:
        attendance = TeamAttendance(scenario, site, 0)
        for round_index in range(20, scenario.round_count, 48):
            attendance.start_round(round_index)
            masks.append(attendance.is_absent)
    assert 0.1 < np.mean(masks) < 0.2
    team_absences = [a for site in scenario.sites for a in site.absences if a.expert_count == 13]
    assert {absence.start_round % 48 == 0 for absence in team_absences} == {False, True}
    assert scenario.forgotten_frame_rate > 0
