"""A site that alone holds a defect must reply like the sites without it."""

from collections.abc import Iterator, Sequence

from fedlabel.tools.faults.history import Event, SentReply, select_events

_DATA_DEPENDENT_STATUSES = ("failed", "invalid_model", "invalid_sum")
"""No fault or procedure explains them. The others follow from outages, files and stale requests."""


def check_replies(history: Sequence[Event]) -> Iterator[str]:
    first_vectors: dict[int, SentReply] = {}
    for reply in select_events(history, SentReply):
        if reply.status in _DATA_DEPENDENT_STATUSES:
            yield f"{reply.site} showed the status {reply.status} at entry {reply.next_index}"
        first = first_vectors.setdefault(reply.next_index, reply) if reply.has_vector else reply
        if reply.byte_count != first.byte_count:
            yield (
                f"{reply.site} answered entry {reply.next_index - 1} with {reply.byte_count} "
                f"bytes, and {first.site} with {first.byte_count}"
            )
