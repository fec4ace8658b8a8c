"""The uploads and simulated experts of a deployment from `benchmarks.hosts.layout`.

Run each command as COUNT processes, numbered by INDEX, on machines that will not be destroyed.
"""

import contextlib
import copy
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.hosts.layout import EXPERT_COUNT, directory_argument, read_workload
from benchmarks.hosts.timetable import sleep_until, timetable_options
from fedlabel.client import Client
from fedlabel.errors import EarlyClaimError, NotFoundError, UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.tools.benchmark.loading import upload_frames
from fedlabel.tools.benchmark.workload import ARRIVAL_SHARE, CLASSES, get_true_class
from fedlabel.tools.faults import history as events
from fedlabel.tools.faults.clients import Clients

UPLOAD_ROWS = 1_000_000
UPLOADS_PER_ROUND = 10
EXPERT_PAUSE_SECONDS = 0.2
IDLE_PAUSE_SECONDS = 10.0
"""An idle expert's mean pause. Each also asks for a frame when the clock starts to skip."""
MAX_DAY = 10**6
"""This machine does not know the simulated date, so the checker uses that of the stored claim."""
main = click.Group(help=__doc__)
share_option = click.option("--share", type=(int, int), default=(0, 1), metavar="INDEX COUNT")


def list_site_frames(cluster):
    """Return the range of the frames of each site."""
    bounds = np.cumsum([0, *read_workload(cluster.directory).list_site_frame_counts()]).tolist()
    return dict(zip(cluster.federation.site_names, map(range, bounds, bounds[1:]), strict=True))


@main.command("load")
@directory_argument
@share_option
def load_sites(directory, share):
    """Upload the frames of all sites, which progress at the same relative rate."""
    cluster, workload = LocalCluster(directory), read_workload(directory)
    files = sorted(
        (start / len(rows), site, rows[start : start + UPLOAD_ROWS])
        for site, rows in list_site_frames(cluster).items()
        for start in range(0, len(rows), UPLOAD_ROWS)
    )

    def upload_file(_, site, rows):
        clients = Clients(cluster, events.HistoryFile(directory / "load.jsonl"), site)
        clients.call(lambda operator: upload_frames(operator, workload, rows.start, len(rows)))

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(lambda file: upload_file(*file), files[share[0] :: share[1]]))


def claim_without_waiting(expert):
    """Return an empty assignment before the expert's turn. The announced wait is simulated time."""
    try:
        return expert.claim_assignment(wait=False)
    except EarlyClaimError:
        return {}


class SiteClients:
    def __init__(self, cluster, history, site, timetable):
        self.workload, rows = read_workload(cluster.directory), list_site_frames(cluster)[site]
        with cluster.create_site_client(site) as client:
            tokens = [client.add_account(f"expert_{i}", replace=True) for i in range(EXPERT_COUNT)]
        description = replace(cluster.description.get_site(site), expert_tokens=tokens)
        cluster = copy.copy(cluster)
        cluster.description = replace(cluster.description, sites=[description])
        self.clients, self.record = Clients(cluster, history, site), history.append_event
        self.row_count = math.ceil(len(rows) * ARRIVAL_SHARE / UPLOADS_PER_ROUND)
        self.site, self.first_frame = site, self.workload.frame_count + rows.start
        self.timetable, self.upload_count, self.claim_times = timetable, 0, [0.0] * EXPERT_COUNT

    def run_until(self, end_time):
        self.clients.restart_time = end_time  # The site may be switched off until then.
        for index in range(EXPERT_COUNT):
            self.clients.start_loop(partial(self.label_frame, index), EXPERT_PAUSE_SECONDS)
        for action in self.upload_new_batch, self.read_privacy, self.read_model:
            self.clients.start_loop(action, self.timetable.period_seconds / UPLOADS_PER_ROUND)
        sleep_until(end_time)
        self.clients.join_loops()
        # A site accepts a repeated upload only if it has lost frames.
        for index in range(self.upload_count):
            self.upload_batch(index)
        self.read_privacy(is_final=True)

    def label_frame(self, index):
        now = time.time()
        if now < self.claim_times[index]:
            return
        *times, item = self.clients.call(claim_without_waiting, index)
        if item is None or not self.timetable.is_skipping(now):
            skip_time = self.timetable.get_skip_time(self.timetable.find_tick_index(now) + 1)
            self.claim_times[index] = min(
                skip_time, now + random.uniform(0, 2 * IDLE_PAUSE_SECONDS)
            )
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
@click.argument("end_time", type=float)
@click.argument("history_file", type=Path)
@share_option
@timetable_options
def run_clients(directory, end_time, history_file, share, timetable):
    """Label and upload until the Unix time END_TIME, which must follow the last round."""
    cluster, history = LocalCluster(directory), events.HistoryFile(history_file)
    names = cluster.federation.site_names[share[0] :: share[1]]
    sites = [SiteClients(cluster, history, name, timetable) for name in names]
    sleep_until(timetable.start_time)
    with ThreadPoolExecutor(len(sites)) as executor:
        list(executor.map(lambda site: site.run_until(end_time), sites))


if __name__ == "__main__":
    main()
