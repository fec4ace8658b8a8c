"""A company's certificate authority, and nginx as its forward and reverse proxy, on loopback."""

import contextlib
import re
import socket
import subprocess
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding

from fedlabel.operations.deployment.certificates import encode_key, parse_host
from tests.support.cluster import wait_until
from tests.support.commands import REPOSITORY
from tests.support.programs import install_nginx

MANUAL_PAGE = REPOSITORY / "docs/company.md"
PROXY_PASSWORD = "p@ss/word"
_NGINX_TEMPLATE = """
user root root; daemon off; master_process off; pid nginx.pid; error_log error.log;
events {{}}
http {{
    log_format short '$server_port $request $status';
    access_log access.log short;
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi;
    scgi_temp_path scgi; uwsgi_temp_path uwsgi;
    {servers}
}}
"""


def _sign_certificate(name, issuer, extensions, days=90):
    """Return a certificate and its RSA key. `issuer` is such a pair, or `None` for a root."""
    key = rsa.generate_private_key(65537, 2048)
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    issuer_name, issuer_key = (issuer[0].subject, issuer[1]) if issuer else (subject, key)
    end_time = datetime.now(UTC) + timedelta(days)
    builder = x509.CertificateBuilder(
        issuer_name, subject, key.public_key(), x509.random_serial_number()
    )
    builder = builder.not_valid_before(end_time - timedelta(100)).not_valid_after(end_time)
    for extension in extensions:
        builder = builder.add_extension(extension, isinstance(extension, x509.BasicConstraints))
    for extension in (
        x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
    ):
        builder = builder.add_extension(extension, critical=False)
    return builder.sign(issuer_key, hashes.SHA256()), key


class CompanyAuthority:
    """A root and an intermediate, which issues the servers' certificates."""

    def __init__(self, directory):
        self._directory = directory
        usage = x509.KeyUsage(*[False] * 5, True, True, False, False)
        extensions = [x509.BasicConstraints(ca=True, path_length=None), usage]
        root = _sign_certificate("Company Root", None, extensions)
        self._intermediate = _sign_certificate("Company Servers", root, extensions)
        self.root_file = directory / "company-root.pem"
        self.root_file.write_bytes(root[0].public_bytes(Encoding.PEM))

    def write_identity(self, name, hosts, days=90, has_intermediate=True):
        """Return the paths of the chain and of its key, which only this account can read."""
        names = x509.SubjectAlternativeName(map(parse_host, hosts))
        certificate, key = _sign_certificate(name, self._intermediate, [names], days)
        chain = [certificate, self._intermediate[0]][: 1 + has_intermediate]
        chain_file, key_file = self._directory / f"{name}.pem", self._directory / f"{name}.key"
        chain_file.write_bytes(b"".join(item.public_bytes(Encoding.PEM) for item in chain))
        key_file.touch(0o600)
        key_file.write_bytes(encode_key(key))
        return chain_file, key_file


def format_forward_proxy(directory, port):
    """Return a server that tunnels each CONNECT of the user `site` to loopback."""
    (directory / "passwords").write_text(f"site:{{PLAIN}}{PROXY_PASSWORD}\n")
    return f"""server {{
        listen 127.0.0.1:{port};
        auth_basic proxy; auth_basic_user_file passwords;
        tunnel_pass 127.0.0.1:$request_port;
    }}"""


def format_reverse_proxy(port, identity, urls, host, ca_file, extra_directives=""):
    """Return the manual's configuration, for the two servers at `urls` with the name `host`."""
    (text,) = re.findall(r"```nginx\n(.*?)```", MANUAL_PAGE.read_text(), re.DOTALL)
    # A gateway's signed assertion can be longer than the 8 KB that servers usually accept.
    headers = f"set $part {'a' * 4000}; proxy_set_header X-Assertion $part$part$part;"
    headers += "proxy_set_header X-Forwarded-For $remote_addr;"
    replacements = {
        "north.example:8440": urls[0].removeprefix("https://"),
        "north.example:8441": urls[1].removeprefix("https://"),
        "north.example": host,
        "upstream north": f"upstream servers_{port}",
        "https://north/;": f"https://servers_{port}/; {headers}",
        "listen 443 ssl;": f"listen 127.0.0.1:{port} ssl; gzip on; gzip_types *; gzip_vary on;"
        + extra_directives,
        "/etc/ssl/chain.pem": str(identity[0]),
        "/etc/ssl/key.pem": str(identity[1]),
        "/srv/north/ca.pem": str(ca_file),
    }
    for original, replacement in replacements.items():
        assert original in text
        text = text.replace(original, replacement)
    return text


def _is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def run_nginx(directory, port, servers):
    """Run nginx with the configuration text `servers`, which listens on `port`."""
    (directory / "nginx.conf").write_text(_NGINX_TEMPLATE.format(servers=servers))
    command = [install_nginx(), "-p", directory, "-c", "nginx.conf", "-e", "stderr"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: process.poll() is not None or _is_listening(port))
            assert process.poll() is None
            yield
        finally:
            process.kill()
