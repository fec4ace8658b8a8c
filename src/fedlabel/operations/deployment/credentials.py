"""The stored operator token of `--directory`: in client.json, or in a local cluster.json."""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from fedlabel.client import Client
from fedlabel.errors import InvalidInputError
from fedlabel.operations.cluster.spec import (
    Service,
    SiteDescription,
    get_description_file,
    read_description,
)
from fedlabel.services.web.problems import UnauthorizedError
from fedlabel.storage.node.config import generate_token
from fedlabel.storage.node.files import read_json, write_private_json
from fedlabel.storage.node.ownership import act_as_owner
from fedlabel.storage.node.tls import find_api_ca_file

CLIENT_FILE_NAME = "client.json"
RETRY_SECONDS = 10


class StoredCredentials:
    """`is_coordinator` selects a local cluster's coordinator if `site_name` is absent."""

    def __init__(
        self, directory: Path, site_name: str | None = None, is_coordinator: bool = False
    ) -> None:
        self.path = directory / CLIENT_FILE_NAME
        self._json_keys: Sequence[str | int] = ()
        if self.path.exists():
            self._service: Service | SiteDescription = read_json(self.path, Service)
            self.ca_file = find_api_ca_file(directory / self._service.ca_file)
        else:
            self._read_cluster_file(directory, site_name, is_coordinator)
        self.urls: Sequence[str] = self._service.urls

    def _read_cluster_file(self, directory: Path, site: str | None, is_coordinator: bool) -> None:
        self.path = get_description_file(directory)
        if not self.path.exists():
            raise InvalidInputError(f"--directory {directory} holds no cluster.json or client.json")
        cluster = read_description(directory)
        names = [service.name for service in cluster.sites]
        self.ca_file = directory / cluster.ca_file
        if is_coordinator and not site:
            self._service, self._json_keys = cluster.coordinator, ["coordinator"]
        elif site in names:
            index = names.index(site)
            self._service, self._json_keys = cluster.sites[index], ["sites", index]
        else:
            raise InvalidInputError(f"--site must be one of {', '.join(names)}")

    def create_client(self, token: str | None = None) -> Client:
        """Return a client with `token`, or else with the stored one."""
        if token is None:
            self._promote_pending_token()
        token = token or self._service.operator_token
        return Client(self.urls, token, self.ca_file, retry_seconds=RETRY_SECONDS)

    def find_account_name(self) -> str | None:
        """Return the account of the stored token, or `None` if that token is revoked."""
        self._promote_pending_token()
        return self._identify_token(self._service.operator_token)

    @contextlib.contextmanager
    def replace_token(self) -> Iterator[str]:
        """Yield the successor, which is stored first, so no kill or lost reply can lose it."""
        # An earlier request with the pending token may still be applied, so that token is reused.
        token = self._service.pending_operator_token or generate_token()
        self._store_tokens(self._service.operator_token, token)
        try:
            yield token
        except UnauthorizedError:  # A retry is refused if its first attempt was applied.
            if not self._identify_token(token):
                raise
        self._store_tokens(token, "")

    def _identify_token(self, token: str) -> str | None:
        with self.create_client(token) as client, contextlib.suppress(UnauthorizedError):
            return str(client.get_session()["name"])
        return None

    def _promote_pending_token(self) -> None:
        if (token := self._service.pending_operator_token) and self._identify_token(token):
            self._store_tokens(token, "")

    def _store_tokens(self, token: str, pending_token: str) -> None:
        self._service.operator_token, self._service.pending_operator_token = token, pending_token
        document = read_json(self.path, dict[str, Any])
        fields: Any = document
        for key in self._json_keys:
            fields = fields[key]
        fields.update(operator_token=token, pending_operator_token=pending_token)
        with act_as_owner(self.path):
            write_private_json(self.path, document)
