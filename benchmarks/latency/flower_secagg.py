# /// script
# requires-python = ">=3.11"
# dependencies = ["flwr==1.47.0"]
# ///
"""Time Flower's SecAgg+ workflow and client mod for 9 clients and 600 values.

    uv run --script benchmarks/latency/flower_secagg.py

Messages are passed by function call, so there is no network, TLS, storage or DP noise.
`critical_path` counts only the slowest client of each stage, as if the clients ran in parallel.
"""

import copy
import json
import logging
import os
import time

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"

import numpy as np
from flwr.app import ConfigRecord, Context, RecordDict
from flwr.client import ClientApp, NumPyClient
from flwr.client.mod import secaggplus_mod
from flwr.common import ndarrays_to_parameters, parameters_to_ndarrays
from flwr.compat.common import recorddict_compat
from flwr.server import LegacyContext
from flwr.server.compat.grid_client_proxy import GridClientProxy
from flwr.server.workflow import SecAggPlusWorkflow
from flwr.server.workflow.constant import MAIN_CONFIGS_RECORD, MAIN_PARAMS_RECORD, Key
from flwr.supercore.task_identity import TaskIdentity

CLIENT_COUNT = 9
REPEAT_COUNT = 10
VECTORS = np.random.default_rng(0).uniform(-1, 1, (CLIENT_COUNT, 600))
FIRST_NODE_ID = 100


class VectorClient(NumPyClient):
    def __init__(self, vector):
        self._vector = vector

    def fit(self, parameters, config):
        return [self._vector], 1000, {}


def create_client(context: Context):
    return VectorClient(VECTORS[context.node_id - FIRST_NODE_ID]).to_client()


def create_context(node_id):
    return Context(run_id=1, node_id=node_id, node_config={}, state=RecordDict(), run_config={})


class InProcessGrid:
    def __init__(self):
        node_ids = range(FIRST_NODE_ID, FIRST_NODE_ID + CLIENT_COUNT)
        self.contexts = {node_id: create_context(node_id) for node_id in node_ids}
        self.parallelizable_seconds = 0.0
        self._application = ClientApp(create_client, mods=[secaggplus_mod])

    def send_and_receive(self, messages, timeout=None):
        replies, durations = [], []
        for message in messages:
            start_time = time.perf_counter()
            context = self.contexts[message.metadata.dst_node_id]
            replies.append(self._application(copy.deepcopy(message), context))
            durations.append(time.perf_counter() - start_time)
        self.parallelizable_seconds += sum(durations) - max(durations)
        return replies


def time_aggregation():
    """Return the total and the critical path seconds of one verified aggregation."""
    grid, context = InProcessGrid(), LegacyContext(create_context(1))
    for node_id in grid.contexts:
        context.client_manager.register(GridClientProxy(node_id, grid, run_id=1))
    context.state[MAIN_CONFIGS_RECORD] = ConfigRecord({Key.CURRENT_ROUND: 1})
    parameters = ndarrays_to_parameters([np.zeros(VECTORS.shape[1])])
    context.state[MAIN_PARAMS_RECORD] = recorddict_compat.parameters_to_arrayrecord(
        parameters, True
    )
    start_time = time.perf_counter()
    SecAggPlusWorkflow(num_shares=CLIENT_COUNT, reconstruction_threshold=6)(grid, context)
    seconds = time.perf_counter() - start_time
    result = recorddict_compat.arrayrecord_to_parameters(context.state[MAIN_PARAMS_RECORD], True)
    np.testing.assert_allclose(parameters_to_ndarrays(result)[0], VECTORS.mean(axis=0), atol=1e-4)
    return seconds, seconds - grid.parallelizable_seconds


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    TaskIdentity.run_id = TaskIdentity.node_id = TaskIdentity.task_id = 1
    total, critical_path = 1000 * np.median(
        [time_aggregation() for _ in range(REPEAT_COUNT)], axis=0
    )
    print(
        json.dumps(
            {"name": "flower", "total_ms": round(total), "critical_path_ms": round(critical_path)}
        )
    )
