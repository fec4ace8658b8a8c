"""Waits until the nodes of a local cluster pass their health checks."""

import contextlib
import http.client
import time
from collections.abc import Sequence

import msgspec

from fedlabel.errors import UnavailableError
from fedlabel.operations.deployment.processes import get_log_file
from fedlabel.storage.node.config import NodeConfig, Role
from fedlabel.storage.node.pid_file import find_pid
from fedlabel.storage.node.tls import create_internal_client_context

_REQUEST_TIMEOUT_SECONDS = 2.0
_POLL_INTERVAL_SECONDS = 0.1


class _LogLine(msgspec.Struct):
    message: str


def _is_healthy(config: NodeConfig, require_links: bool) -> bool:
    has_links = config.role in (Role.COORDINATOR, Role.SITE_SERVER)
    connection = http.client.HTTPSConnection(
        config.listen_address.host,
        config.listen_address.port,
        timeout=_REQUEST_TIMEOUT_SECONDS,
        context=create_internal_client_context(config.tls),
    )
    with contextlib.closing(connection):
        try:
            connection.request("GET", "/health/ready" if has_links and require_links else "/health")
            return connection.getresponse().status == http.HTTPStatus.OK
        except (OSError, http.client.HTTPException):
            return False


def _quote_log(config: NodeConfig) -> str:
    log_file = get_log_file(config)
    reason = log_file.read_text(errors="replace").rstrip().rpartition("\n")[2]
    with contextlib.suppress(msgspec.DecodeError):
        reason = msgspec.json.decode(reason, type=_LogLine).message
    return f"{reason} (last line of {log_file})"


def wait_until_ready(
    configs: Sequence[NodeConfig], timeout_seconds: float, *, require_links: bool
) -> None:
    """Raise `UnavailableError` as soon as a node exits, or after `timeout_seconds`.

    `require_links` also waits until every site is connected to every coordinator.
    """
    deadline = time.monotonic() + timeout_seconds
    for pending in configs:
        while not _is_healthy(pending, require_links):
            for config in configs:
                if find_pid(config.config_file) is None:
                    raise UnavailableError(f"node {config.name} exited: {_quote_log(config)}")
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"node {pending.name} is not ready after {timeout_seconds:g} s: "
                    + _quote_log(pending)
                )
            time.sleep(_POLL_INTERVAL_SECONDS)
