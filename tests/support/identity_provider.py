"""Debian's LemonLDAP::NG as an OpenID Connect provider on loopback, with its demonstration users.

`dwho` is in the group `timelords`, and `rtyler` and `msmith` are in `earthlings`. A user's password
is their name.
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa

from tests.support.cluster import wait_until

CLIENT_ID, CLIENT_SECRET = "fedlabel", "s3cret-of-the-client"
_PORTAL_DIRECTORY = Path("/usr/share/lemonldap-ng/portal")
_APPLICATION = f"""
use Plack::Builder;
use Lemonldap::NG::Portal::Main;
builder {{
    enable "Static", path => qr{{^/static/}}, root => "{_PORTAL_DIRECTORY}/htdocs";
    enable "Static", path => qr{{^/javascript/}}, root => "/usr/share";
    Lemonldap::NG::Portal::Main->run({{}});
}};
"""
_INI_TEMPLATE = f"""
[all]
logger = Lemonldap::NG::Common::Logger::Std
logLevel = notice
[configuration]
type = File
dirName = {{directory}}
[portal]
staticPrefix = /static
templateDir = {_PORTAL_DIRECTORY}/templates
languages = en
"""


def is_provider_installed():
    return _PORTAL_DIRECTORY.exists() and shutil.which("starman") is not None


def _generate_signing_key():
    key, pem = rsa.generate_private_key(65537, 2048), serialization.Encoding.PEM
    private_format = serialization.PrivateFormat.TraditionalOpenSSL
    public_format = serialization.PublicFormat.SubjectPublicKeyInfo
    return {
        "oidcServicePrivateKeySig": key.private_bytes(
            pem, private_format, serialization.NoEncryption()
        ).decode(),
        "oidcServicePublicKeySig": key.public_key().public_bytes(pem, public_format).decode(),
        "oidcServiceKeyIdSig": "first",
    }


class IdentityProvider:
    """`identity` is the certificate chain file and the key file for `host`."""

    def __init__(self, directory, host, port, identity, redirect_uris):
        self.issuer = f"https://{host}:{port}"
        self._directory, self._port, self._identity = directory, port, identity
        self._process = None
        directory.mkdir()
        session_options = {"Directory": str(directory), "LockDirectory": str(directory)}
        client = {
            "ClientID": CLIENT_ID,
            "ClientSecret": CLIENT_SECRET,
            "RedirectUris": " ".join(redirect_uris),
            "RequirePKCE": 1,
            "BypassConsent": 1,
            "IDTokenSignAlg": "RS256",
        }
        settings = _generate_signing_key() | {
            "cfgNum": 1,
            "cfgDate": 1,
            "captcha": "::Main::Plugin",  # No login shows one, and the default needs ImageMagick.
            "locationRules": {host: {"default": "accept"}},
            "cfgVersion": "2.16.1",
            "portal": f"{self.issuer}/",
            "domain": host,
            "key": "0123456789abcdef",
            "authentication": "Demo",
            "userDB": "Same",
            "passwordDB": "Null",
            "registerDB": "Null",
            "whatToTrace": "uid",
            "securedCookie": 1,
            "globalStorage": "Apache::Session::File",
            "globalStorageOptions": session_options,
            "persistentStorage": "Apache::Session::File",
            "persistentStorageOptions": session_options,
            "localSessionStorage": "",
            "issuerDBOpenIDConnectActivation": 1,
            "oidcServiceMetaDataIssuer": self.issuer,
            "oidcRPMetaDataOptions": {
                "client": {f"oidcRPMetaDataOptions{name}": value for name, value in client.items()}
            },
            "oidcRPMetaDataExportedVars": {
                "client": {"preferred_username": "uid", "groups": "groups;string;always"}
            },
            "oidcRPMetaDataOptionsExtraClaims": {"client": {"groups": "groups"}},
        }
        (directory / "lmConf-1.json").write_text(json.dumps(settings))
        (directory / "settings.ini").write_text(_INI_TEMPLATE.format(directory=directory))
        (directory / "portal.psgi").write_text(_APPLICATION)

    def start(self):
        if self._process:
            return
        chain_file, key_file = self._identity
        command = ["starman", "--listen", f"127.0.0.1:{self._port}:ssl", "--ssl-cert", chain_file]
        command += ["--ssl-key", key_file, "--workers", "12", "--preload-app", "portal.psgi"]
        with (self._directory / "provider.log").open("a") as log:
            self._process = subprocess.Popen(
                command,
                cwd=self._directory,
                env=os.environ | {"LLNG_DEFAULTCONFFILE": str(self._directory / "settings.ini")},
                stderr=log,
                start_new_session=True,
            )
        wait_until(lambda: self._process.poll() is not None or self._is_listening())
        assert self._process.poll() is None, (self._directory / "provider.log").read_text()

    def stop(self):
        if self._process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)
            self._process.wait()
            self._process = None
            wait_until(lambda: not self._is_listening())

    def _is_listening(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self._port)) == 0


def enter_password(page, user):
    page.fill("input[name=user]", user)
    page.fill("input[name=password]", user)
    page.keyboard.press("Enter")


def sign_in(page, url, user=None):
    """Without `user`, the provider must remember one."""
    page.goto(url)
    page.get_by_role("button", name="Use single sign-on").click()
    if user:
        enter_password(page, user)
