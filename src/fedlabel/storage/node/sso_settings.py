"""An organization's settings for single sign-on. Each server reloads its own secret copy."""

import logging
from pathlib import Path

import msgspec

from fedlabel.errors import InvalidInputError
from fedlabel.storage.node.config import NodeConfig, TokenRole
from fedlabel.storage.node.files import ReloadingFile, read_json

logger = logging.getLogger(__name__)


class SsoSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    settings_id: str
    """Random. A session is valid only under the settings that created it."""
    issuer: str
    client_id: str
    client_secret: str | None = None
    """`None` for a public client."""
    redirect_uris: tuple[str, ...]
    groups_by_role: dict[TokenRole, tuple[str, ...]]
    trusted_audiences: tuple[str, ...] = ()
    scope: str = "openid profile email"
    groups_claim: str = "groups"
    name_claim: str = "preferred_username"
    session_hours: float = 12.0
    ca_certificates: str | None = None
    """In PEM. `None` trusts the system's authorities."""
    logout_url: str | None = None


def get_sso_file(config: NodeConfig) -> Path:
    return config.config_file.with_name("sso.json")


def _read_settings(path: Path) -> SsoSettings | None:
    try:
        return read_json(path, SsoSettings)
    except InvalidInputError as error:
        logger.error("single sign-on is off: %s", error)
        return None


class SsoSettingsFile:
    def __init__(self, config: NodeConfig) -> None:
        self._path = get_sso_file(config)
        self._file: ReloadingFile[SsoSettings | None] | None = None

    def get_settings(self) -> SsoSettings | None:
        """Return `None` while single sign-on is off."""
        if not self._path.exists():
            return None
        self._file = self._file or ReloadingFile(self._path, _read_settings)
        return self._file.get()
