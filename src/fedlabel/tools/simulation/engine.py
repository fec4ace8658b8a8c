"""What the simulation driver needs from an alliance, on a cluster or in one process."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from datetime import date
from pathlib import Path
from typing import Any, Protocol, TypeVar

import msgspec

from fedlabel.core.federation import DEFAULT_PRIVACY, Allocation, PrivacySettings, TimingSettings
from fedlabel.services.site.rounds.reports import PrivacyReport
from fedlabel.storage.tables.frames import IngestResult
from fedlabel.tools.simulation.scenario import Scenario

T = TypeVar("T")

_POOL_REPLY_SECONDS = 0.2


@dataclass(frozen=True)
class SimulationOptions:
    engine: str = "cluster"
    round_count: int | None = None
    """`None` means the scenario's `round_count`."""
    seed: int = 0
    """Seeds the experts' mistakes, and the noise of the in-process engine only."""
    strategy: str = "default"
    learner_options: tuple[tuple[str, float], ...] = ()
    allocation: Allocation = "global"
    privacy: PrivacySettings = DEFAULT_PRIVACY
    skips_idle_rounds: bool = False
    """Omits the rounds that can neither draw nor publish: about 90% of them with rationed teams.

    It is off because the encoder's refits count rounds, and so come later. See journal/demo.md.
    """

    def create_federation_fields(self, scenario: Scenario) -> dict[str, Any]:
        """Return the fields of `Federation` that both engines share, apart from the data shape."""
        return {
            "learner_options": dict(self.learner_options),
            "feature_names": scenario.feature_names,
            "daily_label_budget": scenario.daily_label_budget,
            "strategy": self.strategy,
            "allocation": self.allocation,
            "privacy": self.privacy,
            "timing": TimingSettings(
                scenario.round_seconds,
                admission_hours=scenario.admission_hours,
                manual_rounds=True,
                pool_reply_seconds=_POOL_REPLY_SECONDS,
            ),
        }


class Claim(msgspec.Struct, frozen=True):
    assignment_id: str
    frame_id: str


class AssignmentRow(msgspec.Struct, frozen=True):
    frame_id: str
    round_index: int
    budget_day: date


class LabelRow(msgspec.Struct, frozen=True):
    frame_id: str
    label: int
    first_model_version: int | None
    weight: float


class RoundRow(msgspec.Struct, frozen=True):
    model_version: int | None
    releases_picks: bool


class SiteHandle(Protocol):
    """The actions of one site's operator and experts."""

    def upload_frames(self, path: Path) -> IngestResult: ...

    def import_labels(self, path: Path) -> None:
        """Import a file of labeled frames that the site has not uploaded."""

    def claim_frame(self, expert_index: int, time: float) -> Claim | None:
        """Ask for a frame when the site's clock shows `time`. It may raise `EarlyClaimError`."""

    def save_label(
        self, expert_index: int, assignment_id: str, label: int, time: float
    ) -> None: ...

    def count_slots(self) -> int:
        """Return the number of slots that no expert has taken."""

    def list_assignments(self) -> list[AssignmentRow]: ...

    def list_labels(self) -> list[LabelRow]: ...

    def get_privacy(self) -> PrivacyReport: ...

    def download_model(self, version: int, with_threshold: bool = False) -> bytes:
        """Return `version` in ONNX format."""

    def download_site_model(self) -> bytes: ...


class Engine(Protocol):
    @property
    def sites(self) -> Sequence[SiteHandle]:
        """In the order of the scenario's sites."""

    def set_time(self, time: float) -> None: ...

    def set_reachable(self, site_index: int, is_reachable: bool) -> None:
        """Stop or start the servers of a site. Its store and its workers keep running."""

    def run_round(self) -> RoundRow:
        """Run the scheduled round of the current time, until its sites have applied its end."""

    def map_sites(self, function: Callable[[int], T]) -> list[T]:
        """Call `function` with each site index, concurrently if the engine supports it."""
