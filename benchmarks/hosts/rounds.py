"""Times scheduled rounds on a running deployment from `benchmarks.hosts.layout`.

Run `load` once for each site, and then `run` on every host with the same options. When a round has
ended, each host fast-forwards its simulated clock to shortly before the next tick.
"""

import asyncio
import contextlib
import itertools
import math
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np

from fedlabel.client import Client
from fedlabel.core.entries import list_queries
from fedlabel.errors import FedlabelError, UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.site.state import open_site_log
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.benchmark.loading import upload_frames
from fedlabel.tools.benchmark.results import format_percentiles
from fedlabel.tools.benchmark.schedule import MIDNIGHT, ROUND_SECONDS, RoundSchedule
from fedlabel.tools.benchmark.verification import SiteVerifier
from fedlabel.tools.benchmark.workload import ARRIVAL_SHARE, Workload, get_true_class

UPLOAD_ROWS = 1_000_000
UPLOADS_PER_ROUND = 8
SIZE_EXPONENT = 0.35
LABELING_SECONDS = 0.5
FAST_FORWARD_SECONDS = 4.0
CLOCK_STEP_SECONDS = 15
GAP_SECONDS = 1.5
EXPERTS_PER_HOST = 2
EXPERT_PAUSE_SECONDS = 0.04
directory_argument = click.argument("directory", type=click.Path(exists=True, path_type=Path))
frames_option = click.option("--frames", default=360_000_000, help="At all sites.")
main = click.Group(help=__doc__)


def create_workload(cluster, site, frame_count):
    """Return the workload, and the range of the frames of `site`."""
    names = cluster.federation.site_names
    workload = Workload(
        frame_count, site_count=len(names), has_float_features=True, size_exponent=SIZE_EXPONENT
    )
    bounds = np.cumsum([0, *workload.list_site_frame_counts()])
    return workload, range(*bounds[names.index(site) :][:2])


def print_event(*fields):
    print(" ".join(map(str, (f"{time.time():.2f}", *fields))) + "\n", end="", flush=True)


def sleep_until(real_time):
    time.sleep(max(0, real_time - time.time()))


@main.command("load")
@directory_argument
@click.argument("site")
@frames_option
def load_site(directory, site, frames):
    """Upload the frames of SITE."""
    cluster = LocalCluster(directory)
    workload, rows = create_workload(cluster, site, frames)

    def upload_file(first):
        upload_frames(operator, workload, first, min(UPLOAD_ROWS, rows.stop - first))

    with cluster.create_site_client(site) as operator, ThreadPoolExecutor(4) as executor:
        list(executor.map(upload_file, rows[::UPLOAD_ROWS]))


def advance_clock(cluster, host, round_index, start_time):
    """Return the real time of the round's tick, `GAP_SECONDS` before it."""
    names = [name for name, config in cluster.configs.items() if config.host == host]
    tick = MIDNIGHT + round_index * ROUND_SECONDS
    steps = range(tick - ROUND_SECONDS + 150, tick - 60, CLOCK_STEP_SECONDS)
    for step, offset in zip(steps, np.linspace(0, FAST_FORWARD_SECONDS, len(steps)), strict=True):
        sleep_until(start_time + LABELING_SECONDS + offset)
        cluster.set_clock(ClockSetting(step), names)
    real_tick = start_time + LABELING_SECONDS + FAST_FORWARD_SECONDS + GAP_SECONDS
    cluster.set_clock(ClockSetting(offset_seconds=tick - real_tick), names)
    return real_tick


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def label_frames(expert):
    while True:
        start_time = time.time()
        try:
            if assignment := expert.claim_assignment():
                label = get_true_class(assignment["frame_id"])
                expert.save_label(assignment["assignment_id"], label)
                print_event("label", assignment["frame_id"], f"{time.time() - start_time:.3f}")
            elif time.time() - start_time > 1:
                print_event("slow_claim", f"{time.time() - start_time:.3f}")
        except FedlabelError as error:
            print_event("error", repr(error))
        time.sleep(EXPERT_PAUSE_SECONDS)


def upload_arrivals(cluster, site, frame_count):
    """Upload once a second, also during rounds."""
    workload, rows = create_workload(cluster, site, frame_count)
    operator = cluster.create_site_client(site)
    row_count = math.ceil(len(rows) * ARRIVAL_SHARE / UPLOADS_PER_ROUND)
    for first_frame in itertools.count(frame_count + rows.start, row_count):
        start_time = time.time()
        upload_frames(operator, workload, first_frame, row_count)
        print_event("upload", row_count, f"{time.time() - start_time:.3f}")
        sleep_until(start_time + 1)


