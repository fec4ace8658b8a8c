"""A real S3 server on loopback: SeaweedFS from conda-forge, with TLS from a private CA."""

import contextlib
import fcntl
import json
import os
import secrets
import shutil
import subprocess
import time
from pathlib import Path

from fedlabel.errors import FedlabelError
from fedlabel.operations.cluster.ports import allocate_ports
from fedlabel.operations.deployment.certificates import CertificateAuthority
from fedlabel.storage.node.config import Role
from fedlabel.storage.objects import S3Settings, open_object_store
from tests.support.conda import install_conda_package

_VERSION = "4.18"
_SHA256 = "9267bfd6eaa3b3c0fd8278f28cca98b8f63c8593b1ab02b309aad26043445288"
_START_TIMEOUT_SECONDS = 90
BUCKET = "site-bucket"


def _install_seaweedfs():
    tools_directory = os.environ.get("FEDLABEL_TOOLS_DIRECTORY")
    directory = Path(tools_directory or Path(__file__).parents[2] / ".tools")
    directory.mkdir(exist_ok=True)
    executable = directory / f"weed-{_VERSION}"
    with (directory / "weed.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not executable.exists():
            package = directory / "weed-package"
            install_conda_package(f"seaweedfs =={_VERSION}", _SHA256, package)
            (package / "bin/weed").rename(executable)
            shutil.rmtree(package)
    return executable


class S3Server:
    """Use as a context manager. It holds about `volume_count` times `volume_megabytes`."""

    def __init__(self, directory, volume_count=64, volume_megabytes=1024):
        directory.mkdir(parents=True, exist_ok=True)
        self.directory, self.process = directory, None
        ports = allocate_ports()
        self.port = next(ports)
        authority = CertificateAuthority.generate("company")
        (directory / "ca.pem").write_bytes(authority.encode_certificate())
        identity = directory / "server.pem"
        identity.write_bytes(
            authority.issue_identity("s3", Role.WORKER, ["127.0.0.1", "localhost"])
        )
        keys = {"accessKey": secrets.token_hex(8), "secretKey": secrets.token_hex(16)}
        user = {"name": "site", "credentials": [keys], "actions": ["Admin"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [user]}))
        endpoint = f"https://127.0.0.1:{self.port}"
        self.settings = S3Settings(*keys.values(), endpoint, ca_file=directory / "ca.pem")
        options = {
            "dir": directory,
            "ip": "127.0.0.1",
            "master.telemetry": "false",
            "master.peers": "none",
            "master.volumeSizeLimitMB": volume_megabytes,
            "volume.max": volume_count,
            "volume.minFreeSpace": "1MiB",
            "filer.localSocket": "filer.sock",
            "s3.localSocket": "s3.sock",
            "s3.port": self.port,
            "s3.port.iceberg": 0,
            "s3.config": directory / "s3.json",
            "s3.cert.file": identity,
            "s3.key.file": identity,
        }
        options |= {f"{name}.port": next(ports) for name in ("master", "volume", "filer")}
        options |= {
            f"{name}.port.grpc": next(ports) for name in ("master", "volume", "filer", "s3")
        }
        self._arguments = [f"-{name}={value}" for name, value in options.items()]

    def get_environment(self):
        return {
            "AWS_ACCESS_KEY_ID": self.settings.access_key_id,
            "AWS_SECRET_ACCESS_KEY": self.settings.secret_access_key,
            "AWS_ENDPOINT_URL": self.settings.endpoint,
            "AWS_REGION": self.settings.region,
            "AWS_CA_BUNDLE": str(self.settings.ca_file),
        }

    def create_url(self):
        """Return the URL of an unused prefix."""
        return f"s3://{BUCKET}/{secrets.token_hex(4)}"

    def start(self):
        with (self.directory / "weed.log").open("a") as log_file:
            self.process = subprocess.Popen(
                [_install_seaweedfs(), "server", "-s3", *self._arguments],
                cwd=self.directory,
                stdout=log_file,
                stderr=log_file,
            )
        store = open_object_store(f"s3://{BUCKET}", self.settings)
        deadline = time.monotonic() + _START_TIMEOUT_SECONDS
        while self.process.poll() is None and time.monotonic() < deadline:
            with contextlib.suppress(FedlabelError):
                return store.write_object("ready", b"1")  # This also creates the bucket.
            time.sleep(0.2)
        self.kill()
        raise RuntimeError(f"SeaweedFS did not start; see {self.directory / 'weed.log'}")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()
