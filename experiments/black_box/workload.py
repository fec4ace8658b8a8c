"""Simulated experts, cameras, operators and model readers, which run during all faults."""

import contextlib
import random
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from experiments.black_box import frames
from experiments.black_box.clock import ROUND_SECONDS
from experiments.black_box.cluster import wait_until

UPLOAD_GROUP_COUNTS = {"site_0": 200, "site_1": 100, "site_2": 50, "site_3": 30}
EXPERT_COUNTS = {"site_0": 12, "site_1": 8, "site_2": 4, "site_3": 6}
CALENDAR_STEP_SECONDS = 60
VERSION_TIMEOUT_SECONDS = 240


def choose_other_label(label):
    return random.choice([name for name in frames.CLASSES if name != label])


class Workload:
    def __init__(self, cluster):
        self.cluster, self.send_request = cluster, cluster.send_request
        self.is_stopping, self.is_labeling_paused = threading.Event(), False
        # By site: the frame ids of each file that was sent, and the answers not yet corrected.
        self.uploads, self.imports, self.answers = (defaultdict(list) for _ in range(3))
        self.round_start, self.finished_rounds, self.revoked_tokens = 0, [], []
        self.is_scheduled, self.is_round_running, self.round_index = True, False, -1
        self.claim_counts, self.unstaffed_sites = Counter(), set()
        self.erasable = {}  # By site, one answer that is never corrected.

    def label_frame(self, site, expert):
        token = self.cluster.sites[site]["expert_tokens"][expert]
        if self.is_labeling_paused or site in self.unstaffed_sites:
            time.sleep(0.2)
            return
        claim = self.send_request("claim", site, "POST /v1/claims", token=token, expert=expert)
        claim["date"] = self.cluster.clock.get_date()
        self.claim_counts[site] += 1
        idle_seconds = 1 if self.is_round_running else 0.05 * EXPERT_COUNTS[site]
        time.sleep(random.uniform(0.02, 0.15) if claim["status"] == 200 else idle_seconds)
        if claim["status"] != 200 or random.random() < 0.05:
            return
        request_line = f"PUT /v1/labels/{claim['reply']['assignment_id']}"
        frame_id = claim["reply"]["frame_id"]

        def save_label(operation, label, **body):
            fields = {"expert": expert, "frame_id": frame_id, "label": label}
            body["label"] = label
            return self.send_request(
                operation, site, request_line, token=token, json=body, **fields
            )

        label = frames.get_true_label(frame_id)
        (variant,) = random.choices(["once", "repeat", "conflict", "replace"], [85, 9, 3, 3])
        save = save_label("save", label)
        if save["status"] != 200:
            return
        if variant == "repeat":
            save_label("repeat_save", label)
        elif variant == "conflict":
            save_label("conflicting_save", choose_other_label(label))
        elif variant == "replace":
            save_label("replace", random.choice([None, choose_other_label(label)]), replace=True)
        elif self.erasable.setdefault(site, save["reply"]) is not save["reply"]:
            self.answers[site].append(save["reply"])

    def upload_frames(self, site, frame_ids, operation="upload"):
        if operation == "upload":
            self.uploads[site].append(frame_ids)
        fields = {"first_frame_id": frame_ids[0], "row_count": len(frame_ids)}
        body = frames.encode_csv(frame_ids)
        self.send_request(operation, site, "POST /v1/frames", body=body, **fields)

    def import_labels(self, site, frame_ids, operation="import"):
        self.imports[site].append(frame_ids)
        body = frames.encode_csv(frame_ids, has_labels=True)
        if operation == "invalid_import":
            body += b"_unknown_class"
        options = {"body": body, "frame_ids": frame_ids}
        options["is_retried"] = operation != "interrupted_import"
        return self.send_request(operation, site, "POST /v1/labels?confirm=true", **options)

    def run_camera(self, site):
        """Upload new groups, and sometimes an earlier file or new frames of its groups."""
        frame_ids = frames.create_frame_ids(UPLOAD_GROUP_COUNTS[site])
        self.upload_frames(site, frame_ids + frames.create_sibling_ids(frame_ids))
        if random.random() < 0.2:
            self.upload_frames(site, random.choice(self.uploads[site]), "repeat_upload")
        if random.random() < 0.2:
            self.upload_frames(site, frames.create_sibling_ids(random.choice(self.uploads[site])))
        self.send_request("privacy", site, "GET /v1/privacy")
        self.is_stopping.wait(3)

    def run_operator(self, site):
        """Import labels, upload more frames of their groups, and correct one answer."""
        frame_ids = frames.create_frame_ids(10)
        (operation,) = random.choices(["import", "invalid_import"], [4, 1])
        if self.import_labels(site, frame_ids, operation)["status"] == 200:
            self.upload_frames(site, frames.create_sibling_ids(frame_ids))
        if answers := self.answers[site]:
            answer = answers.pop(random.choice([-1, random.randrange(len(answers))]))
            label = choose_other_label(answer["label"])
            request_line = f"POST /v1/labels/{answer['assignment_id']}/corrections"
            fields = {"frame_id": answer["frame_id"], "former_label": answer["label"]}
            self.send_request(
                "correction", site, request_line, json={"label": label}, label=label, **fields
            )
        self.is_stopping.wait(random.uniform(2, 6))

    def read_model(self):
        site, other_site = random.sample(list(self.cluster.sites), 2)
        read = self.send_request("latest_model", site, "GET /v1/models/latest", is_retried=False)
        if read["status"] == 200 and random.random() < 0.2:
            version = read["reply"]["version"]
            request_line = f"GET /v1/models/{version}/onnx"
            self.send_request("onnx", other_site, request_line, is_retried=False, version=version)
        time.sleep(0.2)

    def send_revoked_tokens(self):
        for site, token in list(self.revoked_tokens):
            self.send_request("revoked_token", site, "GET /v1/session", token=token)
        self.is_stopping.wait(1)

    def is_queue_finished(self, site):
        read = self.send_request("status", site, "GET /v1/status", is_retried=False)
        counts = read["reply"]["labeling"] if read["status"] == 200 else {}
        return not counts.get("queued_count") and not counts.get("claimed_count")

    def read_alliance_status(self):
        read = self.send_request("alliance_status", None, "GET /v1/status")
        time.sleep(1)
        return read["reply"]

    def list_newest_round(self):
        return self.send_request("newest_round", None, "GET /v1/rounds?limit=1")["reply"]["items"]

    def follow_round(self):
        """Poll for the next round, and wait until it has ended. Start it if rounds are manual."""
        start = time.monotonic()
        while (newest_index := self.list_newest_round()[0]["round_index"]) <= self.round_index:
            start = time.monotonic()
            if not self.is_scheduled:
                self.send_request("start_round", None, "POST /v1/rounds")
            if self.is_stopping.wait(0.2):
                return
        self.is_round_running, self.round_start, self.round_index = True, start, newest_index
        summary = {"state": "running"}
        while summary["state"] == "running" and not self.is_stopping.is_set():
            request_line = f"GET /v1/rounds/{self.round_index}?wait_seconds=1"
            summary = self.send_request("round", None, request_line)["reply"]
        self.finished_rounds.append(summary | {"start": start})
        self.is_round_running = False
        names = "round_index", "state", "model_version", "releases_picks", "budget_upper_bound"
        calendar_time = time.strftime("%a %R", time.gmtime(self.cluster.clock.get_time()))
        print(time.strftime("%X"), " ", calendar_time, *map(summary.get, names), flush=True)
        if not self.is_scheduled and random.random() < 0.85:
            wait_until(lambda: all(map(self.is_queue_finished, self.cluster.sites)), 15)

    def wait_for_claims(self):
        """Wait until each staffed site has answered 3 more claims."""
        counts = self.claim_counts.copy()
        while not self.is_stopping.wait(0.02) and any(
            self.claim_counts[site] < counts[site] + 3
            for site in self.cluster.sites.keys() - self.unstaffed_sites
        ):
            pass

    def advance_calendar(self):
        """Advance to the next scheduled round at the experts' pace, and skip the night."""
        clock = self.cluster.clock
        if self.is_stopping.wait(0.1) or self.is_round_running or not self.is_scheduled:
            return
        round_index, period_end = self.round_index, clock.get_period_end(ROUND_SECONDS)
        if clock.is_after_shift():
            clock.advance_time(clock.get_next_shift_start())
        while clock.get_time() < period_end and not self.is_stopping.is_set():
            self.wait_for_claims()
            if self.is_scheduled and not self.is_round_running:
                round_index = self.round_index
                clock.advance_time(min(period_end, clock.get_time() + CALENDAR_STEP_SECONDS))
        with self.cluster.record_event("wait", condition="a scheduled round") as event:
            event["is_satisfied"] = wait_until(
                lambda: self.round_index > round_index or self.is_stopping.is_set()
            )

    def list_commits(self, start):
        rounds = self.finished_rounds
        return [item for item in rounds if item["start"] > start and item["state"] == "committed"]

    def wait_for_commit(self, field="state"):
        """Wait until a round that starts after this call has committed with `field` set."""
        with self.cluster.record_event("wait", condition=f"commit with {field}") as event:
            event["is_satisfied"] = wait_until(
                lambda: any(item[field] for item in self.list_commits(event["start"])),
                VERSION_TIMEOUT_SECONDS if field == "model_version" else 120,
            )

    def repeat_call(self, function, *arguments):
        while not self.is_stopping.is_set():
            with self.cluster.record_exception():
                function(*arguments)

    @contextlib.contextmanager
    def run_clients(self):
        calls = [(self.follow_round,), (self.advance_calendar,)]
        calls += [(self.send_revoked_tokens,), (self.read_alliance_status,)]
        calls += 3 * [(self.read_model,)]
        for name in self.cluster.sites:
            calls += [(self.run_camera, name), (self.run_operator, name)]
            calls += [(self.label_frame, name, i) for i in range(EXPERT_COUNTS[name])]
        with ThreadPoolExecutor(len(calls)) as executor:
            futures = [executor.submit(self.repeat_call, *call) for call in calls]
            try:
                yield
            finally:
                self.is_stopping.set()
        for future in futures:
            future.result()

    def read_final_state(self, site):
        self.cluster.read_pages("final_assignments", site, "/v1/assignments")
        self.cluster.read_pages("final_labels", site, "/v1/labeled-frames")
        with ThreadPoolExecutor(3) as executor:
            repeat_upload = partial(self.upload_frames, site, operation="repeat_upload")
            list(executor.map(repeat_upload, self.uploads[site]))
