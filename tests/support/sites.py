"""One site of a local cluster, as its operator and its simulated experts use it."""

import contextlib
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.csv

from fedlabel.services.worker.segment_log import read_logged_segments
from fedlabel.storage.node.config import Role
from tests.support.commands import create_labeled_table, run_command, run_json_command

ROW_COUNT = 3000


def get_group_id(frame_id):
    return frame_id.partition("/")[0]


def find_files(directory, patterns):
    names = set()
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            if not path.is_socket() and any(map(path.read_bytes().__contains__, patterns)):
                names.add(path.parent.name)
    return names


class OperatedSite:
    def __init__(self, cluster, name, directory):
        self.cluster = cluster
        self.name = name
        self.directory = directory
        self.options = "--directory", cluster.directory, "--site", name
        self.servers = cluster.find_nodes(Role.SITE_SERVER, name)
        self.client = cluster.create_site_client(name)

    def run_command(self, *arguments):
        return run_json_command(*arguments, *self.options)

    def run_failing_command(self, *arguments):
        return run_command(*arguments, *self.options, expected_status=1).stderr

    def write_frames(self, seed, group_seed=None, row_count=ROW_COUNT, **constant_columns):
        """Each frame has its own group. Files with equal `group_seed` have the same groups."""
        group_seed = seed if group_seed is None else group_seed
        groups = [f"{group_seed}-{index}" for index in range(row_count)]
        columns = {"group_id": groups, "frame_id": [f"{group}/{seed}" for group in groups]}
        columns |= {name: np.full(row_count, value) for name, value in constant_columns.items()}
        table = create_labeled_table(row_count, seed).drop_columns(["frame_id", "label"])
        for name, values in columns.items():
            table = table.append_column(name, pa.array(values))
        path = self.directory / f"{self.name}-{seed}.csv"
        pyarrow.csv.write_csv(table, path)
        return path

    def label_queue(self):
        """Label every queued frame, and return their groups."""
        expert, groups = self.cluster.create_site_client(self.name, 0), set()
        while claim := expert.claim_assignment():
            expert.save_label(claim["assignment_id"], claim["classes"][claim["features"][1] > 3])
            groups.add(get_group_id(claim["frame_id"]))
        return groups

    def run_until_labeled(self, group_seed):
        """Run rounds until they pick a group of `group_seed`, and return all labeled groups."""
        groups = set()
        with self.cluster.create_coordinator_client() as coordinator:
            for _ in range(20):
                assert coordinator.run_round()["state"] == "committed"
                groups |= self.label_queue()
                if any(group.startswith(f"{group_seed}-") for group in groups):
                    return groups
        raise AssertionError(f"20 rounds picked no group of seed {group_seed}")

    def erase_nodes(self, role=None):
        """Stop the site servers, and restart the other nodes of `role` with empty disks."""
        names = self.cluster.find_nodes(role, self.name)
        self.cluster.kill(self.servers + names)
        for name in names:
            shutil.rmtree(self.cluster.configs[name].data_directory)
        self.cluster.start(set(names) - set(self.servers))

    def list_segment_names(self):
        directories = list((self.cluster.directory / self.name).glob("nodes/*/data"))
        paths = [path for directory in directories for path in directory.glob("segments/*.segment")]
        return {path.stem for path in paths}.union(*map(read_logged_segments, directories))
