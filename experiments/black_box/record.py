"""Records plain HTTPS clients, written from the manual, during faults and operators' procedures.

Usage: python -m experiments.black_box.record OUTPUT_DIRECTORY [MAX_SECONDS]

Steps that would start after MAX_SECONDS are skipped, except the last. `check` lists them.
Nothing is imported from fedlabel.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from experiments.black_box.cluster import Cluster
from experiments.black_box.frames import CLASSES, FEATURE_COUNT
from experiments.black_box.procedures import Procedures
from experiments.black_box.workload import UPLOAD_GROUP_COUNTS, Workload

DAILY_LABEL_BUDGET = 2400

STEPS = [
    (Procedures.fail_replicas, "kill", "server-0", "store-0", "worker-0"),
    (Procedures.partition_sites,),
    (Procedures.restore_during_suspension, "site_2", "site_3", "site_1"),
    (Procedures.fail_site, "kill", "site_3", "site_0"),
    (Procedures.interrupt_import, "site_0"),
    (Procedures.restore_site, "site_3", "store", "worker", "server"),
    (Procedures.fail_replicas, "pause", "server-0", "store-0", "worker-0"),
    (Procedures.restore_site, "site_1", "store"),
    (Procedures.kill_all_nodes,),
    (Procedures.fail_replicas, "erase", "server-1", "store-1", "worker-1"),
    (Procedures.erase_without_worker, "site_0"),
    (Procedures.restore_site, "site_2"),
    (Procedures.fail_site, "pause", "site_1"),
    (Procedures.fail_replicas, "kill", "server-1", "store-2", "worker-1"),
    (Procedures.delay_batch, "site_1"),
    (Procedures.remove_site, "site_2"),
    (Procedures.exhaust_budget,),
]


def record_history(cluster, deadline):
    cluster.create(
        *("--classes", ",".join(CLASSES), "--feature-count", FEATURE_COUNT),
        *("--sites", len(UPLOAD_GROUP_COUNTS), "--daily-label-budget", DAILY_LABEL_BUDGET),
    )
    workload = Workload(cluster)
    procedures = Procedures(cluster, workload)
    procedures.upload_after_empty_round()
    with workload.run_clients():
        for procedure, *arguments in STEPS:
            is_skipped = time.monotonic() > deadline and procedure is not STEPS[-1][0]
            name = " ".join([procedure.__name__, *arguments])
            with cluster.record_event("step", name=name, is_skipped=is_skipped):
                if not is_skipped:
                    print(time.strftime("%X"), name, flush=True)
                    with cluster.record_exception():
                        procedure(procedures, *arguments)
                    workload.wait_for_commit("model_version")
    workload.list_newest_round()
    cluster.run_command("rounds", "start", "--directory", cluster.directory)
    cluster.read_pages("final_rounds", None, "/v1/rounds")
    with ThreadPoolExecutor() as executor:
        list(executor.map(workload.read_final_state, cluster.sites))
    procedures.search_erased_groups()


def main():
    cluster = Cluster(Path(sys.argv[1]).resolve())
    cluster.output_directory.mkdir(parents=True)
    try:
        record_history(cluster, time.monotonic() + float([*sys.argv, "inf"][2]))
    finally:
        (cluster.output_directory / "history.json").write_text(json.dumps(cluster.events))
        cluster.run_command("cluster", "down", "--directory", cluster.directory)


if __name__ == "__main__":
    main()
