"""Prints the table of "A worked round" in docs/architecture.md.

Usage: python examples/worked_round.py SCENARIO_DIRECTORY

It simulates the scenario in one process with seed 0, and describes the last round that both trains
and draws. It reads every site's log and masking key, which no party of a real federation can do.
"""

import asyncio
import datetime
import itertools
import sys
from pathlib import Path
from typing import NamedTuple

import numpy as np

from fedlabel.core.accounting import (
    FULL_WEIGHT,
    NOISE_STD,
    Purpose,
    charge_to_rho,
    compute_budgets,
    compute_epsilon,
)
from fedlabel.core.entries import Query, Step, list_queries, split_vector
from fedlabel.core.ledger import Contribution
from fedlabel.core.mechanisms.barrier import BarrierQuery
from fedlabel.core.mechanisms.draw import DrawQuery
from fedlabel.core.mechanisms.sums import LabelQuery
from fedlabel.learning.sections import read_section
from fedlabel.learning.selection.selector import Selection
from fedlabel.services.site.rounds.records import EntryRecord
from fedlabel.services.site.rounds.state import SiteState
from fedlabel.tools.audit.replay import remove_masks
from fedlabel.tools.simulation.driver import Simulation
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process import InProcessSite, derive_masking_key
from fedlabel.tools.simulation.in_process_engine import InProcessEngine

FIRST_COMPONENT_GROUP = 2
"""The default strategy's earlier groups are the ordinary frames and the outliers."""


class Answer(NamedTuple):
    """One site's part in one query."""

    query: Query
    contribution: Contribution
    true_vector: np.ndarray
    noise: np.ndarray
    message: np.ndarray
    opened_total: np.ndarray


class SiteRound(NamedTuple):
    name: str
    state: SiteState
    """After the commit."""
    answers: list[Answer]

    def select_answers(self, query_type: type) -> list[Answer]:
        return [answer for answer in self.answers if isinstance(answer.query, query_type)]


async def read_round(site: InProcessSite, start_index: int) -> SiteRound:
    """Read the site's log from record `start_index`, which opens a round, to that round's end."""
    log = site.participant.log
    state, answers = await log.refresh(), []
    records = await log.list_retained_records(start_index, log.record_count)
    entries = [record for record in records if isinstance(record, EntryRecord)]
    for record, successor in itertools.pairwise(entries):
        step, key = record.proposal.entry.action, derive_masking_key(site.name)
        assert isinstance(step, Step) and record.contribution and record.message is not None
        federation = state.public.get_federation()
        noisy = remove_masks(key, record.message, record.proposal.digest, federation)
        vectors = noisy - record.noise, record.noise, record.message, successor.proposal.entry.total
        parts = [split_vector(step.query, vector) for vector in vectors]
        answers += map(Answer, list_queries(step.query), record.contribution.list_parts(), *parts)
    return SiteRound(site.name, state, answers)


def simulate_scenario(directory: Path) -> list[SiteRound]:
    options = SimulationOptions(engine="in-process")
    simulation, rounds = Simulation(directory, options), []
    with asyncio.Runner() as runner:
        engine = InProcessEngine(simulation.scenario, options, runner)
        sites = list(engine.alliance.sites.values())
        start_indexes = [0] * len(sites)

        def record_round(round_index: int) -> None:
            results = [runner.run(item) for item in map(read_round, sites, start_indexes)]
            start_indexes[:] = [site.participant.log.record_count for site in sites]
            if all(map(results[0].select_answers, (BarrierQuery, LabelQuery, DrawQuery))):
                rounds.append(results)

        simulation.run_rounds(engine, record_round)
    if not rounds:
        sys.exit(f"No round of {directory} both trains and draws. Raise its round_count.")
    return rounds[-1]


