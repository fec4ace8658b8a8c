"""The public state of the searches from known examples, which `training/search.py` updates."""

import msgspec
import numpy as np
from msgspec.structs import replace

from fedlabel.learning.interface import LearnerState
from fedlabel.learning.model.components import Components
from fedlabel.learning.sections import has_section, join_columns, read_section


class ComponentSearches(msgspec.Struct, frozen=True):
    """One element for each component. Only a candidate searches."""

    example_counts: np.ndarray
    """The noisy count of the examples that the next sum measures, or 0."""
    purities: np.ndarray
    """The most of a search's picks that may be of its class. It is 0 without a search."""
    start_estimates: np.ndarray
    """`RoundContext.assigned_estimate` at the start of the search."""
    is_significant: np.ndarray
    """Whether the search had many labels. They have no budget left, so it must not forget them."""
    is_found: np.ndarray
    """Whether the search has succeeded."""

    @property
    def is_searching(self) -> np.ndarray:
        return np.asarray(self.purities > 0)


class Searches(msgspec.Struct, frozen=True):
    columns: ComponentSearches
    version: int
    previous_version: int
    """Those of the last two counts."""
    is_due: bool = False
    """Whether the next sum counts examples."""
    age: float = 0.0
    """The epochs since the last count."""
    assigned_estimate: float = 0.0
    """`RoundContext.assigned_estimate` at the last count."""
    limit_share: float = 0.0
    """The class limit of the last planned draw, relative to its picks."""
    has_new_direction: bool = False
    """Whether the last sum has turned a searching candidate."""


def _create_columns(count: int) -> ComponentSearches:
    zeros = np.zeros(count)
    return ComponentSearches(zeros, zeros, zeros, zeros > 0, zeros > 0)


def create_searches() -> Searches:
    return Searches(_create_columns(0), 0, 0, is_due=True)


def resize_searches(searches: Searches, components: Components) -> Searches:
    """Components are only appended, unless the first fit has restarted the training."""
    added_count = len(components.classes) - len(searches.columns.purities)
    if added_count < 0:
        return replace(searches, columns=_create_columns(len(components.classes)))
    return replace(searches, columns=join_columns(searches.columns, _create_columns(added_count)))


def read_searches(state: LearnerState, version: int = 0) -> Searches:
    """A state without the section has counted the examples up to `version`."""
    searches = Searches(_create_columns(0), version, version)
    if has_section(state, Searches):
        searches = read_section(state, Searches)
    return resize_searches(searches, read_section(state, Components))
