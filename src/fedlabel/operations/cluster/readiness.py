"""Waits until the nodes of a local cluster pass their health checks."""

import contextlib
import http.client
import time
from collections.abc import Sequence

import msgspec

from fedlabel.errors import FedlabelError, UnavailableError
from fedlabel.operations.deployment.processes import get_log_file
from fedlabel.services.web.problems import parse_error
from fedlabel.storage.node.config import STORE_ROLES, NodeConfig, Role
from fedlabel.storage.node.pid_file import find_pid
from fedlabel.storage.node.tls import create_internal_client_context

_REQUEST_TIMEOUT_SECONDS = 2.0
_POLL_INTERVAL_SECONDS = 0.1
_HEALTH_TIMEOUT_SECONDS = 120.0
_READINESS_TIMEOUT_SECONDS = 15.0
_TIMEOUT_SECONDS_PER_NODE = 0.5


class _LogLine(msgspec.Struct):
    message: str


def _probe_node(config: NodeConfig, path: str) -> FedlabelError | None:
    connection = http.client.HTTPSConnection(
        config.listen_address.host,
        config.listen_address.port,
        timeout=_REQUEST_TIMEOUT_SECONDS,
        context=create_internal_client_context(config.tls),
    )
    with contextlib.closing(connection):
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            is_success = response.status == http.HTTPStatus.OK
            return None if is_success else parse_error(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            return UnavailableError(f"no answer: {error}")


def _quote_log(config: NodeConfig) -> str:
    log_file = get_log_file(config)
    reason = log_file.read_text(errors="replace").rstrip().rpartition("\n")[2]
    with contextlib.suppress(msgspec.DecodeError):
        reason = msgspec.json.decode(reason, type=_LogLine).message
    return f"{reason} (last line of {log_file})"


def _poll_node(
    pending: NodeConfig, path: str, deadline: float, configs: Sequence[NodeConfig]
) -> FedlabelError | None:
    """Repeat the probe while a retry can help. Raise as soon as any of `configs` has exited."""
    while isinstance(error := _probe_node(pending, path), UnavailableError):
        for config in configs:
            if find_pid(config.config_file) is None:
                raise UnavailableError(f"node {config.name} exited: {_quote_log(config)}")
        if time.monotonic() > deadline:
            break
        time.sleep(_POLL_INTERVAL_SECONDS)
    return error


def wait_until_healthy(configs: Sequence[NodeConfig]) -> None:
    """Raise `UnavailableError` unless every node serves requests in time."""
    timeout_seconds = _HEALTH_TIMEOUT_SECONDS + _TIMEOUT_SECONDS_PER_NODE * len(configs)
    deadline = time.monotonic() + timeout_seconds
    for config in configs:
        path = "/health?exclude=NOSPACE" if config.role in STORE_ROLES else "/health"
        if _poll_node(config, path, deadline, configs):
            raise UnavailableError(
                f"node {config.name} is not ready after {timeout_seconds:g} s: {_quote_log(config)}"
            )


def wait_for_servers(configs: Sequence[NodeConfig]) -> list[str]:
    """Wait for `/health/ready` at healthy servers, and return the reasons of those that fail it.

    They must keep running, because the repair of a full store or a lost shard needs them.
    """
    timeout_seconds = _READINESS_TIMEOUT_SECONDS + _TIMEOUT_SECONDS_PER_NODE * len(configs)
    deadline = time.monotonic() + timeout_seconds
    return [
        f"{config.name}: {error}"
        for config in configs
        if config.role in (Role.COORDINATOR, Role.SITE_SERVER)
        and (error := _poll_node(config, "/health/ready", deadline, configs))
    ]
