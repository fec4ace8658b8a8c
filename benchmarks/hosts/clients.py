"""The uploads and simulated experts of one site, in a deployment from `benchmarks.hosts.layout`.

Run these commands on a machine that will not be destroyed.
"""

import contextlib
import math
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.hosts.layout import create_workload, directory_argument, frames_option
from fedlabel.client import Client
from fedlabel.errors import EarlyClaimError, NotFoundError, UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.benchmark.loading import upload_frames
from fedlabel.tools.benchmark.workload import ARRIVAL_SHARE, CLASSES, get_true_class
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.clients import Clients

UPLOAD_ROWS = 1_000_000
UPLOADS_PER_ROUND = 10
EXPERT_COUNT = 6
EXPERT_PAUSE_SECONDS = 0.04
MAX_DAY = 10**6
"""This machine does not know the simulated date, so the checker uses that of the stored claim."""
main = click.Group(help=__doc__)


def find_site_frames(cluster, site, frame_count):
    """Return the workload, and the range of the frames of `site`."""
    names = cluster.federation.site_names
    workload = create_workload(frame_count, len(names))
    bounds = np.cumsum([0, *workload.list_site_frame_counts()]).tolist()
    return workload, range(*bounds[names.index(site) :][:2])


@main.command("load")
@directory_argument
@click.argument("site")
@frames_option
def load_site(directory, site, frames):
    """Upload the frames of SITE."""
    cluster = LocalCluster(directory)
    workload, rows = find_site_frames(cluster, site, frames)

    def upload_file(first):
        upload_frames(operator, workload, first, min(UPLOAD_ROWS, rows.stop - first))

    with cluster.create_site_client(site) as operator, ThreadPoolExecutor(4) as executor:
        list(executor.map(upload_file, rows[::UPLOAD_ROWS]))


def claim_without_waiting(expert):
    """The simulated clock runs faster than real time, so the announced wait is too long."""
    with contextlib.suppress(EarlyClaimError):
        return expert.claim_assignment(wait=False)


class SiteClients:
    def __init__(self, cluster, history, site, frame_count):
        self.clients, self.record = Clients(cluster, history, site), history.append_event
        self.workload, rows = find_site_frames(cluster, site, frame_count)
        self.row_count = math.ceil(len(rows) * ARRIVAL_SHARE / UPLOADS_PER_ROUND)
        self.site, self.first_frame, self.upload_count = site, frame_count + rows.start, 0

    def label_frame(self, index):
        *times, item = self.clients.call(claim_without_waiting, index)
        details = (item["assignment_id"], item["frame_id"], tuple(item["features"])) if item else ()
        self.record(events.Claim(*times, self.site, f"expert_{index}", *details, end_day=MAX_DAY))
        if item:
            label = get_true_class(item["frame_id"])
            *times, _ = self.clients.call(lambda site: site.save_label(details[0], label), index)
            self.record(events.LabelSave(*times, self.site, details[0], CLASSES.index(label)))

    def upload_batch(self, index):
        arguments = self.workload, self.first_frame + index * self.row_count, self.row_count
        *times, result = self.clients.call(lambda site: upload_frames(site, *arguments))
        self.record(events.Upload(*times, self.site, index, result["accepted_count"]))

    def upload_new_batch(self):
        self.upload_batch(self.upload_count)
        self.upload_count += 1

    def read_privacy(self, is_final=False):
        *times, report = self.clients.call(Client.get_privacy)
        self.record(events.PrivacyRead(*times, self.site, report["epsilon_spent"], is_final))

    def read_model(self):
        start_time = time.time()
        with contextlib.suppress(UnavailableError, NotFoundError):
            model = self.clients.get_connection().get_model()
            fields = model["version"], tuple(model["rounds"]), tuple(model["sites"])
            self.record(events.ModelRead(start_time, time.time(), self.site, *fields))


@main.command("run")
@directory_argument
@click.argument("site")
@click.argument("end_time", type=float)
@click.argument("history_file", type=Path)
@frames_option
def run_clients(directory, site, end_time, history_file, frames):
    """Label and upload until the Unix time END_TIME, which must follow the last round."""
    cluster = LocalCluster(directory)
    with cluster.create_site_client(site) as operator:
        tokens = [operator.add_account(f"expert_{i}", replace=True) for i in range(EXPERT_COUNT)]
    description = replace(cluster.description.get_site(site), expert_tokens=tokens)
    cluster.description = replace(cluster.description, sites=[description])
    load = SiteClients(cluster, events.HistoryFile(history_file), site, frames)
    for index in range(EXPERT_COUNT):
        load.clients.start_loop(partial(load.label_frame, index), EXPERT_PAUSE_SECONDS)
    for action in load.upload_new_batch, load.read_privacy, load.read_model:
        load.clients.start_loop(action, 0.9)
    time.sleep(end_time - time.time())
    load.clients.join_loops()
    # A site accepts a repeated upload only if it has lost frames.
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(load.upload_batch, range(load.upload_count)))
    load.read_privacy(is_final=True)


if __name__ == "__main__":
    main()
