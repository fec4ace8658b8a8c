"""Measures how fast a class that is added on day 2 is learned, and what the others lose.

Usage: python -m benchmarks.lifecycle.new_class SCENARIO...

Until noon of day 2 the federation lacks the scenario's first defect class, and simulated experts
answer "other defect" for it. The operators then add it and review those answers.
"""

import functools
import sys
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.lifecycle.runs import ROUNDS_PER_DAY, open_run
from fedlabel.operations.deployment.federation_edits import add_class
from fedlabel.services.site.labels.corrections import Correction, correct_label

DAY_COUNT = 6
ADDITION_ROUND = ROUNDS_PER_DAY * 3 // 2
LABEL_COUNT = 30


def save_answer(run, site, class_indexes, expert_index, assignment_id, label, time):
    expert, label = f"expert_{expert_index}", int(class_indexes[label])
    if label < len(run.engine.alliance.federation.classes):
        run.wait_for(site.queue.save_label(assignment_id, expert, label))
    else:
        run.wait_for(site.queue.save_other_defect(assignment_id, expert, None))


def measure_scenario(run):
    alliance = run.engine.alliance
    normal, new_name, *others = alliance.federation.classes
    new_index, versions_before = len(others) + 1, []
    class_indexes = np.array([0, new_index, *range(1, new_index)])
    run.test_labels = class_indexes[run.test_labels]
    alliance.federation = replace(alliance.federation, classes=(normal, *others))
    for handle, site in zip(run.engine.sites, run.sites, strict=True):
        handle.save_label = functools.partial(save_answer, run, site, class_indexes)

    def add_and_review(round_index):
        if round_index == ADDITION_ROUND:
            alliance.federation = add_class(alliance.federation, new_name)
            versions_before.append(run.get_latest_version())
            for site in run.sites:
                for item in run.wait_for(site.queue.list_reviews())[0]:
                    correction = Correction(item.assignment_id, new_index, "operator", 0)
                    run.wait_for(correct_label(site.store, correction))

    run.simulation.run_rounds(run.engine, add_and_review)
    versions = sorted(
        row.first_model_version
        for site in run.engine.sites
        for row in site.list_labels()
        if row.label == new_index and row.first_model_version
    )
    if len(versions) < LABEL_COUNT:
        return f"only {len(versions)} labels of the new class"
    # The batch of that label is the first of the two.
    due_version = min(versions[LABEL_COUNT - 1] + 1, run.get_latest_version())
    before, after = run.measure_version(versions_before[0]), run.measure_version(due_version)
    changes = after[1:-1] - before[1:]
    return (
        f"added after version {versions_before[0]}; version {due_version} has "
        f"{sum(version <= due_version for version in versions)} of its labels and AP "
        f"{after[-1]:.2f} ({run.measure_version(run.get_latest_version())[-1]:.2f} at the end); "
        f"the others change by {np.nanmean(changes):+.3f}, the worst by {np.nanmin(changes):+.3f}"
    )


if __name__ == "__main__":
    for directory in map(Path, sys.argv[1:]):
        with open_run(directory, DAY_COUNT) as run:
            print(f"{directory.name}: {measure_scenario(run)}", flush=True)
