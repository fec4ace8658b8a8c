"""Synthetic frames. A frame_id is CLASS-GROUP-INDEX, and determines the frame's features."""

import random

CLASSES = ["normal", "hot_spot", "cold_cell"]
ADDED_CLASS = "swelling"
FEATURE_COUNT = 8


def get_true_label(frame_id):
    return frame_id.split("-")[0]


def get_group_id(frame_id):
    return frame_id.split("-")[1]


def compute_features(frame_id):
    """Return multiples of 1/1024, which CSV, JSON and float32 all represent exactly."""
    generator = random.Random(frame_id)
    class_index = [*CLASSES, ADDED_CLASS].index(get_true_label(frame_id))
    means = [4 * (0 < class_index == axis) for axis in range(FEATURE_COUNT)]
    return [round(1024 * generator.gauss(mean, 1)) / 1024 for mean in means]


def create_frame_ids(group_count, label=None):
    """Return one frame_id for each of `group_count` new groups, of `label` if it is set."""
    labels = [label] * group_count if label else random.choices(CLASSES, [92, 6, 2], k=group_count)
    return [f"{label}-g{random.getrandbits(64):016x}-0" for label in labels]


def create_sibling_ids(frame_ids):
    """Return a new frame_id in the group of each of `frame_ids`."""
    return [f"{frame_id.rsplit('-', 1)[0]}-{random.getrandbits(40)}" for frame_id in frame_ids]


def encode_csv(frame_ids, has_labels=False):
    rows = [["frame_id", "group_id", *(f"f{index}" for index in range(FEATURE_COUNT)), "label"]]
    rows += [
        [frame_id, get_group_id(frame_id), *compute_features(frame_id), get_true_label(frame_id)]
        for frame_id in frame_ids
    ]
    return "\n".join(",".join(map(str, row if has_labels else row[:-1])) for row in rows).encode()
