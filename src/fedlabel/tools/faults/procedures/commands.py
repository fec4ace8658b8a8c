"""Runs operators' commands as real processes, and kills many of them half way first."""

import contextlib
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

from fedlabel.tools.faults import killed_command
from fedlabel.tools.faults.clients import StallError
from fedlabel.tools.faults.history import Command, RosterChange, Stall, UnexpectedError
from fedlabel.tools.faults.layout import get_organization
from fedlabel.tools.faults.testbed import BATCH_TIMEOUT_SECONDS, RECOVERY_TIMEOUT_SECONDS, Testbed

FEDERATION = "the federation file"
_FAULT_AFTEREFFECT_SECONDS = 15.0
_RETRY_SECONDS = 2.0
_KILL_PROBABILITY = 0.5
_NO_KILL = -1
_INITIAL_EFFECT_COUNT = 8


class Operator:
    def __init__(self, testbed: Testbed) -> None:
        self.testbed = testbed
        self.initial_site_count = len(testbed.cluster.description.sites)
        self.initial_hourly_capacity = testbed.cluster.federation.members[0].hourly_label_capacity
        self.backups: dict[str, dict[Path, float]] = {}
        """For each site, the start time of the backup in each directory."""
        self.absent_sites: set[str] = set()
        """They install no federation file until they return."""
        self._effect_counts: dict[str, int] = {}
        self._reserved: set[str | None] = set()
        self._reservation_changed = threading.Condition()

    def choose_site(self, is_required: bool = False) -> str:
        """Return a site that has joined. By default it may be optional, leaving or suspended."""
        sites, federation = dict(self.testbed.workload.sites), self.testbed.cluster.federation
        names = federation.required_site_names if is_required else sites
        joined = [name for name, site in sites.items() if site.has_joined and name in names]
        return self.testbed.random.choice(joined)

    def choose_optional_site(self) -> str:
        members = self.testbed.cluster.federation.members
        return self.testbed.random.choice([site.name for site in members if site.is_optional])

    @contextlib.contextmanager
    def reserve(self, *keys: str | None) -> Iterator[None]:
        """One procedure at a time edits the `FEDERATION`, or works on an organization's nodes."""
        with self._reservation_changed:
            self._reservation_changed.wait_for(lambda: self._reserved.isdisjoint(keys))
            self._reserved.update(keys)
        try:
            yield
        finally:
            with self._reservation_changed:
                self._reserved.difference_update(keys)
                self._reservation_changed.notify_all()

    @contextlib.contextmanager
    def reserve_site(self, *keys: str) -> Iterator[str]:
        """Reserve a random site too. With the `FEDERATION`, it is a required member."""
        with self.reserve(*keys):
            while True:
                with self.reserve(site := self.choose_site(is_required=FEDERATION in keys)):
                    if site in self.testbed.workload.sites:
                        yield site
                        return

    def run_command(
        self,
        site: str | None,
        command: str,
        *arguments: object,
        after_kill: Callable[[], None] = lambda: None,
    ) -> None:
        """Run `fedlabel COMMAND` on the directory of `site`, or of the coordinator."""
        directory = get_organization(self.testbed.cluster, site).directory
        words = [*map(str, arguments), f"--directory={directory}"]
        generator = self.testbed.random
        if generator.random() < _KILL_PROBABILITY:
            effect_count = self._effect_counts.get(command, _INITIAL_EFFECT_COUNT)
            if self._run_process(command, words, generator.randrange(effect_count or 1)):
                return
            after_kill()
        while not self._run_process(command, words, _NO_KILL):
            time.sleep(_RETRY_SECONDS)

    def edit_federation(self, command: str, *arguments: object) -> None:
        """Edit the copy of the federation file that no node reads."""
        words = [*map(str, [self.testbed.cluster.federation_file, *arguments])]
        self._run_process(f"federation {command}", words, _NO_KILL)

    def install_federation(self, skipped_sites: Collection[str] = ()) -> None:
        """Install that copy at one organization after another, in a random order."""
        cluster = self.testbed.cluster
        self.testbed.history.append_event(RosterChange.from_federation(cluster.federation))
        skipped_sites = self.absent_sites.union(skipped_sites)
        names = (site.name for site in cluster.description.sites if site.name not in skipped_sites)
        organizations = [None, *names]
        for site in self.testbed.random.sample(organizations, len(organizations)):
            self.run_command(site, "federation install", cluster.federation_file)

    def wait_for_federation(self) -> None:
        """As in the manual, a leaving site may be shut down after this."""
        coordinator = self.testbed.workload.coordinator
        self.testbed.wait_for_rounds(
            "the installed federation is in force",
            lambda: not coordinator.get_connection().get_status()["is_federation_pending"],
            2 * BATCH_TIMEOUT_SECONDS,
        )

    def _run_process(self, command: str, words: list[str], kill_index: int) -> bool:
        """Return `False` if the command was killed, or gave an error message during a fault."""
        program = [sys.executable, "-P", "-m", killed_command.__name__, str(kill_index)]
        start_time, record = time.time(), self.testbed.history.append_event
        try:
            result = subprocess.run(
                [*program, *command.split(), *words],
                capture_output=True,
                text=True,
                timeout=RECOVERY_TIMEOUT_SECONDS,
            )
        except subprocess.TimeoutExpired as error:
            record(Stall(start_time, time.time(), f"`fedlabel {command}` ends"))
            raise StallError from error
        output, _, effect_count = result.stderr.rpartition(killed_command.EFFECT_COUNT_PREFIX)
        was_killed = kill_index != _NO_KILL and result.returncode == -signal.SIGKILL
        record(Command(start_time, time.time(), command, was_killed, output))
        is_near_fault = start_time < self.testbed.fault_end_time + _FAULT_AFTEREFFECT_SECONDS
        if result.returncode == 0:
            self._effect_counts[command] = int(effect_count.split()[0])
        elif not (was_killed or (is_near_fault and "Traceback" not in output)):
            message = f"`fedlabel {command}` exited with status {result.returncode}: {output}"
            record(UnexpectedError(start_time, time.time(), message))
            raise StallError
        return result.returncode == 0
