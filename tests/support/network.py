"""Test hosts: network namespaces on a private bridge that has no route to anything else."""

import contextlib
import secrets
import subprocess


def _run_ip(*arguments):
    subprocess.run(["ip", *arguments], check=True, capture_output=True)


class NamespaceNetwork:
    """Each host is a name, or an address in 10.213.0.0/24 or fd00:213::/64.

    Names resolve only on these hosts, and those in `ipv6_names` only to an IPv6 address.
    """

    def __init__(self, directory, hosts, ipv6_names=()):
        self._prefix = f"fedlabel-{secrets.token_hex(3)}"
        self._switch = f"{self._prefix}-switch"
        self._hosts_file = directory / "hosts"
        self._cleanup = contextlib.ExitStack()
        self._addresses = {
            host: host if host[0].isdigit() or ":" in host else f"10.213.0.{100 + index}"
            for index, host in enumerate(hosts)
        }
        self._addresses |= {name: f"fd00:213::{100 + i}" for i, name in enumerate(ipv6_names)}

    def __enter__(self):
        entries = {"localhost": "127.0.0.1"} | self._addresses
        self._hosts_file.write_text(
            "".join(f"{address} {host}\n" for host, address in entries.items() if host != address)
        )
        with contextlib.ExitStack() as cleanup:
            for name in ["switch", *self._addresses]:
                _run_ip("netns", "add", f"{self._prefix}-{name}")
                cleanup.callback(_run_ip, "netns", "delete", f"{self._prefix}-{name}")
            _run_ip("-n", self._switch, "link", "add", "bridge0", "up", "type", "bridge")
            for index, host in enumerate(self._addresses):
                self._connect_host(host, f"port{index}")
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def _connect_host(self, host, port):
        namespace = f"{self._prefix}-{host}"
        peer = ["peer", "name", port, "netns", self._switch]
        _run_ip("-n", namespace, "link", "add", "eth0", "type", "veth", *peer)
        _run_ip("-n", self._switch, "link", "set", port, "master", "bridge0", "up")
        # Each host also has a source address in the other family.
        address, number = self._addresses[host], 200 + int(port.removeprefix("port"))
        ipv4, ipv6 = f"10.213.0.{number}", f"fd00:213::{number}"
        ipv4, ipv6 = (ipv4, address) if ":" in address else (address, ipv6)
        _run_ip("-n", namespace, "address", "add", f"{ipv4}/24", "dev", "eth0")
        _run_ip("-n", namespace, "address", "add", f"{ipv6}/64", "dev", "eth0", "nodad")
        for device in ("lo", "eth0"):
            _run_ip("-n", namespace, "link", "set", device, "up")

    def get_command_prefix(self, host):
        """Return the words that run a command on `host`. Its mounts are private to the command."""
        script = 'mount --bind "$0" /etc/hosts && exec "$@"'
        namespace = f"{self._prefix}-{host}"
        return ["ip", "netns", "exec", namespace, "sh", "-c", script, str(self._hosts_file)]
