"""The report's baseline: the same scenario, learner and privacy cap with random sampling."""

import dataclasses
import tempfile
from pathlib import Path

import msgspec

from fedlabel.tools.simulation.curve import CurvePoint, compute_learning_curve
from fedlabel.tools.simulation.driver import Simulation
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process_engine import open_in_process_engine
from fedlabel.tools.simulation.scenario import LabeledSet


class BaselineComparison(msgspec.Struct, frozen=True):
    """`label_count` and `macro_average_precision` describe the last model of random sampling."""

    label_count: int
    macro_average_precision: float
    target_average_precision: float
    """The lower of the two runs' final values, so both runs have reached it."""
    random_target_label_count: int
    selected_target_label_count: int


def compute_random_curve(
    scenario_directory: Path, options: SimulationOptions, test_set: LabeledSet
) -> list[CurvePoint]:
    options = dataclasses.replace(
        options, engine="in-process", strategy="random", allocation="global"
    )
    simulation = Simulation(scenario_directory, options)
    with tempfile.TemporaryDirectory(prefix="fedlabel-baseline-") as directory:
        transcript_path = Path(directory, "transcript.jsonl")
        with open_in_process_engine(simulation.scenario, options, transcript_path) as engine:
            simulation.run_rounds(engine)
            result = simulation.save_result(engine, Path(directory))
        return compute_learning_curve(result, test_set)


def count_labels_to_reach(curve: list[CurvePoint], target: float) -> int:
    """Return the label count of the first evaluated model whose macro AP reaches `target`."""
    return next(point.label_count for point in curve if point.macro_average_precision >= target)


def compare_curves(
    curve: list[CurvePoint], random_curve: list[CurvePoint]
) -> BaselineComparison | None:
    """Return `None` unless both runs have ended with a trained model whose AP is defined."""
    finals = curve[-1:] + random_curve[-1:]
    if sum(point.label_count > 0 and point.macro_average_precision > 0 for point in finals) < 2:
        return None
    target = min(point.macro_average_precision for point in finals)
    return BaselineComparison(
        random_curve[-1].label_count,
        random_curve[-1].macro_average_precision,
        target,
        count_labels_to_reach(random_curve, target),
        count_labels_to_reach(curve, target),
    )


def describe_comparison(comparison: BaselineComparison, average_precision: float) -> str:
    random_count = comparison.random_target_label_count
    selected_count = comparison.selected_target_label_count
    outcome = "labels saved" if selected_count <= random_count else "labels more"
    saving = (
        f"To reach {comparison.target_average_precision:.3f}, "
        f"this run used {selected_count:,} labels and random sampling {random_count:,}: "
        f"{abs(random_count - selected_count):,} {outcome}."
    )
    if not random_count:
        saving = "The worse run ends no better than the untrained model, so no saving is stated."
    return (
        f"Macro AP {average_precision:.3f} is "
        f"{average_precision / comparison.macro_average_precision:.1f} times that of random "
        f"sampling, which ends at {comparison.macro_average_precision:.3f} with "
        f"{comparison.label_count:,} labels. {saving}"
    )
