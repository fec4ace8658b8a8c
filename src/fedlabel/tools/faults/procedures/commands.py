"""Runs operators' commands as real processes, and kills many of them half way first."""

import signal
import subprocess
import sys
import time
from collections.abc import Callable, Collection
from pathlib import Path

from fedlabel.tools.faults import killed_command
from fedlabel.tools.faults.clients import StallError
from fedlabel.tools.faults.history import Command, RosterChange, Stall, UnexpectedError
from fedlabel.tools.faults.layout import get_organization
from fedlabel.tools.faults.testbed import RECOVERY_TIMEOUT_SECONDS, Testbed

_KILL_PROBABILITY = 0.5
_NO_KILL = -1
_INITIAL_EFFECT_COUNT = 8


class Operator:
    def __init__(self, testbed: Testbed) -> None:
        self.testbed = testbed
        self.initial_site_count = len(testbed.cluster.description.sites)
        self.backups: dict[str, dict[Path, float]] = {}
        """For each site, the start time of the backup in each directory."""
        self._effect_counts: dict[str, int] = {}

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
        self._run_process(command, words, _NO_KILL)

    def edit_federation(self, command: str, *arguments: object) -> None:
        """Edit the copy of the federation file that no node reads."""
        words = [*map(str, [self.testbed.cluster.federation_file, *arguments])]
        self._run_process(f"federation {command}", words, _NO_KILL)

    def install_federation(self, skipped_sites: Collection[str] = ()) -> None:
        """Install that copy at one organization after another, in a random order."""
        cluster = self.testbed.cluster
        self.testbed.history.append_event(
            RosterChange(cluster.federation.select_active().site_names)
        )
        names = (site.name for site in cluster.description.sites if site.name not in skipped_sites)
        organizations = [None, *names]
        for site in self.testbed.random.sample(organizations, len(organizations)):
            self.run_command(site, "federation install", cluster.federation_file)

    def wait_for_federation(self) -> None:
        coordinator = self.testbed.workload.coordinator
        self.testbed.wait_until(
            "the installed federation is in force",
            lambda: not coordinator.get_connection().get_status()["is_federation_pending"],
        )

    def _run_process(self, command: str, words: list[str], kill_index: int) -> bool:
        """Return `False` if the command was killed. Any other failure ends the run."""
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
        record(Command(start_time, time.time(), command, was_killed))
        if result.returncode == 0:
            self._effect_counts[command] = int(effect_count.split()[0])
        elif not was_killed:
            message = f"`fedlabel {command}` exited with status {result.returncode}: {output}"
            record(UnexpectedError(start_time, time.time(), message))
            raise StallError
        return not was_killed