def describe_label_sum(sites: list[SiteRound]) -> dict[str, str]:
    answers = [site.select_answers(LabelQuery)[0] for site in sites]
    new_labels = [item for answer in answers if (item := answer.contribution.new_labels)]
    weights = np.concatenate([item.weights for item in new_labels])
    labels = np.concatenate([item.labels for item in new_labels])
    true_total = np.sum([answer.true_vector for answer in answers], axis=0)
    noise_total = np.sum([answer.noise for answer in answers], axis=0)
    index, own = int(np.abs(true_total).argmax()), answers[-1]
    return {
        "New labels": f"{len(labels):,}, of which {sum(weights == FULL_WEIGHT)} have the full "
        f"weight and {np.count_nonzero(labels)} are defects",
        "Label sums": f"{len(sites[0].select_answers(LabelQuery))}, the first with "
        f"{len(true_total):,} elements",
        "Its largest element": f"True value {true_total[index] / NOISE_STD:.2f}, noise "
        f"{noise_total[index] / NOISE_STD:.2f}, opened {own.opened_total[index] / NOISE_STD:.2f}",
        f"The part of `{sites[-1].name}` in that": "True value "
        f"{own.true_vector[index] / NOISE_STD:.2f}, noise {own.noise[index] / NOISE_STD:.2f}, "
        f"sent as {own.message[index]:#x}",
    }


def describe_draw(sites: list[SiteRound]) -> dict[str, str]:
    public = sites[0].state.public
    draws = [draw for site in sites if (draw := site.answers[-1].contribution.draw)]
    selection, own = read_section(public.learner, Selection), draws[-1]
    groups = selection.groups
    group = FIRST_COMPONENT_GROUP + int(groups.pick_counts[FIRST_COMPONENT_GROUP:].argmax())
    class_index = selection.components.classes[group - FIRST_COMPONENT_GROUP]
    counts = [draw.pick_groups.count(group) for draw in draws]
    slot_count, full_count = len(own.slot_rows), sum(own.weights == FULL_WEIGHT)
    return {
        "Largest group of picks": f"`{public.get_federation().classes[class_index]}`: threshold "
        f"{groups.thresholds[group]:.1f} for {groups.pick_counts[group]:.0f} picks. "
        f"The sites drew {' + '.join(map(str, counts))} = {sum(counts)}.",
        "All slots": f"{sum(len(draw.slot_rows) for draw in draws):,}, with "
        f"{sum(sum(draw.weights == FULL_WEIGHT) for draw in draws)} full-weight picks",
        f"Slots of `{sites[-1].name}`": f"{slot_count}: {full_count} picks and "
        f"{slot_count - full_count} fillers. {len(own.units) - slot_count} more units were drawn "
        "and discarded.",
    }


def describe_charges(site: SiteRound) -> dict[str, str]:
    """Describe the site's new label that paid most for training in this round."""
    public, ledger = site.state.public, site.state.ledger
    privacy = public.get_federation().privacy
    budgets, labels = compute_budgets(privacy), ledger.labels
    row = (labels.charges * (labels.versions == public.lineage.version)).argmax()
    charges = {
        Purpose.STATISTICS: int(public.cohorts.charges.max()),
        Purpose.TAILS: int(ledger.units.get_values(ledger.units.charges, labels.units)[row]),
        Purpose.SLOTS: budgets[Purpose.SLOTS],
        Purpose.TRAINING: int(labels.charges[row]),
    }
    parts = [
        f"{purpose} {charge_to_rho(charge):.3f} of {charge_to_rho(budgets[purpose]):.3f}"
        for purpose, charge in charges.items()
    ]
    bound = sum((charges | {Purpose.TRAINING: budgets[Purpose.TRAINING]}).values())
    return {
        "One labeled unit's ρ so far": ", ".join(parts).capitalize(),
        "Its ε, with all of the training budget": f"{compute_epsilon(bound, privacy):.2f} "
        f"of {privacy.epsilon:g}",
    }


def describe_round(sites: list[SiteRound]) -> dict[str, str]:
    public = sites[0].state.public
    time = datetime.datetime.fromtimestamp(public.time, datetime.UTC)
    lineage = public.lineage
    return {
        "Round": f"{public.round_index}, on {time:%A at %H:%M} UTC",
        "Opened barrier": str(sites[0].select_answers(BarrierQuery)[0].opened_total[0]),
        **describe_label_sum(sites),
        **describe_draw(sites),
        "Published": f"Version {lineage.version}, with {len(lineage.sites)} sites",
        **describe_charges(sites[-1]),
    }


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print("| Quantity | Value |\n|---|---|")
    for name, value in describe_round(simulate_scenario(Path(sys.argv[1]))).items():
        print(f"| {name} | {value} |")
