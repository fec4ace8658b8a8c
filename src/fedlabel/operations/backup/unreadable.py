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
                    f"nothing was restored, because {name} in the site's store is unreadable "
                    f"({error}), and may hold a label that the backup lacks. Use the release that "
                    "wrote the store, or pass --skip-unreadable-labels to discard such records"
                ) from error
            self.reasons.setdefault(name, str(error))
