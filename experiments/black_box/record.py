"""Records plain HTTPS clients, written from the manual, while nodes of a local cluster fail.

Usage: python -m experiments.black_box.record DIRECTORY. It imports nothing from fedlabel.
"""

import contextlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import urllib3

BUDGET = 12_000
CLASSES = ["normal", "hot_spot", "cold_cell"]
CSV_HEADER = "frame_id,group_id," + ",".join(f"f{index}" for index in range(8))


class Recorder:
    def __init__(self, directory):
        self.directory, self.events, self.uploads = directory, [], []
        self.is_stopping = threading.Event()
        options = "--feature-count 8 --sites 3 --manual-rounds --daily-label-budget"
        self.run_cluster_command("up", "--classes", ",".join(CLASSES), *options.split(), BUDGET)
        self.sites = self.cluster["sites"]
        self.alliance = self.cluster["coordinator"] | {"name": "coordinator"}
        self.http = urllib3.PoolManager(20, maxsize=64, ca_certs=self.cluster["ca_file"])

    def run_cluster_command(self, *arguments):
        command = sys.executable, "-m", "fedlabel", "cluster", *map(str, arguments)
        subprocess.run([*command, "--directory", self.directory], check=True, capture_output=True)
        self.cluster = json.loads((self.directory / "cluster.json").read_text())

    def send_request(self, site, method, path, expert=None, is_retried=True, **content):
        """Try the replicas in turn. The recorded interval includes all retries."""
        token = site["operator_token"] if expert is None else site["expert_tokens"][expert]
        headers = {"Authorization": f"Bearer {token}"}
        start, first_index = time.time(), random.randrange(2)
        for index in itertools.count(first_index):
            status, reply, url = 0, None, site["urls"][index % 2] + path
            with contextlib.suppress(urllib3.exceptions.HTTPError):
                response = self.http.request(
                    method, url, headers=headers, timeout=5, retries=False, **content
                )
                status, reply = response.status, response.json() if response.data else None
            if status not in (0, 429, 503) or not is_retried or time.time() > start + 180:
                break
            time.sleep(0.05)
        event = {"start": start, "end": time.time(), "site": site["name"], "expert": expert}
        event |= {"path": path, "request": content.get("json"), "status": status, "reply": reply}
        self.events.append(event)
        return reply if 200 <= status < 300 else None

    def label_frame(self, site, expert):
        claim = self.send_request(site, "POST", "/v1/claims", expert)
        time.sleep(random.expovariate(1 / 3) if expert else 0.1)
        if claim and random.random() < 0.95:
            path, label = f"/v1/labels/{claim['assignment_id']}", claim["frame_id"].split("-")[0]
            for _ in range(random.choice([1, 1, 1, 2])):
                self.send_request(site, "PUT", path, expert, json={"label": label})

    def upload_frames(self, site, group_count):
        rows = [CSV_HEADER]
        for _ in range(group_count):
            group, label = random.getrandbits(60), random.choices(range(3), [96, 3, 1])[0]
            for index in range(2):
                values = [random.gauss(4 * (0 < label == axis), 1) for axis in range(8)]
                rows.append(f"{CLASSES[label]}-{group}-{index},g{group},{str(values)[1:-1]}")
        body = "\n".join(rows).encode()
        if self.send_request(site, "POST", "/v1/frames", body=body):
            self.uploads.append((site, body))
        self.send_request(site, "GET", "/v1/privacy")
        time.sleep(2)

    def read_model(self):
        self.send_request(random.choice(self.sites), "GET", "/v1/models/latest", is_retried=False)
        time.sleep(0.1)

    def run_round(self):
        summary = self.send_request(self.alliance, "POST", "/v1/rounds", json={})
        while summary["state"] == "running":
            path = f"/v1/rounds/{summary['round_index']}?wait_seconds=1"
            summary = self.send_request(self.alliance, "GET", path)
        time.sleep(3)

    def repeat_call(self, function, *arguments):
        while not self.is_stopping.is_set():
            function(*arguments)

    def inject_fault(self, kind, names):
        print(kind, *names, flush=True)
        nodes = [node for node in self.cluster["nodes"] if node["name"] in names]
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        start = time.time()
        time.sleep(12 if len(nodes) > 1 else 4)
        targets = [(node["role"], node["site"]) for node in nodes]
        self.events.append({"fault": kind, "nodes": targets, "start": start, "end": time.time()})
        for node in nodes:
            if kind == "pause":
                os.kill(node["pid"], signal.SIGCONT)
            elif kind == "erase":
                shutil.rmtree(node["data_directory"])
        self.run_cluster_command("up")
        time.sleep(15 if kind == "erase" else 2)

    def inject_faults(self):
        nodes = self.cluster["nodes"]
        local = [node for node in nodes if node["site"] == "site_0"]
        for node in 2 * local + [node for node in nodes if node["site"] is None]:
            self.inject_fault("kill", [node["name"]])
        for name in {node["role"]: node["name"] for node in local}.values():
            self.inject_fault("erase", [name])
        coordinators = [node for node in nodes if node["role"] == "coordinator"]
        for kind, group in ("pause", coordinators), ("kill", local), ("kill", nodes):
            self.inject_fault(kind, [node["name"] for node in group])

    def run_workload(self):
        calls = [(self.run_round,), *3 * [(self.read_model,)]]
        for site, group_count in zip(self.sites, [1000, 300, 50], strict=True):
            calls.append((self.upload_frames, site, group_count))
            calls += [(self.label_frame, site, i) for i in range(len(site["expert_tokens"]))]
        with ThreadPoolExecutor(len(calls)) as executor:
            futures = [executor.submit(self.repeat_call, *call) for call in calls]
            try:
                time.sleep(30)
                self.inject_faults()
            finally:
                self.is_stopping.set()
        for future in futures:
            future.result()

    def read_final_state(self):
        self.run_round()
        self.events.append({"final_time": time.time()})
        for site, body in self.uploads:
            self.send_request(site, "POST", "/v1/frames", body=body)
        for site in self.sites:
            path = "/v1/assignments"
            while cursor := self.send_request(site, "GET", path)["next_cursor"]:
                path = f"/v1/assignments?cursor={cursor}"


if __name__ == "__main__":
    recorder = Recorder(Path(sys.argv[1]).resolve())
    try:
        recorder.run_workload()
        recorder.read_final_state()
    finally:
        (recorder.directory / "requests.json").write_text(json.dumps(recorder.events))
        recorder.run_cluster_command("down")
