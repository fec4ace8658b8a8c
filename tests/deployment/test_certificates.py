"""The name constraints of an organization's root, and the checks of a company's certificate."""

import ssl
from pathlib import Path

import pytest
from cryptography import x509

from fedlabel.core.federation import Member
from fedlabel.errors import InvalidInputError
from fedlabel.operations.deployment.credentials import StoredCredentials
from fedlabel.operations.deployment.organization import Organization
from fedlabel.storage.node import tls
from fedlabel.storage.node.config import Role
from fedlabel.storage.node.files import read_toml
from tests.node.test_tls import run_handshake
from tests.support.commands import invoke_command
from tests.support.company import CompanyAuthority

HOSTS = ["north.example", "192.0.2.1", "2001:db8::1"]


@pytest.fixture
def organization(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    hosts = " ".join(f"--host {host}" for host in HOSTS)
    invoke_command(f"site init --directory north --name north {hosts} --experts 3")
    return Organization(Path("north"))


def is_trusted(organization, root, host):
    """Return whether a client with `root` accepts the organization's certificate for `host`."""
    identity = organization.load_authority().issue_identity("node", Role.SITE_SERVER, [host])
    Path("identity.pem").write_bytes(identity)
    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.load_cert_chain("identity.pem")
    client = ssl.create_default_context(cadata=root)
    client.verify_flags |= ssl.VERIFY_X509_STRICT
    try:
        run_handshake(client, server, host)
    except ssl.SSLCertVerificationError as error:
        assert error.verify_message == "permitted subtree violation"
        return False
    return True


@pytest.mark.parametrize("command", ["certificates renew", "keys rotate"])
def test_root_vouches_only_for_its_hosts_and_its_pin_names_none(organization, command):
    for _ in range(2):
        root = organization.ca_file.read_text()
        assert all(is_trusted(organization, root, host) for host in HOSTS)
        for host in ("bank.example", "farnorth.example", "192.0.2.2", "2001:db8::2"):
            assert not is_trusted(organization, root, host)
        pin = read_toml(organization.get_public_file("north"), Member).ca_certificate
        assert b"example" not in x509.load_pem_x509_certificate(pin.encode()).tbs_certificate_bytes
        assert is_trusted(organization, pin, HOSTS[0])
        invoke_command(f"{command} --directory north")


def test_new_host_widens_the_root_and_earlier_copies_stay_valid(organization):
    earlier_root = organization.ca_file.read_text()
    invoke_command("certificates renew --directory north")
    assert organization.ca_file.read_text() == earlier_root
    invoke_command("worker add --host new.example --directory north")
    assert is_trusted(organization, organization.ca_file.read_text(), "new.example")
    assert is_trusted(organization, earlier_root, HOSTS[0])


def test_renewal_constrains_the_root_of_an_earlier_release(organization):
    earlier_root = organization.load_authority().create_pin()
    organization.ca_file.write_text(earlier_root)
    invoke_command("certificates renew --directory north")
    assert not is_trusted(organization, organization.ca_file.read_text(), "bank.example")
    assert is_trusted(organization, earlier_root, HOSTS[0])


@pytest.mark.parametrize(
    ("options", "arguments", "expected_message"),
    [
        ({"hosts": HOSTS[:1]}, "a.pem a.key --ca-file company-root.pem", "not valid for '192.0"),
        ({"days": -1}, "a.pem a.key --ca-file company-root.pem", "has expired"),
        ({"has_intermediate": False}, "a.pem a.key --ca-file company-root.pem", "local issuer"),
        ({}, "a.pem a.key", "the system or in --ca-file"),
        ({}, "a.pem north/private/ca-key.pem", "cannot serve TLS 1.3"),
        ({}, "a.pem a.pem", "a.pem holds no PEM private key"),
        ({}, "a.key a.key", "a.key holds no valid PEM certificate"),
    ],
)
def test_unusable_certificate_is_refused(
    organization, tmp_path, options, arguments, expected_message
):
    CompanyAuthority(tmp_path).write_identity("a", **{"hosts": HOSTS} | options)
    with pytest.raises(InvalidInputError, match=expected_message):
        invoke_command(f"certificates install {arguments} --directory north")
    assert not Path("north/company").exists()


def test_certificate_that_the_system_trusts_needs_no_ca_file(organization, tmp_path, monkeypatch):
    authority, config = CompanyAuthority(tmp_path), organization.read_configs()[0]
    server = tls.create_api_server_context(config.tls)
    monkeypatch.setenv("SSL_CERT_FILE", str(authority.root_file))
    authority.write_identity("a", HOSTS)
    invoke_command("certificates install a.pem a.key --directory north")
    assert StoredCredentials(organization.directory).ca_file is None
    run_handshake(ssl.create_default_context(), server, HOSTS[0])
    internal_server = tls.create_internal_server_context(config.tls)
    run_handshake(tls.create_internal_client_context(config.tls), internal_server, HOSTS[0])
