"""Every endpoint against every kind of credential, limits, and generated requests."""

import gzip
import http.client
import os
import re
import ssl
import subprocess
import sys
import time
from pathlib import Path

import pytest

from fedlabel import Client
from fedlabel.errors import ConflictError, ForbiddenError, NotFoundError
from fedlabel.services.web.accounts import FAILED_SIGN_INS_PER_SECOND
from fedlabel.services.web.bodies import MAX_JSON_BYTES
from fedlabel.services.web.link_messages import LINK_PATH
from fedlabel.services.worker.client.pool_client import open_worker_links
from fedlabel.services.worker.watermarks import ACCOUNT_TABLE_PATH
from fedlabel.storage.node.accounts import AccountTable
from fedlabel.storage.node.config import InitialToken, Role, hash_token
from tests.support.api import queue_frames, send_request, upload_sample_frames
from tests.support.cluster import wait_until

PUBLIC = None
OPERATOR, EXPERT = {"operator"}, {"expert"}
READERS = {"operator", "observer"}
CAMERA = {"camera"}

# Written independently of the endpoint declarations, so that a changed declaration fails here.
COMMON_ACCESS = {
    "GET /health": PUBLIC,
    "GET /health/ready": PUBLIC,
    "GET /health/nodes": PUBLIC,
    "GET /v1/models": READERS,
    "GET /v1/session": READERS | EXPERT | CAMERA,
    "GET /v1/status": READERS,
    "GET /metrics": READERS,
    "GET /v1/sso": PUBLIC,
    "POST /v1/sso/authorizations": PUBLIC,
    "POST /v1/sso/sessions": PUBLIC,
    "POST /v1/sign-out": READERS | EXPERT,
    "GET /v1/events": OPERATOR,
    "GET /v1/accounts": OPERATOR,
    "POST /v1/accounts": OPERATOR,
    "DELETE /v1/accounts/{name}": OPERATOR,
}
SITE_ACCESS = COMMON_ACCESS | {
    "POST /v1/frames": OPERATOR | CAMERA,
    "POST /v1/labels": OPERATOR,
    "GET /v1/labels": OPERATOR,
    "GET /v1/assignments": OPERATOR,
    "GET /v1/assignments/{assignment_id}": OPERATOR,
    "GET /v1/labeled-frames": OPERATOR,
    "GET /v1/reviews": OPERATOR,
    "GET /v1/defects": OPERATOR,
    "GET /v1/defects/similar": OPERATOR,
    "POST /v1/defects/similar": OPERATOR,
    "POST /v1/predictions": OPERATOR | CAMERA,
    "GET /v1/predictions/model": OPERATOR | EXPERT | CAMERA,
    "GET /v1/site-model/onnx": OPERATOR,
    "GET /v1/quality": READERS,
    "GET /v1/quality/estimate": OPERATOR,
    "PUT /v1/quality/test-file": OPERATOR,
    "DELETE /v1/quality/test-file": OPERATOR,
    "POST /v1/erasures": OPERATOR,
    "GET /v1/erasures/{erasure_id}": OPERATOR,
    "POST /v1/labels/{assignment_id}/corrections": OPERATOR,
    "GET /v1/models/approved": OPERATOR | EXPERT,
    "PUT /v1/models/approved": OPERATOR,
    "POST /v1/claims": EXPERT,
    "PUT /v1/labels/{assignment_id}": EXPERT,
    "GET /v1/assignments/{assignment_id}/image": OPERATOR | EXPERT,
    "GET /v1/assignments/{assignment_id}/preview": OPERATOR | EXPERT,
    "GET /v1/claims": OPERATOR,
    "GET /v1/queue": READERS | EXPERT,
    "GET /v1/queue/requests": OPERATOR,
    "POST /v1/queue/requests": OPERATOR,
    "GET /v1/queue/cancellation": OPERATOR,
    "POST /v1/queue/cancellation": OPERATOR,
    "GET /v1/privacy": READERS,
    "GET /v1/models/latest": OPERATOR | EXPERT,
    "GET /v1/models/{version}": OPERATOR | EXPERT,
    "GET /v1/models/{version}/onnx": OPERATOR | EXPERT,
}
COORDINATOR_ACCESS = COMMON_ACCESS | {
    "POST /v1/rounds": OPERATOR,
    "GET /v1/rounds": READERS,
    "GET /v1/rounds/{round_index}": READERS,
    "POST /v1/rounds/{round_index}/abort": OPERATOR,
    "PUT /v1/schedule": OPERATOR,
    "GET /v1/models/{version}": READERS,
}
ACCESS = {"site_0": SITE_ACCESS, "coordinator": COORDINATOR_ACCESS}


