"""The outbound proxy of HTTPS_PROXY and NO_PROXY, for connections that leave the organization.

Connections between an organization's own hosts, and all that carry frames, are direct.
"""

import base64
import contextlib
import ipaddress
import os
from collections.abc import Mapping
from dataclasses import dataclass, field
from urllib.parse import unquote_to_bytes, urlsplit

from fedlabel.errors import InvalidInputError

PROXY_VARIABLES = ("https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY")
_LOOPBACK_PATTERNS = ("localhost", "127.0.0.0/8", "::1")
_HTTPS_PORT = 443


@dataclass(frozen=True)
class Proxy:
    url: str
    """Without credentials, so that it can appear in messages."""
    headers: dict[str, str] = field(repr=False)
    """For the CONNECT request."""


def _get_variable(environment: Mapping[str, str], name: str) -> str:
    """As in curl, the lowercase name has precedence."""
    return (environment.get(name) or environment.get(name.upper(), "")).strip()


def _matches_pattern(host: str, port: int, pattern: str) -> bool:
    """`pattern` is `*`, an IP network, or a host with its subdomains and an optional port."""
    host_pattern = pattern.removesuffix(f":{port}").strip("[]")
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(host) in ipaddress.ip_network(host_pattern, strict=False)
    return pattern == "*" or f".{host}".endswith(f".{host_pattern.lstrip('*.')}")


def _parse_proxy(setting: str) -> Proxy:
    with contextlib.suppress(ValueError):
        parts = urlsplit(setting if "://" in setting else f"http://{setting}")
        is_bare = not (parts.path.strip("/") or parts.query or parts.fragment)
        if parts.scheme == "http" and parts.hostname and parts.port != 0 and is_bare:
            headers = {}
            if parts.username is not None:
                credentials = unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
                headers["Proxy-Authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
            return Proxy(f"http://{parts.netloc.rpartition('@')[2]}", headers)
    raise InvalidInputError(  # The value is omitted, because it may hold a password.
        "HTTPS_PROXY must be http://HOST:PORT or http://USER:PASSWORD@HOST:PORT, with "
        "percent-encoding for special characters in USER and PASSWORD"
    )


def find_proxy(url: str, environment: Mapping[str, str] = os.environ) -> Proxy | None:
    """Return the proxy for the HTTPS `url`, or `None` for a direct connection."""
    setting, target = _get_variable(environment, "https_proxy"), urlsplit(url)
    exclusions = _get_variable(environment, "no_proxy").lower().replace(",", " ").split()
    is_direct = not setting or any(
        _matches_pattern(target.hostname or "", target.port or _HTTPS_PORT, pattern)
        for pattern in (*_LOOPBACK_PATTERNS, *exclusions)
    )
    return None if is_direct else _parse_proxy(setting)