async def check_round(verifier):
    """Print the next round's picks, and those that a second scan of this host's shards gives."""
    steps, reservations = await verifier.read_round()
    index = verifier.state.public.round_index
    queries = [query for step in steps for query in list_queries(step.query)]
    print_event("steps", index, len(steps), *(getattr(query, "name", "") for query in queries))
    for reservation in reservations:
        print_event("picks", index, *(frame.frame_id for frame in reservation.picks))
        print_event("expected", index, *(await verifier.check_reservation(reservation)).frame_ids)


async def follow_site(cluster, site, host, end_time):
    round_count = 0

    async def check_rounds():
        while (
            verifier.state.public.round_index - bool(verifier.state.public.round) < round_count - 1
        ):
            await check_round(verifier)

    async with open_store(cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site)[0]]) as store:
        verifier, log = SiteVerifier(cluster, site, store, host), open_site_log(store)
        checks = asyncio.create_task(run_periodically("checking picks", check_rounds, 0.1))
        while time.time() < end_time:
            await asyncio.sleep(0.1)
            with contextlib.suppress(UnavailableError):
                head = (await log.refresh()).public
                if (ended_count := head.round_index + (not head.round)) > round_count:
                    round_count = ended_count
                    start_thread(advance_clock, cluster, host, round_count, time.time())
        checks.cancel()


def time_rounds(cluster, host, real_tick, end_time):
    with contextlib.ExitStack() as stack, cluster.create_coordinator_client() as coordinator:
        schedule = RoundSchedule(cluster, stack)
        for index in itertools.count():
            sleep_until(real_tick)
            delivery_time = schedule.wait_for_delivery(index)
            summary = coordinator.get_round(index)
            outcome = summary["model_version"], summary["releases_picks"]
            print_event("round", index, f"{delivery_time - real_tick:.3f}", *outcome)
            if delivery_time > end_time:
                return
            real_tick = advance_clock(cluster, host, index + 1, delivery_time)


@main.command("run")
@directory_argument
@click.argument("host")
@click.argument("start_time", type=float)
@click.option("--seconds", default=1800)
@frames_option
def run_host(directory, host, start_time, seconds, frames):
    """Run the clock, experts, uploads and checks of HOST, from the Unix time START_TIME."""
    cluster = LocalCluster(directory)
    configs = [config for config in cluster.configs.values() if config.host == host]
    if site := configs[0].site:
        operator, api = cluster.create_site_client(site), cluster.description.get_site(site)
        for index in range(EXPERTS_PER_HOST):
            token = operator.add_account(f"{configs[0].name}-expert-{index}", replace=True)
            start_thread(label_frames, Client(api.urls, token, directory / "ca.pem"))
        if Role.SITE_SERVER not in [config.role for config in configs]:
            start_thread(upload_arrivals, cluster, site, frames)
    real_tick = advance_clock(cluster, host, 0, start_time + (not site))
    if site:
        asyncio.run(follow_site(cluster, site, host, start_time + seconds + 30))
    else:
        time_rounds(cluster, host, real_tick, start_time + seconds)


@main.command("report")
@click.argument("files", nargs=-1, type=click.File())
@click.option("--rounds", "bounds", type=(int, int), default=(1, 200), help="First and last.")
def report_rounds(files, bounds):
    """Summarize the outputs of `run` on all hosts."""
    events = defaultdict(list)
    for event_time, kind, *fields in (line.split() for file in files for line in file):
        events[kind].append((float(event_time), *fields))
    indexes = {str(index) for index in range(bounds[0], bounds[1] + 1)}
    rounds = [event for event in events["round"] if event[1] in indexes]
    full_rounds = [event for event in rounds if event[3] != "None" and event[4] == "True"]
    first_time, last_time = rounds[0][0] - float(rounds[0][2]), rounds[-1][0]
    groups = {"rounds": rounds, "rounds that trained and picked": full_rounds}
    for kind in "upload", "label":
        groups[f"{kind}s"] = [event for event in events[kind] if first_time < event[0] < last_time]
    for name, group in groups.items():
        print(f"{len(group)} {name}: {format_percentiles([float(e[2]) for e in group] or [0])}")
    picks, expected = (
        {
            (index, frame_id)
            for _, index, *ids in events[kind]
            if index in indexes
            for frame_id in ids
        }
        for kind in ("picks", "expected")
    )
    labeled = Counter(event[1] for event in events["label"])
    print(f"{len(picks)} picks; a second scan differs in {len(picks ^ expected)}")
    print(f"{sum(labeled[frame_id] != 1 for _, frame_id in picks)} were not labeled exactly once")
    print(f"{len(events['error'])} errors of experts")


if __name__ == "__main__":
    main()
