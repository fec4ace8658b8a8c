"""The barrier's outcome follows the experts' attendance, and not the site's share of a defect."""

import pytest

from benchmarks.barrier_model import run_week
from fedlabel.core.batches import Batch, Release
from fedlabel.core.federation import Federation, Member, Shift
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.reservation import Forecast
from fedlabel.core.state import PublicState
from fedlabel.services.site.labeling import LabelingQueue
from fedlabel.services.site.progress import create_release_writes, read_progress
from fedlabel.storage.store.memory import MemoryStore
from tests.support.protocol import MIDNIGHT


@pytest.mark.parametrize(
    "setting",
    [
        "on-call-sick",
        "on-call-17-sick",
        "on-call-sick-6",
        "sittings-sick",
        "rationed-sick",
        "sick-small",
        "false-on-call",
    ],
)
def test_reduced_team_is_late_with_and_without_a_defect_and_then_catches_up(setting):
    for seed in range(3):
        has_differed, test_count, late_count, *_ = run_week(setting, 60, seed)
        assert not has_differed
        assert 0 < late_count < test_count


@pytest.mark.parametrize(
    ("present_count", "unattended_count", "day_count", "is_expected_to_finish"),
    [
        (8, 0, 1, True),
        (6, 0, 1, False),
        (6, 2, 1, False),
        (6, 0, 2, True),
        (2, 0, 1, True),
        (1, 0, 5, True),
    ],
)
async def test_site_waits_while_its_experts_could_finish_only_some_planned_loads(
    present_count, unattended_count, day_count, is_expected_to_finish
):
    """Each of 8 experts has 40 labels a day. The site expects 200 picks, or 240 with a defect.

    After the first day no frame arrives, so all pages are unattended.
    """
    members = tuple(Member(name, name, expert_count=8, shifts=(Shift(0, 8, 8),)) for name in "abc")
    releases = (Release(MIDNIGHT, Forecast(600, 60, 0, 0)),)
    batch = Batch(0, MIDNIGHT, is_timed=True, is_closed=False, releases=releases)
    public, store = (
        PublicState(federation=Federation(("a", "b"), 1, members), batch=batch),
        MemoryStore(),
    )
    await store.commit({}, await create_release_writes(store, public, "a", MIDNIGHT))
    queue = LabelingQueue(store)
    for midnight in range(MIDNIGHT, MIDNIGHT + day_count * 86_400, 86_400):
        for time in range(midnight, midnight + 3600, 100):
            for index in range(present_count + unattended_count):
                await queue.claim(
                    str(index), time, is_unattended=index >= present_count or midnight > MIDNIGHT
                )
    test = BarrierQuery(midnight + 8 * 3600, is_timed=True)
    progress = await read_progress(store, public, "a", test)
    assert test.is_finished(progress, 18) == is_expected_to_finish
