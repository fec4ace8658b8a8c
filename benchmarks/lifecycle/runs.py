"""Runs a scenario on the in-process engine, with an operator who acts between rounds."""

import asyncio
import contextlib

import numpy as np
import pyarrow.parquet as pq

from fedlabel.learning.model.classifier import predict_probabilities
from fedlabel.learning.model.metrics import compute_class_average_precision
from fedlabel.tools.simulation.driver import Simulation
from fedlabel.tools.simulation.engine import SimulationOptions
from fedlabel.tools.simulation.in_process_engine import InProcessEngine

ROUNDS_PER_DAY = 48
MAX_TEST_ROW_COUNT = 200_000


def convert_features(table):
    values = table["features"].combine_chunks().flatten().to_numpy()
    return values.reshape(len(table), -1).astype(np.float32)


class Run:
    def __init__(self, directory, day_count, runner):
        options = SimulationOptions("in-process", day_count * ROUNDS_PER_DAY)
        self.simulation = Simulation(directory, options)
        self.engine = InProcessEngine(self.simulation.scenario, options, runner)
        self.sites = list(self.engine.alliance.sites.values())
        self.wait_for = runner.run
        test = pq.read_table(directory / "test.parquet").slice(0, MAX_TEST_ROW_COUNT)
        self.test_features = convert_features(test)
        self.test_labels = test["label"].to_numpy().astype(np.int64)

    def get_latest_version(self):
        return self.engine.sites[0].get_latest_version()

    def get_classifier(self, version):
        return self.wait_for(self.sites[0].models.get_classifier(version))

    def measure_version(self, version):
        """Return the test AP of each class that `version` has."""
        probabilities = predict_probabilities(self.get_classifier(version), self.test_features)
        return compute_class_average_precision(self.test_labels, probabilities)


@contextlib.contextmanager
def open_run(directory, day_count):
    with asyncio.Runner() as runner:
        yield Run(directory, day_count, runner)
