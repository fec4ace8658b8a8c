"""The etcd child process of a store member."""

import asyncio
import contextlib
import ctypes
import os
import signal
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

from fedlabel.storage.node.config import ALL_INTERFACES, Address, NodeConfig, StoreMember
from fedlabel.storage.node.resources import count_usable_cpus
from fedlabel.storage.store.interface import MAX_TRANSACTION_OPERATIONS
from fedlabel.storage.store_server.install import find_etcd
from fedlabel.storage.store_server.versions import (
    EtcdVersion,
    read_etcd_version,
    record_etcd_version,
)
from fedlabel.storage.store_server.wal import read_log_position

QUOTA_VARIABLE = "FEDLABEL_STORE_QUOTA_BYTES"
ELECTION_TIMEOUT_VARIABLE = "FEDLABEL_STORE_ELECTION_TIMEOUT_MS"
_PR_SET_PDEATHSIG, _PR_SET_TIMERSLACK = 1, 29
_TIMER_SLACK_NANOSECONDS = 500_000
"""It merges the Go runtime's sleeps of 20 µs, and delays no request. See journal/idle-store.md."""
_STOP_TIMEOUT_SECONDS = 1.0
"""A leader would wait several seconds to hand over to peers that are stopping too."""
_GO_THREAD_COUNT = 4 if count_usable_cpus() >= 16 else 2
"""More threads cost CPU time, but a large request then delays fewer small ones."""
_GO_ENVIRONMENT = {"GODEBUG": "madvdontneed=1", "GOMAXPROCS": str(_GO_THREAD_COUNT)}


def get_quota_bytes() -> int:
    return int(os.environ.get(QUOTA_VARIABLE, 8 * 2**30))


def get_etcd_directory(config: NodeConfig) -> Path:
    return config.data_directory / "etcd"


def get_own_member(config: NodeConfig) -> StoreMember:
    return next(member for member in config.store_members if member.name == config.name)


def _resolve_url(address: Address) -> str:
    """etcd listens only on IP addresses. For 0.0.0.0, Go binds every family that the host has."""
    host = "0.0.0.0" if address.host == ALL_INTERFACES else address.host
    results = socket.getaddrinfo(host, address.port, type=socket.SOCK_STREAM)
    return Address(str(min(results)[4][0]), address.port).url


def _format_flags(flags: Mapping[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in flags.items()]


def _build_flags(config: NodeConfig, version: EtcdVersion) -> list[str]:
    assert config.peer_listen_address is not None
    own_member = get_own_member(config)
    experimental_prefix = "experimental-" if version < (3, 6) else ""
    flags: dict[str, object] = {
        "name": config.name,
        "data-dir": get_etcd_directory(config),
        "listen-client-urls": _resolve_url(config.listen_address),
        "listen-peer-urls": _resolve_url(config.peer_listen_address),
        "advertise-client-urls": own_member.client_address.url,
        "initial-advertise-peer-urls": own_member.peer_address.url,
        "initial-cluster": ",".join(
            f"{member.name}={member.peer_address.url}" for member in config.store_members
        ),
        "heartbeat-interval": 80,  # etcd needs five in an election timeout.
        "election-timeout": os.environ.get(ELECTION_TIMEOUT_VARIABLE, 400),
        "pre-vote": "true",
        # The check delays a replacement by 5 s. The supervisor proves the quorum itself.
        "strict-reconfig-check": "false",
        "quota-backend-bytes": get_quota_bytes(),
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "1m",
        "snapshot-count": 1000,  # etcd keeps this many entries, plus 5,000, in memory.
        # The WAL makes a write durable. By default, two more syncs of the database follow each.
        "backend-batch-interval": "30s",
        "backend-batch-limit": 1000,
        "max-snapshots": 2,
        "max-wals": 2,
        "max-txn-ops": 8 * MAX_TRANSACTION_OPERATIONS,  # The client adds some for each key.
        "logger": "zap",
        "log-level": "error",
        # Peers are authenticated by the organization's authority, not by their source address.
        f"{experimental_prefix}peer-skip-client-san-verification": "true",
    }
    for prefix in ("", "peer-"):
        flags[f"{prefix}cert-file"] = flags[f"{prefix}key-file"] = config.tls.identity_file
        flags[f"{prefix}trusted-ca-file"] = config.tls.ca_file
        flags[f"{prefix}client-cert-auth"] = "true"
    return _format_flags(flags)


def prepare_etcd_command(config: NodeConfig) -> list[str]:
    """Raise `InvalidInputError` if the executable rejects a flag or cannot open the data."""
    executable = find_etcd()
    arguments = [str(executable), *_build_flags(config, read_etcd_version([executable]))]
    record_etcd_version(get_etcd_directory(config), read_etcd_version(arguments))
    return arguments


@contextlib.asynccontextmanager
async def start_etcd(
    command: list[str], extra_flags: Mapping[str, object]
) -> AsyncIterator[subprocess.Popen[bytes]]:
    """Run etcd until the block ends or, on Linux, until this process is killed."""
    parent_pid = os.getpid()
    libc = ctypes.CDLL(None)

    def configure_child() -> None:
        if sys.platform == "linux":
            libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            libc.prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(_TIMER_SLACK_NANOSECONDS))
        if os.getppid() != parent_pid:
            os._exit(1)

    # etcd refuses to start if an ETCD_* variable duplicates a flag. It would obey HTTPS_PROXY.
    environment = {
        key: value
        for key, value in os.environ.items()
        if not key.startswith("ETCD_") and not key.lower().endswith("_proxy")
    }
    process = subprocess.Popen(
        command + _format_flags(extra_flags),  # The last value of a flag applies.
        stdin=subprocess.DEVNULL,
        env=_GO_ENVIRONMENT | environment,
        preexec_fn=configure_child,
    )
    try:
        yield process
    finally:
        process.terminate()
        try:
            with contextlib.suppress(subprocess.TimeoutExpired):
                await asyncio.to_thread(process.wait, _STOP_TIMEOUT_SECONDS)
        finally:
            process.kill()
        await asyncio.to_thread(process.wait)


async def probe_empty_start(config: NodeConfig, command: list[str], directory: Path) -> bool:
    """Return whether etcd binds its ports, loads its keys and writes a log in a new `directory`.

    Its cluster has another id and no other running member, so it neither votes nor answers.
    """
    urls = [f"probe-{member.name}={member.peer_address.url}" for member in config.store_members]
    flags = {"name": f"probe-{config.name}", "data-dir": directory}
    flags |= {"initial-cluster": ",".join(urls), "initial-cluster-token": "probe"}
    async with start_etcd(command, flags) as process:
        while process.poll() is None and read_log_position(directory) is None:
            await asyncio.sleep(0.1)
        return process.poll() is None
