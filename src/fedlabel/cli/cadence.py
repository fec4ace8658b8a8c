"""The text with which commands describe a federation's cadence."""

from fedlabel.core.federation import Federation, Member, Shift
from fedlabel.learning.cadence import Cadence

_GOOD_BUDGET_SHARE = 0.85
_GOOD_MODELS_PER_DAY = 15


def describe_cadence(cadence: Cadence) -> str:
    return (
        f"{cadence.models_per_day:.1f} models a working day, "
        f"at most {cadence.longest_gap_hours:g} hours apart, "
        f"with {cadence.budget_share:.0%} of the label budget "
        f"({cadence.pick_share:.0%} at full weight)"
    )


def describe_shift(site: Member, shift: Shift) -> str:
    hour, minute = divmod(round(60 * (shift.start_hour or shift.start_hour_utc or 0)), 60)
    time_zone = "UTC" if shift.start_hour is None else site.time_zone
    weekdays = " ".join(day for day in shift.weekdays if day not in site.closed_weekdays)
    return (
        f"{hour:02}:{minute:02} {time_zone} for {shift.duration_hours:g} hours, "
        f"{shift.expert_count} experts, {weekdays}"
    )


def list_improvements(federation: Federation, cadence: Cadence) -> list[str]:
    staffed = federation.staffed_members
    advice = [
        f"{site.name} has no experts, so none of its frames is picked or learned from"
        for site in federation.members
        if not site.has_experts
    ]
    if names := [site.name for site in staffed if not site.shifts]:
        advice.append(
            f"declare the shifts of {', '.join(names)}; without them frames are drawn at night"
        )
    if names := [site.name for site in staffed if not site.monthly_frame_count]:
        advice.append(
            f"declare monthly_frame_count of {', '.join(names)}; a site with more than the mean "
            "volume has too few slots for its picks"
        )
    if cadence.models_per_day < _GOOD_MODELS_PER_DAY:
        advice.append(
            "for a model in every round, all sites need common shifts with two experts on duty "
            "who start within 10 minutes, and hourly_label_capacity = 240 or more"
        )
    is_team_small = cadence.pick_share < cadence.budget_share < _GOOD_BUDGET_SHARE
    if is_team_small and cadence.limiting_site:
        advice.append(f"{cadence.limiting_site} has the least labeling time for its share of picks")
    if cadence.longest_admission_days == 7 > federation.timing.admission_days:
        advice.append("the sites' closed days differ, so new frames enter the pool once a week")
    return advice
