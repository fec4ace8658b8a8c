"""An in-process run that records its scans, for `recall.py`."""

import asyncio
from pathlib import Path

from benchmarks.quality.recall import ScanRecorder
from fedlabel.tools.simulation.driver import Simulation
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process_engine import InProcessEngine
from fedlabel.tools.simulation.result import SimulationResult


def run_recorded_simulation(
    directory: Path, output_directory: Path, options: SimulationOptions
) -> tuple[SimulationResult, ScanRecorder]:
    simulation, recorder = Simulation(directory, options), ScanRecorder()
    with asyncio.Runner() as runner:
        engine = InProcessEngine(simulation.scenario, options, runner, recorder.wrappers)
        simulation.run_rounds(engine)
        return simulation.save_result(engine, output_directory), recorder
