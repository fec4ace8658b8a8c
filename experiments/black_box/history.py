"""Queries over the events that `record` wrote."""

import math
from collections import defaultdict
from functools import cached_property

from experiments.black_box.frames import get_group_id, get_true_label


def is_within(event, start, end):
    return start < event["last_start"] and event["end"] < end


def has_overlap(event, start, end):
    return start < event["end"] and event["start"] < end


class History:
    def __init__(self, events):
        self.events = sorted(events, key=lambda event: event["end"])
        self.events_by_operation = defaultdict(list)
        for event in self.events:
            self.events_by_operation[event["operation"]].append(event)

    def select(self, *operations, **fields):
        """Return the events of `operations` that have the values of `fields`."""
        events = (event for name in operations for event in self.events_by_operation[name])
        return [event for event in events if fields.items() <= event.items()]

    def index_items(self, operation, key):
        pages = self.select(operation, status=200)
        return {item[key]: item for page in pages for item in page["reply"]["items"]}

    @cached_property
    def assignments(self):
        """Includes imported labels, which `/v1/assignments` does not list."""
        return self.labels | self.index_items("final_assignments", "frame_id")

    @cached_property
    def labels(self):
        return self.index_items("final_labels", "frame_id")

    @cached_property
    def commits(self):
        rounds = sorted(self.index_items("final_rounds", "round_index").items())
        return [item for _, item in rounds if item["state"] == "committed"]

    @cached_property
    def round_starts(self):
        """A lower bound on each round's start: the last request that did not list it yet."""
        reads = [
            (max((item["round_index"] for item in read["reply"]["items"]), default=-1), read)
            for read in self.select("newest_round", status=200)
        ]
        return {
            item["round_index"]: max(
                (read["last_start"] for index, read in reads if index < item["round_index"]),
                default=0,
            )
            for item in self.commits
        }

    @cached_property
    def budget_settings(self):
        return [event for event in self.select("settings") if "daily_label_budget" in event][-1]

    @cached_property
    def writes(self):
        """By frame_id, the acknowledged answers in order, as (label, event)."""
        writes = defaultdict(list)
        for event in self.select("import", "interrupted_import", status=200):
            for frame_id in event["frame_ids"]:
                writes[frame_id].append((get_true_label(frame_id), event))
        for event in self.select("save", "replace", "correction", status=200):
            writes[event["frame_id"]].append((event["label"], event))
        erased_groups = {event["group_id"] for event in self.select("erasure")}
        return {
            key: value for key, value in writes.items() if get_group_id(key) not in erased_groups
        }

    def may_be_lost(self, event, role="store"):
        """Whether `event` came after the start of a backup, and all disks of `role` were lost."""
        return any(
            role in restore["lost_roles"]
            and has_overlap(event, restore["start"], restore["loss_time"])
            for restore in self.select("restore", site=event["site"])
        )

    def get_recovery_time(self, event):
        """If only the newer of two restored backups holds `event`, return when it was restored."""
        for backup in self.select("older_backup", site=event["site"]):
            if has_overlap(event, backup["start"], backup["loss_time"]):
                return backup["end"]
        return None

    def may_be_missing(self, event):
        return self.may_be_lost(event) or self.get_recovery_time(event) is not None

    def may_be_refused(self, event):
        """Whether the site of `event` had left, or had lost its disks and was being restored."""
        intervals = [
            (restore["stop_time"], restore["end"])
            for restore in self.select("restore", site=event["site"])
            if restore["lost_roles"]
        ]
        intervals += [
            (absence["start"], math.inf if absence.get("is_permanent") else absence["end"])
            for absence in self.select("absence", site=event["site"])
            if event["status"] == 409
        ]
        return any(has_overlap(event, *interval) for interval in intervals)
