"""Runs and times scheduled rounds on a deployment from `benchmarks.hosts.layout`.

Run `clock` on every host and `time` on the coordinator's, beside `benchmarks.hosts.clients`.
"""

import asyncio
import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import click
import psutil

from benchmarks.hosts.layout import directory_argument, get_clock_file
from benchmarks.hosts.timetable import sleep_until, timetable_options
from fedlabel.errors import FedlabelError, NotFoundError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.storage.node.clock import write_clock_file
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.benchmark.schedule import RoundSchedule
from fedlabel.tools.benchmark.verification import SiteVerifier
from fedlabel.tools.faults.history import HistoryFile, RoundRead

CLOCK_STEP_SECONDS = 0.03
POLL_SECONDS = 0.2
main = click.Group(help=__doc__)


def print_event(*fields):
    print(" ".join(map(str, (f"{time.time():.2f}", *fields))) + "\n", end="", flush=True)


@main.command("clock")
@directory_argument
@click.argument("host")
@timetable_options
def run_clock(directory, host, timetable):
    """Set the simulated clock of HOST, until killed."""
    sleep_until(timetable.start_time)
    previous_setting = None
    while True:
        if (setting := timetable.get_clock_setting(time.time())) != previous_setting:
            write_clock_file(get_clock_file(directory, host), setting)
        previous_setting = setting
        time.sleep(CLOCK_STEP_SECONDS)


def wait_for_end(schedule, round_index):
    """Return the time of the delivery, or that at which a fault has aborted the round."""
    try:
        return schedule.wait_for_delivery(round_index)
    except FedlabelError as error:
        print_event("error", round_index, error)
        return time.time()


@main.command("time")
@directory_argument
@click.argument("end_time", type=float)
@click.option("--interface", default="eth0", help="The network interface whose sent bytes count.")
@timetable_options
def time_rounds(directory, end_time, interface, timetable):
    """Print each round's tick, duration, version, picks and bytes. Pause rounds at END_TIME."""
    cluster = LocalCluster(directory)
    history = HistoryFile(cluster.directory / "history.jsonl")

    def count_sent_bytes():
        return psutil.net_io_counters(pernic=True)[interface].bytes_sent

    def read_round(index):
        read_time, summary = time.time(), coordinator.get_round(index)
        history.append_event(RoundRead(read_time, time.time(), index, summary["state"]))
        return summary

    def wait_for_start(index):
        while True:
            with contextlib.suppress(NotFoundError):
                return read_round(index)
            time.sleep(POLL_SECONDS)

    with contextlib.ExitStack() as stack, cluster.create_coordinator_client() as coordinator:
        schedule, previous = RoundSchedule(cluster, stack), coordinator.get_status()["rounds"]
        coordinator.set_rounds_paused(False)
        for index in itertools.count(previous[0]["round_index"] + 1 if previous else 0):
            wait_for_start(index)
            byte_count = count_sent_bytes()
            real_tick = timetable.get_real_tick(timetable.find_tick_index(time.time()))
            delivery_time, summary = wait_for_end(schedule, index), read_round(index)
            outcome = summary["model_version"], summary["releases_picks"]
            times = f"{real_tick:.3f}", f"{delivery_time - real_tick:.3f}"
            print_event("round", index, *times, *outcome, count_sent_bytes() - byte_count)
            if delivery_time > end_time:
                coordinator.set_rounds_paused(True)
                return


async def check_site_picks(cluster, site, host):
    async with open_store(cluster.configs[cluster.find_nodes(Role.SITE_SERVER, site)[0]]) as store:
        verifier = SiteVerifier(cluster, site, store, host)
        head = (await open_site_log(store).refresh()).public
        while verifier.state.public.round_index < head.round_index - bool(head.round):
            _, site_draws = await verifier.read_round()
            for site_draw in site_draws:
                check = await verifier.check_site_draw(site_draw)
                print_event("picks", verifier.state.public.round_index, *check.actual_units)
                print_event("expected", verifier.state.public.round_index, *check.units)


@main.command("picks")
@directory_argument
@click.argument("host")
def check_picks(directory, host):
    """Print each round's picks, and those that a second scan of the shards on HOST gives."""
    cluster = LocalCluster(directory)
    workers = [cluster.configs[name] for name in cluster.find_nodes(Role.WORKER)]
    sites = {config.site for config in workers if config.host == host}
    with ThreadPoolExecutor(count_usable_cpus()) as executor:
        list(executor.map(lambda site: asyncio.run(check_site_picks(cluster, site, host)), sites))


if __name__ == "__main__":
    main()