@pytest.fixture(scope="module")
def cluster(running_cluster, tmp_path_factory):
    upload_sample_frames(running_cluster, tmp_path_factory.mktemp("frames"))
    running_cluster.create_coordinator_client().run_round()
    return running_cluster


def get_service(cluster, organization):
    description = cluster.description
    return (
        description.coordinator
        if organization == "coordinator"
        else description.get_site(organization)
    )


def create_credentials(cluster):
    """Return `(organization, role, token)` triples. An invalid token has no organization."""
    credentials = [(None, "absent", None), (None, "unknown", "fedlabel_unknown")]
    for organization in ("site_0", "site_1", "coordinator"):
        service = get_service(cluster, organization)
        client = Client(service.urls, service.operator_token, cluster.ca_file)
        credentials += [
            (organization, "operator", service.operator_token),
            (organization, "expert", client.add_account("matrix-expert", "expert")),
            (organization, "observer", client.add_account("matrix-observer", "observer")),
            (organization, "camera", client.add_account("matrix-camera", "camera")),
            (None, "stored hash", hash_token(service.operator_token)),
            (None, "revoked", client.add_account("matrix-revoked", "operator")),
        ]
        client.remove_account("matrix-revoked")
    return credentials


@pytest.mark.parametrize("organization", ACCESS)
def test_access_table_lists_every_endpoint(cluster, organization):
    url = get_service(cluster, organization).urls[0]
    paths = send_request(cluster, "GET", f"{url}/openapi.json").json()["paths"]
    operations = {f"{method.upper()} {path}" for path in paths for method in paths[path]}
    assert operations == set(ACCESS[organization])


def test_every_endpoint_against_every_token(cluster):
    credentials = create_credentials(cluster)
    for organization, table in ACCESS.items():
        for operation, allowed_roles in table.items():
            method, path = re.sub(r"\{.*\}", "999", operation).split()
            url = get_service(cluster, organization).urls[1] + path
            for issuer, role, token in credentials:
                time.sleep((issuer != organization) / FAILED_SIGN_INS_PER_SECOND)  # Or 429.
                status = send_request(cluster, method, url, token).status
                if allowed_roles is PUBLIC or (issuer == organization and role in allowed_roles):
                    is_prediction = path.startswith("/v1/predictions")  # Nothing is approved.
                    expected_statuses = {409} if is_prediction else {200, 204, 400, 404}
                else:
                    expected_statuses = {403} if issuer == organization else {401}
                assert status in expected_statuses, (organization, operation, issuer, role)


def request_with_certificate(cluster, identity, address, method, path, token):
    """Return the response's status, or `None` if the server ends the TLS connection."""
    context = ssl.create_default_context(cafile=cluster.ca_file)
    if identity is not None:
        context.load_cert_chain(identity.tls.identity_file)
    connection = http.client.HTTPSConnection(
        address.host, address.port, timeout=60, context=context
    )
    try:
        body = "{}" if method == "POST" else None
        connection.request(
            method, path, body, {"Authorization": f"Bearer {token}"} if token else {}
        )
        return connection.getresponse().status
    except ssl.SSLCertVerificationError:
        raise
    except (ssl.SSLError, ConnectionResetError, BrokenPipeError):
        return None
    finally:
        connection.close()


def get_first_nodes(cluster):
    """Return one node of each role in two sites and in the coordinating organization."""
    configs = [config for config in cluster.configs.values() if config.site != "site_2"]
    return list({(config.site, config.role): config for config in configs}.values())


def list_internal_ports(config):
    if config.role == Role.WORKER:
        return [(config.listen_address, "GET", "/health")]
    if config.role in (Role.SITE_STORE, Role.ALLIANCE_STORE):
        return [
            (config.listen_address, "POST", "/v3/cluster/member/list"),
            (config.peer_listen_address, "GET", "/version"),
            (config.control_listen_address, "GET", "/"),
        ]
    return []


