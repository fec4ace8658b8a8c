"""A local cluster, driven through HTTPS, commands and signals, and the history of all three."""

import contextlib
import hashlib
import json
import random
import shutil
import subprocess
import sys
import threading
import time
import traceback

import psutil
import urllib3

from experiments.black_box.clock import Clock

REQUEST_TIMEOUT_SECONDS = 5
RETRY_SECONDS = 240
NO_RESPONSE = 0
RETRYABLE_STATUSES = NO_RESPONSE, 429, 503


def wait_until(condition, timeout_seconds=120):
    """Return whether `condition()` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def list_processes(nodes):
    parents = [psutil.Process(node["pid"]) for node in nodes]
    return parents + [child for parent in parents for child in parent.children(recursive=True)]


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def kill_nodes(nodes):
    """Send SIGKILL to each node's pid only. The manual says that this stops the whole node."""
    processes = list_processes(nodes)
    for process in processes[: len(nodes)]:
        process.kill()
    if not wait_until(lambda: all(map(has_exited, processes)), 30):
        raise TimeoutError(f"some of {processes} still run 30 s after SIGKILL of their node")


def erase_disks(nodes):
    for node in nodes:
        shutil.rmtree(node["data_directory"])


class Cluster:
    def __init__(self, output_directory):
        self.output_directory, self.directory = output_directory, output_directory / "cluster"
        self.federation_file = self.directory / "federation.toml"
        self.events, self.replica_indexes = [], {}
        self.clock = Clock(output_directory / "clock.json")

    def create(self, *options):
        self.start_nodes(*options)
        self.clock.link_nodes(self.description["nodes"])
        self.sites = {site["name"]: site for site in self.description["sites"]}
        self.http = urllib3.PoolManager(20, maxsize=64, ca_certs=self.description["ca_file"])

    def start_nodes(self, *options):
        self.run_command("cluster", "up", "--directory", self.directory, *options)
        self.description = json.loads((self.directory / "cluster.json").read_text())

    def find_nodes(self, *name_parts):
        nodes = self.description["nodes"]
        return [node for node in nodes if any(part in node["name"] for part in name_parts)]

    @contextlib.contextmanager
    def record_event(self, operation, **fields):
        event = {"operation": operation, "start": time.monotonic(), **fields}
        try:
            yield event
        finally:
            event["end"] = time.monotonic()
            self.events.append(event)
            if event.get("exit_status") or event.get("is_satisfied") is False:
                print(time.strftime("%X"), "FAILED", event, flush=True)

    @contextlib.contextmanager
    def record_exception(self):
        """Record an exception as a violation and continue, so that the final state is read."""
        try:
            yield
        except Exception:
            with self.record_event("command", exit_status=1, output=traceback.format_exc()):
                time.sleep(1)

    def run_command(self, *arguments, site=None):
        arguments += ("--directory", self.directory, "--site", site) if site else ()
        arguments = list(map(str, arguments))
        with self.record_event("command", arguments=arguments) as event:
            command = [sys.executable, "-m", "fedlabel", *arguments]
            result = subprocess.run(command, capture_output=True, text=True, timeout=300)
            event |= {"exit_status": result.returncode, "output": result.stderr + result.stdout}

    def send_request(self, operation, site, request_line, *, is_retried=True, **options):
        """Send a request to `site`, or to the coordinator if it is None, and return its event.

        Replicas are tried in turn. `start` is the time of the first attempt, and `last_start`
        that of the last. `options` may hold `token`, `json` and `body`; the rest are recorded.
        """
        organization = self.sites[site] if site else self.description["coordinator"]
        token = options.pop("token", organization["operator_token"])
        content = {name: options.pop(name) for name in ("json", "body") if name in options}
        method, path = request_line.split()
        key = threading.get_ident(), site
        if key not in self.replica_indexes or random.random() < 0.02:
            self.replica_indexes[key] = random.randrange(2)
        with self.record_event(operation, site=site, request=request_line, **options) as event:
            event["attempt_count"] = 0
            while True:
                url = organization["urls"][self.replica_indexes[key]] + path
                event["attempt_count"] += 1
                event["last_start"] = time.monotonic()
                event |= self.send_attempt(method, url, token, content)
                event["is_early"] = event["status"] == 503 and "turn_seconds" in event["reply"]
                if event["is_early"] or event["status"] not in RETRYABLE_STATUSES:
                    return event
                self.replica_indexes[key] ^= 1
                if not is_retried or time.monotonic() > event["start"] + RETRY_SECONDS:
                    return event
                time.sleep(min(0.05 * event["attempt_count"], 1))

    def send_attempt(self, method, url, token, content):
        headers = {"Authorization": f"Bearer {token}"}
        if "body" in content:
            headers["Content-Type"] = "text/csv"
        try:
            response = self.http.request(
                method,
                url,
                headers=headers,
                timeout=REQUEST_TIMEOUT_SECONDS * (4 if "body" in content else 1),
                retries=False,
                **content,
            )
        except urllib3.exceptions.HTTPError:
            return {"status": NO_RESPONSE, "media_type": None, "reply": None}
        media_type = response.headers.get("Content-Type", "")
        is_json = "json" in media_type and response.data
        reply = response.json() if is_json else hashlib.sha256(response.data).hexdigest()
        return {"status": response.status, "media_type": media_type, "reply": reply}

    def read_pages(self, operation, site, path):
        request_line, items = f"GET {path}?limit=1000", []
        while True:
            page = self.send_request(operation, site, request_line)["reply"]
            items += page["items"]
            if not (cursor := page["next_cursor"]):
                return items
            request_line = f"GET {path}?limit=1000&cursor={cursor}"
