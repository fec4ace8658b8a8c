"""Time one private sum of 600 values on a real cluster.

    python -m benchmarks.latency.private_sum

A sum's time is the interval from the last site's reply to one step until the last reply to the
next, read from the sites' outbound logs. It covers opening the sum, storing the plan in etcd, TLS,
validation, exact noise, masks, each site's etcd commit and, in the second run, the reply delay.
"""

import argparse
import os
import sys
import tempfile
from pathlib import Path

import msgspec

from benchmarks.latency.common import open_cluster, print_latency, run_labeled_rounds
from benchmarks.latency.probe_learner import PROBE_QUERY
from fedlabel.core.federation import TimingSettings
from fedlabel.operations.cluster.local import LocalCluster
from fedlabel.operations.cluster.spec import create_site_specs
from fedlabel.services.site.rounds.outbound_log import OUTBOUND_LOG_NAME, OutboundRecord

_MAX_REPLY_OVERHEAD_BYTES = 512
TIMINGS = {
    "private_sum": TimingSettings(manual_rounds=True, pool_reply_seconds=0, step_reply_seconds=0),
    "private_sum_with_reply_delay": TimingSettings(manual_rounds=True),
}


def register_probe_learner(directory: Path) -> None:
    """Make the entry point visible to the node processes that start later."""
    metadata_directory = directory / "probe_learner-0.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "entry_points.txt").write_text(
        "[fedlabel.learners]\nprobe = benchmarks.latency.probe_learner:ProbeLearner\n"
    )
    sys.path.append(str(directory))
    os.environ["PYTHONPATH"] = os.pathsep.join(sys.path)


def read_sum_seconds(cluster: LocalCluster) -> list[float]:
    end_times: dict[int, float] = {}
    for path in cluster.directory.rglob(OUTBOUND_LOG_NAME):
        for record in msgspec.json.Decoder(OutboundRecord).decode_lines(path.read_bytes()):
            if 0 < record.byte_count - 8 * PROBE_QUERY.length <= _MAX_REPLY_OVERHEAD_BYTES:
                end_times[record.next_index] = max(record.time, end_times.get(record.next_index, 0))
    return [
        time - end_times[index - 1] for index, time in end_times.items() if index - 1 in end_times
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=9)
    parser.add_argument("--rounds", type=int, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        register_probe_learner(Path(directory))
        for name, timing in TIMINGS.items():
            with open_cluster(
                create_site_specs(options.sites), learner="probe", timing=timing
            ) as cluster:
                run_labeled_rounds(cluster, options.rounds)
                print_latency(name, read_sum_seconds(cluster))


if __name__ == "__main__":
    main()
