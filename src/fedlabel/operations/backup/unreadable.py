"""Records of a damaged store that a restore cannot merge."""

import contextlib
from collections.abc import Iterator

from fedlabel.errors import FormatError, UnavailableError


class UnreadableRecords:
    """A restore overwrites the store, so it discards a label only with `skips_labels`."""

    def __init__(self, skips_labels: bool = False) -> None:
        self._skips_labels = skips_labels
        self.reasons: dict[str, str] = {}
        """By the name of each skipped record."""

    @contextlib.contextmanager
    def skip_record(self, name: str, *, holds_labels: bool = False) -> Iterator[None]:
        """End the block at a decoding error or a missing chunk, and keep the reason."""
        try:
            yield
        except (FormatError, UnavailableError) as error:
            if holds_labels and not self._skips_labels:
                raise FormatError(
                    f"nothing was restored, because {name} is unreadable ({error}), and may hold "
                    "the only copy of a label. Use the release that wrote it, or pass "
                    "--skip-unreadable-labels to discard such records"
                ) from error
            self.reasons.setdefault(name, str(error))
