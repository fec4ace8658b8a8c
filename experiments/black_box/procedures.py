"""Faults, and the procedures that the manual gives to operators."""

import contextlib
import random
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import psutil
import tomli_w

from experiments.black_box import frames
from experiments.black_box.clock import ROUND_SECONDS, SHIFT_HOURS, SHIFT_START_HOUR
from experiments.black_box.cluster import erase_disks, kill_nodes, list_processes, wait_until
from experiments.black_box.workload import EXPERT_COUNTS, UPLOAD_GROUP_COUNTS

OUTAGE_SECONDS = 10
MANUAL_ROUND_SECONDS = 21_600


class Procedures:
    def __init__(self, cluster, workload):
        self.cluster, self.workload = cluster, workload

    def wait_for_condition(self, description, condition, timeout_seconds=120):
        with self.cluster.record_event("wait", condition=description) as event:
            event["is_satisfied"] = wait_until(condition, timeout_seconds)

    def wait_for_random_step(self):
        """Return within a round, or while the experts label its picks."""
        start = time.monotonic()
        wait_until(lambda: self.workload.round_start > start, 20)
        time.sleep(random.uniform(0, 2.5))

    @contextlib.contextmanager
    def inject_fault(self, kind, *name_parts, **fields):
        nodes = self.cluster.find_nodes(*name_parts)
        with contextlib.ExitStack() as stack:
            if kind == "pause":
                for process in list_processes(nodes):
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.suspend()
                        stack.callback(process.resume)
            else:
                kill_nodes(nodes)
            names = [node["name"] for node in nodes]
            with self.cluster.record_event("fault", kind=kind, nodes=names, **fields):
                yield
        if kind == "erase":
            erase_disks(nodes)
        if kind != "pause":
            self.cluster.start_nodes()

    def declare_calendars(self):
        """Declare one common shift, with the capacities for a model in every round."""
        with self.edit_federation() as federation:
            # Faults cause overruns, after which a training round would take a minute.
            federation["timing"]["max_hold_factor"] = 1.0
            for member in federation["members"]:
                expert_count = EXPERT_COUNTS[member["name"]]
                shift = {"start_hour": SHIFT_START_HOUR, "duration_hours": SHIFT_HOURS}
                member.update(
                    expert_count=expert_count,
                    shifts=[shift | {"expert_count": expert_count}],
                    hourly_label_capacity=200 * expert_count,
                    daily_label_capacity=360 * expert_count,
                    monthly_frame_count=3000 * UPLOAD_GROUP_COUNTS[member["name"]],
                )

    def wait_for_round(self, round_index, **fields):
        def has_fields():
            items = self.workload.list_newest_round()
            return any(
                item["round_index"] >= round_index and fields.items() <= item.items()
                for item in items
            )

        self.wait_for_condition(f"round {round_index} with {fields}", has_fields)

    def upload_after_empty_round(self):
        """Upload after rounds without frames, and request a round during a scheduled one."""
        cluster, clock = self.cluster, self.cluster.clock
        round_index = len(cluster.read_pages("rounds", None, "/v1/rounds")) - 1
        self.declare_calendars()
        clock.advance_time(clock.get_next_shift_start())
        self.wait_for_round(round_index + 1, state="committed")
        round_index = self.workload.list_newest_round()[0]["round_index"]
        for site, group_count in UPLOAD_GROUP_COUNTS.items():
            self.workload.upload_frames(site, frames.create_frame_ids(50 * group_count))
        with self.inject_fault("pause", "site_3-server"):
            clock.advance_time(clock.get_period_end(ROUND_SECONDS))
            self.wait_for_round(round_index + 1, state="running", is_scheduled=True)
            cluster.send_request("start_round", None, "POST /v1/rounds")
        self.wait_for_round(round_index + 2, state="committed")
        self.wait_for_condition(
            "a pick after the requested round",
            lambda: cluster.send_request("queue", "site_0", "GET /v1/queue")["reply"][
                "queued_count"
            ],
        )

    def delay_batch(self, site):
        """Remove the experts of `site` for two rounds, during a failover of all servers."""
        self.workload.unstaffed_sites.add(site)
        self.workload.wait_for_commit()
        self.fail_replicas("kill", "server-0")
        self.workload.unstaffed_sites.remove(site)

    def fail_replicas(self, kind, *name_parts):
        """Fail one replica of each named role in every organization. Rounds must continue."""
        self.wait_for_random_step()
        with self.inject_fault(kind, *name_parts, is_redundant=True):
            self.workload.wait_for_commit()
        self.wait_for_condition("replication", lambda: all(map(self.is_replicated, self.sites)))

    @property
    def sites(self):
        return list(self.cluster.sites)

    def is_replicated(self, site):
        status = self.cluster.send_request("status", site, "GET /v1/status")["reply"]
        is_healthy = all(node["is_healthy"] for node in status["nodes"])
        return is_healthy and not status["pool"]["under_replicated_shard_count"]

    def fail_site(self, kind, site, erasing_site=None):
        """Fail all nodes of `site`. An erasure at `erasing_site` must finish meanwhile."""
        self.wait_for_random_step()
        with self.inject_fault(kind, site, absent_site=site), contextlib.ExitStack() as stack:
            if erasing_site:
                stack.enter_context(self.run_erasure(erasing_site))
            for _ in range(OUTAGE_SECONDS):
                time.sleep(1)
                self.cluster.send_request("start_round", None, "POST /v1/rounds")

    def kill_all_nodes(self):
        self.wait_for_random_step()
        with self.inject_fault("kill", ""):
            time.sleep(1)

    def pause_before_release(self):
        """Pause the experts during a running round. They stay paused if it releases picks."""
        workload = self.workload
        if workload.is_round_running:
            workload.is_labeling_paused = True
            wait_until(lambda: not workload.is_round_running)
            workload.is_labeling_paused = workload.finished_rounds[-1]["releases_picks"]
        return workload.is_labeling_paused

    def partition_sites(self):
        """Pause both coordinators while frames are queued, which cuts off every site."""
        self.wait_for_condition("queued picks", self.pause_before_release)
        with self.inject_fault("pause", "alliance-server", is_partition=True):
            self.import_queued_picks("site_0")
            time.sleep(OUTAGE_SECONDS)
            for site in self.sites:
                self.cluster.send_request("queue", site, "GET /v1/queue")
            self.workload.is_labeling_paused = False
            time.sleep(5)

    def import_queued_picks(self, site):
        items = self.cluster.read_pages("assignments", site, "/v1/assignments")
        if frame_ids := [item["frame_id"] for item in items if item["state"] == "queued"][:3]:
            self.workload.import_labels(site, frame_ids, "slot_import")

    def interrupt_import(self, site):
        """Kill both servers of `site` during a series of imports that are not retried."""
        files = [frames.create_frame_ids(1000) for _ in range(4)]
        with ThreadPoolExecutor(1) as executor:
            start = time.monotonic()
            futures = [
                executor.submit(self.workload.import_labels, site, frame_ids, "interrupted_import")
                for frame_ids in files
            ]
            futures[0].result()
            time.sleep(random.uniform(0.4, 0.9) * (time.monotonic() - start))
            with self.inject_fault("kill", f"{site}-server"):
                for future in futures:
                    future.result()

    def find_files(self, site, group_id):
        paths = []
        for path in (self.cluster.directory / site).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file() and group_id.encode() in path.read_bytes():
                    paths.append(str(path))
        return paths

    @contextlib.contextmanager
    def run_erasure(self, site, is_restored=False):
        """Start erasing a labeled group. On exit, upload it again and search the site's files."""
        self.wait_for_condition("an answer to erase", lambda: self.workload.erasable.get(site))
        answer = self.workload.erasable.pop(site)
        group_id = answer["group_id"]
        send_request = partial(self.cluster.send_request, "erasure_status", site)
        with self.cluster.record_event("erasure", site=site, group_id=group_id, files=[]) as event:
            erasure = send_request("POST /v1/erasures", json={"group_id": group_id})["reply"]
            yield
            self.workload.upload_frames(site, frames.create_sibling_ids([answer["frame_id"]]))
            if not is_restored:  # A restore loses erasure_id. The run's final search covers it.
                request_line = f"GET /v1/erasures/{erasure['erasure_id']}"
                self.wait_for_condition(
                    "erasure", lambda: send_request(request_line)["reply"]["stage"] == "done"
                )
                event["files"] = self.find_files(site, group_id)

    def search_erased_groups(self):
        for event in self.cluster.events:
            if event["operation"] == "erasure":
                event["files"] += self.find_files(event["site"], event["group_id"])

    def erase_without_worker(self, site):
        """Start an erasure while a worker is down. It must finish when the worker is back."""
        with contextlib.ExitStack() as stack, self.inject_fault("kill", f"{site}-worker-0"):
            stack.enter_context(self.run_erasure(site))
            time.sleep(OUTAGE_SECONDS)

    def restore_backup(self, event, backup_directory):
        """Erase the disks of `event["lost_roles"]`, restore, and add the times to `event`."""
        cluster, site, lost_roles = self.cluster, event["site"], event["lost_roles"]
        event["stop_time"] = time.monotonic()
        lost_names = [f"{site}-{role}" for role in lost_roles]
        kill_nodes(cluster.find_nodes(f"{site}-server", *lost_names))
        event["loss_time"] = time.monotonic()
        if lost_roles:
            # A local cluster can only start all nodes, so its servers briefly see the loss.
            erase_disks(cluster.find_nodes(*lost_names))
            cluster.start_nodes()
            kill_nodes(cluster.find_nodes(f"{site}-server"))
        options = [] if "worker" in lost_roles else ["--workers-intact"]
        with self.inject_fault("kill", "alliance-server-1"):
            cluster.run_command("restore", backup_directory, *options, site=site)
            event["restart_time"] = time.monotonic()

    def count_frames(self, site):
        status = self.cluster.send_request("status", site, "GET /v1/status")["reply"]
        return status["pool"]["frame_count"]

    def restore_two_backups(self, site):
        """Back up, import, back up, erase a group, lose the store, and restore both in order."""
        cluster = self.cluster
        older, newer = (cluster.output_directory / f"{site}-{name}" for name in ("older", "newer"))
        with cluster.record_event("older_backup", site=site) as older_backup:
            cluster.run_command("backup", older, site=site)
            self.workload.import_labels(site, frames.create_frame_ids(50))
            with cluster.record_event("restore", site=site, lost_roles=["store"]) as event:
                cluster.run_command("backup", newer, site=site)
                older_backup["frame_counts"] = [self.count_frames(site)]
                with self.run_erasure(site, is_restored=True):
                    self.restore_backup(event, older)
            older_backup["loss_time"] = event["loss_time"]
            self.workload.wait_for_commit("model_version")
            with cluster.record_event("restore", site=site, lost_roles=[]) as event:
                self.restore_backup(event, newer)
        self.upload_claimed_groups(site)
        older_backup["frame_counts"].append(self.count_frames(site))

    def restore_site(self, site, *lost_roles):
        """Back up `site`, publish a version, erase the disks of `lost_roles`, and restore."""
        cluster, backup_directory = self.cluster, self.cluster.output_directory / f"{site}-backup"
        body = {"name": "temporary", "role": "expert"}
        token = cluster.send_request("account", site, "POST /v1/accounts", json=body)["reply"]
        self.wait_for_random_step()
        with cluster.record_event("restore", site=site, lost_roles=lost_roles) as event:
            cluster.run_command("backup", backup_directory, site=site)
            cluster.send_request("account", site, "DELETE /v1/accounts/temporary")
            self.workload.revoked_tokens.append((site, token["token"]))
            self.workload.wait_for_commit("model_version")
            self.wait_for_random_step()
            self.restore_backup(event, backup_directory)
            if "worker" in lost_roles:
                self.resume_uploads(site)
        self.upload_claimed_groups(site)

    def resume_uploads(self, site):
        paths = [self.cluster.output_directory / name for name in ("frames.csv", "labels.csv")]
        for path, files in zip(paths, [self.workload.uploads, self.workload.imports], strict=True):
            frame_ids = [frame_id for file in list(files[site]) for frame_id in file]
            path.write_bytes(frames.encode_csv(frame_ids, has_labels=path.stem == "labels"))
        self.cluster.run_command("resume-uploads", paths[0], "--labels", paths[1], site=site)

    def list_claims(self, *sites):
        claims = [event for event in list(self.cluster.events) if event["operation"] == "claim"]
        return [claim for claim in claims if claim["site"] in sites and claim["status"] == 200]

    def upload_claimed_groups(self, site):
        """Upload a new frame of each group that an expert has seen. None may be picked again."""
        claims = self.list_claims(site)
        frame_ids = frames.create_sibling_ids(claim["reply"]["frame_id"] for claim in claims)
        self.workload.upload_frames(site, frame_ids)

    def wait_for_membership(self, site, is_member):
        def has_expected_members():
            read = self.cluster.send_request("latest_model", "site_0", "GET /v1/models/latest")
            return (site in read["reply"]["members"]) == is_member

        self.wait_for_condition(f"{site} is_member={is_member}", has_expected_members)

    @contextlib.contextmanager
    def exclude_site(self, command, site, class_holder=None):
        """Run `federation COMMAND`, and kill a coordinator and a server while it takes effect.

        With `class_holder`, also add a class and import labels of it at that site only.
        """
        with self.cluster.record_event("absence", site=site) as event:
            self.cluster.run_command("federation", command, self.cluster.federation_file, site)
            if class_holder:
                self.add_class(class_holder)
            with self.inject_fault("kill", "alliance-server-0", f"{site}-server-0"):
                self.wait_for_condition(
                    "is_federation_pending=False",
                    lambda: not self.workload.read_alliance_status()["is_federation_pending"],
                )
                event["absent_from"] = time.monotonic()
                names = (f"{site}-{role}" for role in ("server-1", "store", "worker"))
                kill_nodes(self.cluster.find_nodes(*names))
                self.workload.unstaffed_sites.add(site)
                self.workload.wait_for_commit("model_version")
            self.workload.unstaffed_sites.remove(site)
            self.wait_for_membership(site, False)
            yield event

    def add_class(self, site):
        name = frames.ADDED_CLASS
        self.cluster.run_command("federation", "add-class", self.cluster.federation_file, name)
        self.workload.import_labels(site, frames.create_frame_ids(1, name))

    def restore_during_suspension(self, site, class_holder, restored_site):
        with self.exclude_site("suspend-site", site, class_holder) as event:
            self.restore_two_backups(restored_site)
            event["absent_until"] = time.monotonic()
            arguments = "federation", "resume-site", self.cluster.federation_file, site
            self.cluster.run_command(*arguments)
            self.wait_for_membership(site, True)
        self.upload_claimed_groups(site)

    def remove_site(self, site):
        with self.exclude_site("remove-site", site) as event:
            event["is_permanent"] = True

    @contextlib.contextmanager
    def edit_federation(self):
        federation = tomllib.loads(self.cluster.federation_file.read_text())
        yield federation
        budget = federation["daily_label_budget"]
        with self.cluster.record_event("settings", daily_label_budget=budget):
            temporary_file = self.cluster.output_directory / "federation.toml"
            temporary_file.write_text(tomli_w.dumps(federation))
            temporary_file.replace(self.cluster.federation_file)

    def exhaust_budget(self):
        """Switch to large manual rounds, and use up the day's budget during a failover."""
        with self.edit_federation() as federation:
            federation["timing"].update(manual_rounds=True, round_seconds=MANUAL_ROUND_SECONDS)
        self.workload.is_scheduled = False
        start = time.monotonic()

        def is_budget_spent():
            commits = self.workload.list_commits(start)[-3:]
            return len(commits) == 3 and not any(item["releases_picks"] for item in commits)

        self.wait_for_random_step()
        with self.inject_fault("kill", "server-1", is_redundant=True):
            self.wait_for_condition("three rounds without picks", is_budget_spent)
