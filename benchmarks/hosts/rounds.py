"""Times scheduled rounds on a running deployment from `benchmarks.hosts.layout`.

Run `load` once for each site. Then run `run` on every host with the same options. Each host derives
the simulated clock from real time: it runs at real speed around a tick, and fast in between.
"""

import asyncio
import contextlib
import itertools
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import click
import numpy as np

from fedlabel.client import Client
from fedlabel.core.entries import list_queries
from fedlabel.errors import FedlabelError, UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.site.state import open_site_log
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.benchmark.loading import upload_frames
from fedlabel.tools.benchmark.results import format_percentiles
from fedlabel.tools.benchmark.schedule import MIDNIGHT, ROUND_SECONDS, RoundSchedule
from fedlabel.tools.benchmark.verification import SiteVerifier
from fedlabel.tools.benchmark.workload import ARRIVAL_SHARE, Workload, get_true_class

UPLOAD_ROWS = 1_000_000
SIZE_EXPONENT = 0.35
FAST_FORWARD_SECONDS = 2.5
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
    with cluster.create_site_client(site) as operator:
        for first in rows[::UPLOAD_ROWS]:
            upload_frames(operator, workload, first, min(UPLOAD_ROWS, rows.stop - first))
            print_event("loaded", min(len(rows), first - rows.start + UPLOAD_ROWS), len(rows))


def drive_clock(cluster, names, real_ticks):
    for index, real_tick in enumerate(real_ticks):
        tick = MIDNIGHT + index * ROUND_SECONDS
        steps = range(tick - ROUND_SECONDS + 150, tick - 60, CLOCK_STEP_SECONDS)
        offsets = np.linspace(-FAST_FORWARD_SECONDS, 0, len(steps), endpoint=False)
        for step, offset in zip(steps, offsets, strict=True):
            sleep_until(real_tick - GAP_SECONDS + offset)
            cluster.set_clock(ClockSetting(step), names)
        if index < len(real_ticks) - 1:
            sleep_until(real_tick - GAP_SECONDS)
            cluster.set_clock(ClockSetting(offset_seconds=tick - real_tick), names)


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


def upload_arrivals(cluster, site, frame_count, real_ticks):
    """Upload each round's arrivals in equal parts, one a second, also during the round."""
    workload, rows = create_workload(cluster, site, frame_count)
    operator, first_frame = cluster.create_site_client(site), frame_count + rows.start
    for start, end in itertools.pairwise(real_ticks):
        times = np.arange(start, end)
        row_count = max(1, round(len(rows) * ARRIVAL_SHARE / len(times)))
        for upload_time in times:
            sleep_until(upload_time)
            start_time = time.time()
            upload_frames(operator, workload, first_frame, row_count)
            print_event("upload", row_count, f"{time.time() - start_time:.3f}")
            first_frame += row_count


async def check_picks(cluster, site, host, real_ticks):
    """Print each round's picks, and those that a second scan of this host's shards gives."""
    async with open_store(cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site)[0]]) as store:
        verifier, log = SiteVerifier(cluster, site, store, host), open_site_log(store)
        while time.time() < real_ticks[-1]:
            await asyncio.sleep(0.5)
            with contextlib.suppress(UnavailableError):
                head = (await log.refresh()).public
                while verifier.state.public.round_index < head.round_index - bool(head.round):
                    steps, reservations = await verifier.read_round()
                    index = verifier.state.public.round_index
                    queries = [query for step in steps for query in list_queries(step.query)]
                    names = [getattr(query, "name", "") for query in queries]
                    print_event("steps", index, len(steps), *names)
                    for reservation in reservations:
                        check = await verifier.check_reservation(reservation)
                        print_event("picks", index, *(item.frame_id for item in reservation.picks))
                        print_event("expected", index, *check.frame_ids)


def time_rounds(cluster, real_ticks):
    with contextlib.ExitStack() as stack, cluster.create_coordinator_client() as coordinator:
        schedule = RoundSchedule(cluster, stack)
        for index, real_tick in enumerate(real_ticks[:-1]):
            sleep_until(real_tick)
            seconds = schedule.wait_for_delivery(index) - real_tick
            summary = coordinator.get_round(index)
            outcome = summary["model_version"], summary["releases_picks"]
            print_event("round", index, f"{seconds:.3f}", *outcome)


@main.command("run")
@directory_argument
@click.argument("host")
@click.argument("start_time", type=float)
@click.option("--periods", default="140x1,10x200,25x8", help="Real seconds x number of rounds.")
@frames_option
def run_host(directory, host, start_time, periods, frames):
    """Run the clock, experts, uploads and checks of HOST. The first tick is at START_TIME."""
    cluster, pairs = LocalCluster(directory), [item.split("x") for item in periods.split(",")]
    real_ticks = np.cumsum([start_time, *np.repeat(*np.array(pairs, int).T)]).tolist()
    configs = [config for config in cluster.configs.values() if config.host == host]
    names, site = [config.name for config in configs], configs[0].site

    def start_thread(target, *arguments):
        threading.Thread(target=target, args=arguments, daemon=True).start()

    start_thread(drive_clock, cluster, names, real_ticks)
    if site is None:
        time_rounds(cluster, real_ticks)
        return
    operator, api = cluster.create_site_client(site), cluster.description.get_site(site)
    for index in range(EXPERTS_PER_HOST):
        token = operator.add_account(f"{names[0]}-expert-{index}", replace=True)
        start_thread(label_frames, Client(api.urls, token, directory / "ca.pem"))
    if Role.SITE_SERVER not in [config.role for config in configs]:
        start_thread(upload_arrivals, cluster, site, frames, real_ticks)
    asyncio.run(check_picks(cluster, site, host, real_ticks))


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
