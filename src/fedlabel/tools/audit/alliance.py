"""The small simulated alliance on which the statistical audits run."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from fedlabel.core.federation import Federation, Member, PrivacySettings, Shift, TimingSettings
from fedlabel.storage.tables.frames import FrameBatch
from fedlabel.tools.simulation.experts import ExpertTeam
from fedlabel.tools.simulation.in_process import (
    NO_WRAPPERS,
    InProcessAlliance,
    InProcessSite,
    Wrappers,
    derive_masking_key,
)
from fedlabel.tools.simulation.scenario import DEFAULT_START_TIME

CLASSES = ("normal", "common_defect", "rare_defect")
NORMAL, COMMON_DEFECT, RARE_DEFECT = range(len(CLASSES))
FEATURE_COUNT = 8
CLASS_CENTERS = 6 * np.eye(len(CLASSES), FEATURE_COUNT, k=-1, dtype=np.float32)
LABELS_PER_EXPERT_PER_DAY = 40


def create_member(index: int, expert_count: int, shifts: tuple[Shift, ...] = ()) -> Member:
    name = f"site_{index}"
    return Member(
        name,
        derive_masking_key(name).public_key,
        expert_count=expert_count,
        daily_label_capacity=expert_count * LABELS_PER_EXPERT_PER_DAY,
        shifts=shifts,
    )


def draw_frames(labels: np.ndarray, generator: np.random.Generator) -> FrameBatch:
    """Return one frame for each class index in `labels`. Its id ends with that index."""
    prefix = generator.bytes(8).hex()
    frame_ids = [f"{prefix}-{row}-{label}" for row, label in enumerate(labels.tolist())]
    noise = generator.standard_normal((len(labels), FEATURE_COUNT), np.float32)
    return FrameBatch(pa.array(frame_ids, pa.string()), CLASS_CENTERS[labels] + noise)


def draw_ordinary_frames(count: int, generator: np.random.Generator) -> FrameBatch:
    """Return frames of which 1% have the common defect."""
    return draw_frames(np.where(generator.random(count) < 0.01, COMMON_DEFECT, NORMAL), generator)


async def label_next_frame(site: InProcessSite) -> bool:
    """Label one frame as a simulated expert. Return `False` if the queue is empty."""
    if assignment := await site.queue.claim("expert"):
        label = int(assignment.frame.frame_id.rpartition("-")[2])
        await site.queue.save_label(assignment.assignment_id, "expert", label)
    return assignment is not None


class StaffedAlliance(InProcessAlliance):
    """Its simulated experts keep to their members' shifts and capacities."""

    def __init__(
        self,
        members: Sequence[Member],
        privacy: PrivacySettings,
        seed: int,
        wrappers: Wrappers = NO_WRAPPERS,
    ) -> None:
        timing = TimingSettings(pool_reply_seconds=0, step_reply_seconds=0)
        federation = Federation(
            CLASSES, FEATURE_COUNT, tuple(members), privacy=privacy, timing=timing
        )
        super().__init__(federation, DEFAULT_START_TIME.timestamp(), seed, wrappers)
        self._teams = {
            member.name: ExpertTeam(
                member,
                LABELS_PER_EXPERT_PER_DAY,
            )
            for member in members
        }

    async def run_period(self) -> None:
        """Run a round, and then let the experts label until the next one is due."""
        await self.run_round()
        round_seconds = self.federation.timing.round_seconds
        for name, team in self._teams.items():
            for expert_index in team.iterate_turns(self.time, round_seconds):
                if not await label_next_frame(self.sites[name]):
                    break
                team.record_label(expert_index)
        self.time += round_seconds