def test_workers_and_stores_accept_only_certificates_of_their_organization(cluster):
    nodes = get_first_nodes(cluster)
    for target in nodes:
        token = get_service(cluster, target.site or "coordinator").operator_token
        for port in list_internal_ports(target):
            assert request_with_certificate(cluster, None, *port, token) is None, target.name
            for identity in nodes:
                is_accepted = request_with_certificate(cluster, identity, *port, None) is not None
                is_trusted = identity.role != Role.WORKER or target.role == Role.WORKER
                is_expected = identity.site == target.site and is_trusted
                assert is_accepted == is_expected, (identity.name, port)


def test_a_worker_cannot_write_to_another_worker(cluster):
    worker, target = (cluster.configs[f"site_0-worker-{index}"] for index in range(2))
    request = target.listen_address, "POST", ACCOUNT_TABLE_PATH, None
    assert request_with_certificate(cluster, worker, *request) == 403
    assert request_with_certificate(cluster, cluster.configs["site_0-server-0"], *request) == 400


async def test_a_worker_cannot_add_an_account_through_its_copy(cluster):
    server = cluster.configs["site_0-server-0"]
    valid_token = cluster.create_site_client("site_0").add_account("revoked-by-copy")
    forged = InitialToken("forged", "operator", hash_token("forged-token"))
    table = AccountTable((forged,), frozenset([hash_token(valid_token)]))
    async with open_worker_links(server) as links:
        await links.call("site_0-worker-0", ACCOUNT_TABLE_PATH, table, AccountTable, 60)
    request = cluster, "GET", f"{server.listen_address.url}/v1/session"
    wait_until(lambda: send_request(*request, valid_token).status == 401)  # The copy was merged.
    assert send_request(*request, "forged-token").status == 401


def test_a_node_certificate_opens_no_token_api(cluster):
    nodes = get_first_nodes(cluster)
    for target in nodes:
        for identity in nodes if target.role in (Role.SITE_SERVER, Role.COORDINATOR) else ():
            port = (target.listen_address, "GET", "/v1/status")
            assert request_with_certificate(cluster, identity, *port, None) == 401


def test_link_port_accepts_only_site_servers(cluster):
    coordinator = cluster.configs[cluster.find_nodes(Role.COORDINATOR)[0]]
    port = (coordinator.peer_listen_address, "GET", LINK_PATH)
    token = cluster.description.coordinator.operator_token
    assert request_with_certificate(cluster, None, *port, token) is None
    # 400 means that the certificate is accepted, and only the WebSocket upgrade is missing.
    expected_statuses = {Role.SITE_SERVER: 400, Role.SITE_STORE: 403}
    for identity in get_first_nodes(cluster):
        status = request_with_certificate(cluster, identity, *port, None)
        assert status == expected_statuses.get(identity.role), identity.name


def test_an_expert_cannot_use_the_claim_of_another(cluster):
    queue_frames(cluster, "site_1", ["private"])
    assignment_id = cluster.create_site_client("site_1", 0).claim_assignment()["assignment_id"]
    with pytest.raises(ForbiddenError):
        cluster.create_site_client("site_1", 1).save_label(assignment_id, "normal")
    site = cluster.description.get_site("site_1")
    url = f"{site.urls[0]}/v1/assignments/{assignment_id}/image"
    assert send_request(cluster, "GET", url, site.expert_tokens[1]).status == 403


def test_token_changes_apply_at_every_replica_once_acknowledged(cluster):
    site = cluster.description.get_site("site_2")
    operator = Client(site.urls[0], site.operator_token, cluster.ca_file)

    def get_statuses(token):
        return {
            send_request(cluster, "GET", f"{url}/v1/session", token).status for url in site.urls
        }

    assert get_statuses(site.expert_tokens[0]) == {200}
    first_token = operator.add_account("expert-a")
    assert get_statuses(first_token) == {200}
    with pytest.raises(ConflictError, match="exists"):
        operator.add_account("expert-a")
    second_token = operator.add_account("expert-a", replace=True)
    assert (get_statuses(first_token), get_statuses(second_token)) == ({401}, {200})
    operator.remove_account("expert_0")
    assert get_statuses(site.expert_tokens[0]) == {401}
    with pytest.raises(NotFoundError):
        operator.remove_account("expert_0")
    with pytest.raises(ConflictError, match="last operator"):
        operator.remove_account(operator.get_session()["name"])


