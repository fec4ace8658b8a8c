"""Times scheduled rounds on a running deployment from `benchmarks.hosts.layout`.

Run it on every HOST with the same Unix times, while `benchmarks.hosts.clients` runs for each site.
When a round has ended, each host fast-forwards its simulated clock to shortly before the next tick.
"""

import asyncio
import contextlib
import itertools
import threading
import time

import click
import numpy as np

from benchmarks.hosts.layout import directory_argument
from fedlabel.core.entries import list_queries
from fedlabel.errors import NotFoundError, UnavailableError
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.services.site.rounds.state import open_site_log
from fedlabel.services.web.concurrency import run_periodically
from fedlabel.storage.node.clock import ClockSetting
from fedlabel.storage.node.config import Role
from fedlabel.storage.store.etcd import open_store
from fedlabel.tools.benchmark.schedule import MIDNIGHT, ROUND_SECONDS, RoundSchedule
from fedlabel.tools.benchmark.verification import SiteVerifier
from fedlabel.tools.faults.history import HistoryFile, RoundRead

PERIOD_SECONDS = 30
"""The real time between two ticks. All hosts use the same ticks, because sites wait for them."""
FIRST_PERIOD_SECONDS = 90
FAST_FORWARD_SECONDS = 3.0
CLOCK_STEP_SECONDS = 15


def print_event(*fields):
    print(" ".join(map(str, (f"{time.time():.2f}", *fields))) + "\n", end="", flush=True)


def sleep_until(real_time):
    time.sleep(max(0, real_time - time.time()))


def get_real_tick(start_time, round_index):
    extra_seconds = bool(round_index) * (FIRST_PERIOD_SECONDS - PERIOD_SECONDS)
    return start_time + (round_index + 1) * PERIOD_SECONDS + extra_seconds


def advance_clock(cluster, host, start_time, round_index):
    """Skip the period before a round, and then run the clock at real speed."""
    names = [name for name, config in cluster.configs.items() if config.host == host]
    tick, now = MIDNIGHT + round_index * ROUND_SECONDS, time.time()
    steps = range(tick - ROUND_SECONDS + 150, tick - 150, CLOCK_STEP_SECONDS)
    for step, offset in zip(steps, np.linspace(0, FAST_FORWARD_SECONDS, len(steps)), strict=True):
        sleep_until(now + offset)
        cluster.set_clock(ClockSetting(step), names)
    offset_seconds = tick - get_real_tick(start_time, round_index)
    cluster.set_clock(ClockSetting(offset_seconds=offset_seconds), names)


async def check_round(verifier):
    """Print the next round's picks, and those that a second scan of this host's shards gives."""
    steps, site_draws = await verifier.read_round()
    index = verifier.state.public.round_index
    queries = [query for step in steps for query in list_queries(step.query)]
    print_event("steps", index, len(steps), *(getattr(query, "name", "") for query in queries))
    for site_draw in site_draws:
        check = await verifier.check_site_draw(site_draw)
        print_event("picks", index, *check.actual_units)
        print_event("expected", index, *check.units)


async def follow_site(cluster, site, host, start_time, end_time):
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
                    arguments = cluster, host, start_time, round_count
                    threading.Thread(target=advance_clock, args=arguments).start()
        checks.cancel()


def time_rounds(cluster, host, start_time, end_time):
    history = HistoryFile(cluster.directory / "history.jsonl")

    def read_round(index):
        read_time, summary = time.time(), coordinator.get_round(index)
        history.append_event(RoundRead(read_time, time.time(), index, summary["state"]))
        return summary

    with contextlib.ExitStack() as stack, cluster.create_coordinator_client() as coordinator:
        schedule = RoundSchedule(cluster, stack)
        for index in itertools.count():
            real_tick = get_real_tick(start_time, index)
            sleep_until(real_tick - cluster.federation.timing.lead_seconds + 0.6)
            with contextlib.suppress(NotFoundError):
                read_round(index)
            delivery_time, summary = schedule.wait_for_delivery(index), read_round(index)
            outcome = summary["model_version"], summary["releases_picks"]
            print_event("round", index, f"{delivery_time - real_tick:.3f}", *outcome)
            if delivery_time > end_time:
                coordinator.set_rounds_paused(True)
                return
            advance_clock(cluster, host, start_time, index + 1)


@click.command(help=__doc__)
@directory_argument
@click.argument("host")
@click.argument("start_time", type=float)
@click.argument("end_time", type=float)
def main(directory, host, start_time, end_time):
    cluster = LocalCluster(directory)
    site = next(config.site for config in cluster.configs.values() if config.host == host)
    advance_clock(cluster, host, start_time, 0)
    if site:
        asyncio.run(follow_site(cluster, site, host, start_time, end_time + 30))
    else:
        time_rounds(cluster, host, start_time, end_time)


if __name__ == "__main__":
    main()
