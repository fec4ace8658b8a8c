"""The text with which commands describe a federation's cadence."""

from fedlabel.core.federation import Federation, Member, Shift
from fedlabel.learning.cadence import Cadence

_GOOD_BUDGET_SHARE = 0.9
_GOOD_MODELS_PER_DAY = 24


def describe_cadence(cadence: Cadence) -> str:
    return (
        f"{cadence.models_per_day:.1f} models a day, at most {cadence.longest_gap_hours:g} hours "
        f"apart, with {cadence.budget_share:.0%} of the label budget"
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
    staffed = [site for site in federation.members if site.has_experts]
    advice = [
        f"{site.name} has no experts, so none of its frames is picked or learned from"
        for site in federation.members
        if not site.has_experts
    ]
    if names := [site.name for site in staffed if not site.shifts]:
        advice.append(f"declare the shifts of {', '.join(names)}; without them a batch takes a day")
    if names := [site.name for site in staffed if not site.monthly_frame_count]:
        advice.append(
            f"declare monthly_frame_count of {', '.join(names)}; a site with more than the mean "
            "volume makes batches late"
        )
    is_limited = (
        cadence.budget_share < _GOOD_BUDGET_SHARE or cadence.models_per_day < _GOOD_MODELS_PER_DAY
    )
    if is_limited and cadence.limiting_site:
        advice.append(
            f"{cadence.limiting_site} has the least labeling time for its share of the picks; "
            "more experts there, and shifts that overlap at all sites, shorten the batches"
        )
    return advice
