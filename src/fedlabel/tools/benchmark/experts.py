"""Simulated experts who empty their queues between two rounds."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from fedlabel.client import Client
from fedlabel.tools.benchmark.workload import get_true_class


def _label_queue(expert: Client) -> list[str]:
    frame_ids = []
    while assignment := expert.claim_assignment():
        frame_ids.append(assignment["frame_id"])
        expert.save_label(assignment["assignment_id"], get_true_class(assignment["frame_id"]))
    return frame_ids


def label_queues(experts: Sequence[Client]) -> list[str]:
    """Return the ids of the labeled frames, once each expert has found its queue empty."""
    with ThreadPoolExecutor(len(experts)) as executor:
        return [frame_id for queue in executor.map(_label_queue, experts) for frame_id in queue]