def test_no_node_stores_or_logs_a_token(cluster):
    site = cluster.description.get_site("site_1")
    token = cluster.create_site_client(site.name).add_account("expert-b")
    Client(site.urls, token, cluster.ca_file).get_session()
    has_hash = False
    for path in filter(Path.is_file, (cluster.directory / site.name / "nodes").rglob("*")):
        content = path.read_bytes()
        has_hash |= hash_token(token).encode() in content
        assert token.encode() not in content and site.operator_token.encode() not in content, path
    assert has_hash


@pytest.mark.parametrize(
    ("method", "path", "body", "headers", "expected_status"),
    [
        ("POST", "/v1/accounts", b" " * (MAX_JSON_BYTES + 1), {}, 413),
        ("POST", "/v1/accounts", [b" " * 1024] * 17, {}, 413),
        ("POST", "/v1/accounts", gzip.compress(b" " * 10**6), {"Content-Encoding": "gzip"}, 413),
        ("POST", "/v1/accounts", b"plain", {"Content-Encoding": "gzip"}, 400),
        ("POST", "/v1/accounts", b'{"name": "\xff"}', {}, 400),
        ("POST", "/v1/accounts", {"name": "line\n"}, {}, 400),
        ("POST", "/v1/frames", b"", {"Content-Length": str(2**40)}, 413),
        ("POST", "/v1/frames", b"{}", {"Content-Type": "application/json"}, 415),
        ("POST", "/v1/frames", b"PAR1 truncated", {}, 400),
        ("GET", "/v1/labels?limit=1001", None, {}, 400),
        ("GET", "/v1/models/-1", None, {}, 400),
        ("GET", "/v1/missing", None, {}, 404),
        ("DELETE", "/v1/frames", None, {}, 405),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_an_invalid_request_gets_a_problem_document(
    cluster, method, path, body, headers, expected_status
):
    site = cluster.description.get_site("site_1")
    response = send_request(
        cluster, method, site.urls[0] + path, site.operator_token, body, headers
    )
    assert response.headers["Content-Type"] == "application/problem+json"
    assert response.status == response.json()["status"] == expected_status


def test_cors_allows_only_the_replicas_of_the_same_site(cluster):
    first_site, second_site = cluster.description.sites[:2]
    for origin, is_allowed in [(first_site.urls[1], True), (second_site.urls[0], False)]:
        url = f"{first_site.urls[0]}/v1/claims"
        response = send_request(cluster, "OPTIONS", url, headers={"Origin": origin})
        assert ("Access-Control-Allow-Origin" in response.headers) == is_allowed


@pytest.mark.parametrize(
    ("organization", "role"),
    [("site_0", "operator"), ("site_0", "expert"), ("coordinator", "operator")],
)
def test_schemathesis_finds_no_server_error_or_schema_violation(
    cluster, tmp_path, organization, role
):
    service = get_service(cluster, organization)
    operator = Client(service.urls, service.operator_token, cluster.ca_file)
    token = operator.add_account(f"schemathesis-{role}", role)
    operations = [
        name for name, roles in ACCESS[organization].items() if role in (roles or OPERATOR)
    ]
    # These two take no input. With the names that they return, the fuzzer revokes its own token.
    operations = sorted(set(operations) - {"GET /v1/accounts", "GET /v1/session"})
    result = subprocess.run(
        [
            Path(sys.executable).with_name("schemathesis"),
            "run",
            f"{service.urls[0]}/openapi.json",
            f"--tls-verify={cluster.ca_file}",
            f"--header=Authorization: Bearer {token}",
            "--checks=not_a_server_error,content_type_conformance,response_schema_conformance",
            "--phases=coverage,fuzzing",
            f"--max-examples={os.environ.get('FEDLABEL_FUZZ_EXAMPLE_COUNT', '5')}",
            "--generation-deterministic",
            *(f"--include-name={name}" for name in operations),
        ],
        cwd=tmp_path,
        capture_output=True,
        text=True,
    )
    print(result.stdout, result.stderr)
    assert result.returncode == 0
    assert f"Tested: {len(operations)}" in result.stdout
    assert Client(service.urls, token, cluster.ca_file).get_session()["role"] == role
