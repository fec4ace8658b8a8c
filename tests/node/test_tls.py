"""Handshakes between the certificates of a cluster, over in-memory buffers."""

import contextlib
import ssl

import pytest
from msgspec.structs import replace

from fedlabel.errors import ForbiddenError
from fedlabel.operations.deployment.certificates import CertificateAuthority
from fedlabel.operations.deployment.organization import Organization
from fedlabel.services.web.node_health import NodeHealth, list_health_warnings
from fedlabel.storage.node import tls
from fedlabel.storage.node.config import Role
from tests.support.cluster import create_test_cluster
from tests.support.commands import run_command


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    return create_test_cluster(tmp_path_factory.mktemp("tls"))


def run_handshake(client_context, server_context, hostname="127.0.0.1"):
    """Return the server's end of the connection."""
    requests, replies = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(replies, requests, server_hostname=hostname)
    server = server_context.wrap_bio(requests, replies, server_side=True)
    for end in (client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    client.do_handshake()
    server.do_handshake()
    return server


def create_client_context(cluster, identity_file=None):
    """Return a client that trusts every organization, so that only the server can refuse."""
    context = ssl.create_default_context(cafile=cluster.ca_file)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    if identity_file is not None:
        context.load_cert_chain(identity_file)
    return context


def connect_to_coordinator(cluster, tls_files):
    members = cluster.federation.members
    server = tls.create_uplink_server_context(
        cluster.configs["alliance-server-0"].tls, lambda: members
    )
    client = tls.create_uplink_client_context(tls_files, lambda: cluster.federation)
    return tls.identify_site(run_handshake(client, server), members)


@pytest.mark.parametrize("name", ["site_1-server-0", "alliance-server-0", None])
def test_internal_port_accepts_only_its_own_organization(cluster, name):
    server = tls.create_internal_server_context(cluster.configs["site_0-worker-0"].tls)
    own_identity = cluster.configs["site_0-server-0"].tls.identity_file
    assert (
        run_handshake(create_client_context(cluster, own_identity), server).version() == "TLSv1.3"
    )
    identity_file = name and cluster.configs[name].tls.identity_file
    with pytest.raises(ssl.SSLError, match=r"CERTIFICATE"):
        run_handshake(create_client_context(cluster, identity_file), server)


def test_client_verifies_authority_and_host(cluster):
    client = tls.create_internal_client_context(cluster.configs["site_0-server-0"].tls)
    own_server = tls.create_api_server_context(cluster.configs["site_0-server-1"].tls)
    other_server = tls.create_api_server_context(cluster.configs["site_1-server-1"].tls)
    run_handshake(client, own_server, "localhost")
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(client, own_server, "other.example")
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(client, other_server)


def test_site_is_identified_by_issuer_and_not_by_name(cluster, tmp_path):
    directory = cluster.directory / "site_1"
    authority = CertificateAuthority.load(directory / "ca.pem", directory / "private/ca-key.pem")
    identity_file = tmp_path / "identity.pem"
    identity_file.write_bytes(
        authority.issue_identity("site_0-server-0", Role.SITE_SERVER, ["127.0.0.1"])
    )
    tls_files = replace(cluster.configs["site_1-server-0"].tls, identity_file=identity_file)
    assert connect_to_coordinator(cluster, tls_files) == "site_1"


@pytest.mark.parametrize(
    ("role", "error_type"), [(Role.WORKER, ssl.SSLError), (Role.SITE_STORE, ForbiddenError)]
)
def test_only_a_server_certificate_identifies_a_site(cluster, role, error_type):
    with pytest.raises(error_type):
        connect_to_coordinator(cluster, cluster.configs[cluster.find_nodes(role, "site_0")[0]].tls)


def test_removed_member_is_refused_by_the_same_context(cluster):
    members = list(cluster.federation.members)
    server = tls.create_uplink_server_context(
        cluster.configs["alliance-server-0"].tls, lambda: members
    )
    client = create_client_context(cluster, cluster.configs["site_2-server-0"].tls.identity_file)
    run_handshake(client, server)
    members.pop()
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(client, server)


def test_renewed_certificate_is_used_by_the_same_context(cluster):
    config = cluster.configs["site_0-server-0"]
    client = tls.create_internal_client_context(config.tls)
    server = tls.create_internal_server_context(cluster.configs["site_0-worker-0"].tls)
    previous_serial = run_handshake(client, server).getpeercert()["serialNumber"]
    Organization(cluster.directory / "site_0").issue_identities([config])
    assert run_handshake(client, server).getpeercert()["serialNumber"] != previous_serial


def is_accepted(client_context, server_context):
    with contextlib.suppress(ssl.SSLError):
        return bool(run_handshake(client_context, server_context))
    return False


def test_store_member_refuses_a_worker_certificate(cluster):
    member = cluster.configs[cluster.find_nodes(Role.SITE_STORE, "site_0")[0]]
    client = create_client_context(cluster, cluster.configs["site_0-worker-0"].tls.identity_file)
    assert not is_accepted(client, tls.create_store_server_context(member.tls))


def test_worker_certificate_does_not_identify_a_server_to_clients(cluster):
    worker = cluster.configs["site_0-worker-0"].tls
    client = ssl.create_default_context(cafile=worker.ca_file)
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(client, tls.create_api_server_context(worker))


def test_renewal_closes_the_store_to_the_workers_of_an_earlier_release(tmp_path):
    cluster = create_test_cluster(tmp_path)
    organization = Organization(cluster.directory / "site_0")
    authority = CertificateAuthority.load(organization.ca_file, organization.ca_key_file)
    server, worker = cluster.configs["site_0-server-0"], cluster.configs["site_0-worker-0"]
    worker.tls.worker_ca_file.unlink()
    identity = authority.issue_identity(worker.name, Role.WORKER, ["127.0.0.1"])
    worker.tls.identity_file.write_bytes(identity)
    server_client = tls.create_internal_client_context(server.tls)
    worker_client = tls.create_internal_client_context(worker.tls)
    worker_server = tls.create_internal_server_context(worker.tls)
    store = cluster.configs[cluster.find_nodes(Role.SITE_STORE, "site_0")[0]]
    for is_renewed in False, True:
        if is_renewed:
            run_command("certificates", "renew", "--directory", organization.directory)
        assert is_accepted(server_client, worker_server)
        assert is_accepted(worker_client, worker_server)
        assert is_accepted(worker_client, tls.create_store_server_context(store.tls)) != is_renewed
        warnings = " ".join(list_health_warnings(server, [NodeHealth("", store.role, True, True)]))
        assert ("certificates renew" in warnings) != is_renewed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LEAK-14: renewal revokes nothing")
def test_former_certificate_is_refused_after_renewal(cluster):
    config = cluster.configs["site_0-server-0"]
    former_client = create_client_context(cluster, config.tls.identity_file)
    Organization(cluster.directory / "site_0").issue_identities([config])
    server = tls.create_internal_server_context(cluster.configs["site_0-worker-0"].tls)
    assert not is_accepted(former_client, server)


def test_secrets_are_readable_only_by_their_owner(cluster):
    token = cluster.description.sites[0].operator_token.encode()
    secret_files = [
        path
        for path in cluster.directory.rglob("*.*")
        if path.suffix == ".key" or any(text in path.read_bytes() for text in (b"PRIVATE", token))
    ]
    assert len(secret_files) > len(cluster.configs)
    assert {path.stat().st_mode & 0o777 for path in secret_files} == {0o600}
