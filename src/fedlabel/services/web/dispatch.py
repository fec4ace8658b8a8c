"""The path of one request: authentication, validation, the handler and the response."""

import contextlib
import math
import select
import socket
import struct
import time
from typing import Any, cast

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from fedlabel.errors import ForbiddenError, InvalidInputError
from fedlabel.services.web.accounts import Account, AccountRegistry
from fedlabel.services.web.bodies import MAX_JSON_BYTES, UploadSpool, read_body
from fedlabel.services.web.endpoints import (
    EXPERT,
    WRITE_HEADER_TYPES,
    Download,
    Endpoint,
    Page,
    Route,
    WritePolicy,
)
from fedlabel.services.web.events import SIGN_IN, Caller, EventRecorder
from fedlabel.services.web.fencing import RevisionHistory, WriteRequest, fence_request
from fedlabel.services.web.pauses import PauseDetector
from fedlabel.services.web.problems import (
    JSON_TYPE,
    PROBLEM_TYPE,
    REVISION_HEADER,
    RateLimitError,
    StaleRevisionError,
    UnauthorizedError,
    create_problem,
    describe_error,
)
from fedlabel.storage.store.event_details import select_details, truncate_text
from fedlabel.storage.store.interface import Store
from fedlabel.storage.store.security_log import Details

_ERROR_HEADERS = {
    401: {"WWW-Authenticate": "Bearer"},
    429: {"Retry-After": "1"},
    503: {"Retry-After": "1"},
}
_LAST_DATA_AGES = struct.Struct("44xI4xI")
"""`tcpi_last_data_sent` and `tcpi_last_data_recv` of Linux's `struct tcp_info`, in milliseconds."""
_MAX_KERNEL_TICK_SECONDS = 0.01
_MAX_FORWARDED_LENGTH = 100
"""The end of the header is kept, because each proxy appends to it."""


def _identify_caller(request: web.Request, account: Account | None) -> Caller:
    forwarded_for = request.headers.get("X-Forwarded-For")
    return Caller(
        account.name if account else None,
        account.role if account else None,
        request.remote,
        forwarded_for and truncate_text(forwarded_for[-_MAX_FORWARDED_LENGTH:]),
    )


async def _authenticate_request(
    request: web.Request, accounts: AccountRegistry, events: EventRecorder
) -> Account:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    try:
        if scheme.lower() != "bearer":
            raise UnauthorizedError("send the header 'Authorization: Bearer TOKEN'")
        return await accounts.authenticate_token(token.strip())
    except (UnauthorizedError, RateLimitError) as error:
        account = accounts.find_cached_account(token.strip())
        if account is None or isinstance(error, UnauthorizedError):
            events.record_refusal(_identify_caller(request, account), SIGN_IN, error, {})
        raise


def _check_role(route: Route, account: Account) -> None:
    if account.role not in route.roles:
        raise ForbiddenError(
            f"{route.method} {route.path} needs the role {' or '.join(route.roles)}, "
            f"but {account.name!r} has the role {account.role}"
        )


def _convert_text(name: str, text: str, value_type: Any) -> Any:
    try:
        return msgspec.convert(text, value_type, strict=False)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise InvalidInputError(f"{name} {text!r} is invalid: {error}") from error


def _parse_url_parameters(request: web.Request, endpoint: Endpoint) -> dict[str, Any]:
    names = [name for name in endpoint.url_parameters if name not in request.match_info]
    for name in request.query:
        if name not in names:
            raise InvalidInputError(
                f"the query parameter {name[:64]!r} is unknown; {request.method} "
                f"{endpoint.route.path} takes {', '.join(names) or 'none'}"
            )
        if len(request.query.getall(name)) > 1:
            raise InvalidInputError(f"the query parameter {name!r} is given more than once")
    arguments = {}
    for name, parameter in endpoint.url_parameters.items():
        text = request.match_info.get(name, request.query.get(name))
        if text is not None:
            arguments[name] = _convert_text(name, text, parameter.value_type)
    return arguments


def _parse_body(data: bytes, body_type: Any) -> object:
    try:
        return msgspec.json.decode(data, type=body_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InvalidInputError(f"the JSON body is invalid: {error}") from error


async def _parse_arguments(
    request: web.Request, endpoint: Endpoint, account: Account | None
) -> dict[str, Any]:
    arguments = _parse_url_parameters(request, endpoint)
    if endpoint.has_account:
        arguments["account"] = account
    if endpoint.has_caller:
        arguments["caller"] = _identify_caller(request, account)
    if endpoint.body is not None:
        data = await read_body(request, MAX_JSON_BYTES)
        if data or endpoint.body.is_required:
            arguments["body"] = _parse_body(data, endpoint.body.value_type)
    return arguments


def _count_content(result: object) -> Details:
    if isinstance(result, Download):
        return {"byte_count": len(result.content)}
    items = getattr(result, "items", None)
    return {"item_count": len(items)} if isinstance(items, list) else {}


async def _call_handler(endpoint: Endpoint, arguments: dict[str, Any]) -> object:
    if not endpoint.is_paged_by_offset:
        return await endpoint.handler(**arguments)
    start, limit = arguments.pop("cursor", 0), arguments.pop("limit", None)
    items = cast(Page[object], await endpoint.handler(**arguments)).items
    stop = start + (limit or len(items))
    return Page(items[start:stop], str(stop) if stop < len(items) else None)


def _create_response(result: object) -> web.Response:
    if result is None:
        return web.Response(status=204)
    if isinstance(result, Download):
        return web.Response(body=result.content, headers={"Content-Type": result.content_type})
    return web.Response(body=msgspec.json.encode(result), content_type=JSON_TYPE)


def _get_open_socket(request: web.Request) -> socket.socket | None:
    transport = request.transport
    connection: socket.socket | None = transport.get_extra_info("socket") if transport else None
    if not transport or transport.is_closing() or not connection or connection.fileno() < 0:
        return None
    return connection


def _read_arrival_time(request: web.Request, pause_start: float) -> float:
    """Return when the kernel received `request`, even for a paused server.

    A body that exceeds the receive buffer continues after a pause, and so hides its age. It may be
    as old as `pause_start`, but no older than the connection's last response.
    """
    now = time.monotonic()
    if not (connection := _get_open_socket(request)):
        return now
    tcp_info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_AGES.size)
    send_time, receive_time = (
        now - max(0.0, int(age) / 1000 - _MAX_KERNEL_TICK_SECONDS)
        for age in _LAST_DATA_AGES.unpack(tcp_info)
    )
    if "Expect" in request.headers:  # The last data sent is its own 100 Continue.
        send_time = pause_start
    return min(receive_time, max(send_time, pause_start))


def _is_connected(request: web.Request) -> bool:
    """Ask the kernel, because the event loop of a resumed process has not seen the FIN yet."""
    if not (connection := _get_open_socket(request)):
        return False
    poller = select.poll()
    poller.register(connection.fileno(), select.POLLRDHUP)
    return not poller.poll(0)


def _describe_write(
    request: web.Request, route: Route, policy: WritePolicy, account: Account, arrival_time: float
) -> WriteRequest:
    """An expert's requests share one scope. So do the operators' requests under `/v1/NAME`."""
    scope = f"experts/{account.name}" if account.role in EXPERT else route.path.split("/")[2]
    revision, request_id = (
        _convert_text(name, request.headers[name], value_type) if name in request.headers else None
        for name, value_type in WRITE_HEADER_TYPES.items()
    )
    return WriteRequest(
        account, scope, policy, lambda: _is_connected(request), revision, request_id, arrival_time
    )


def create_handler(
    endpoint: Endpoint,
    accounts: AccountRegistry,
    events: EventRecorder,
    store: Store,
    spool: UploadSpool,
    history: RevisionHistory,
    pauses: PauseDetector,
) -> Handler:
    """Return the aiohttp handler of `endpoint`. No body is read before authorization."""
    route, action = endpoint.route, endpoint.handler.__name__
    route_details: Details = {"request": f"{route.method} {route.path}"}

    async def handle_request(request: web.Request) -> web.Response:
        pause_start = pauses.get_pause_start() if endpoint.max_upload_bytes else math.inf
        arrival_time = _read_arrival_time(request, pause_start)
        account = await _authenticate_request(request, accounts, events) if route.roles else None
        caller = _identify_caller(request, account)
        if account is None:
            arguments = await _parse_arguments(request, endpoint, account)
            return _create_response(await call_endpoint(request, account, arguments))
        events.record_sign_in(caller, account)
        try:
            _check_role(route, account)
            return await serve_account(request, account, caller, arrival_time)
        except ForbiddenError as error:
            events.record_refusal(caller, action, error, route_details)
            raise

    async def serve_account(
        request: web.Request, account: Account, caller: Caller, arrival_time: float
    ) -> web.Response:
        arguments = await _parse_arguments(request, endpoint, account)
        is_recorded = account.role not in route.unrecorded_roles
        if route.write_policy is None:
            result = await call_endpoint(request, account, arguments)
            if is_recorded and result is not None:
                details = route_details | select_details(arguments) | _count_content(result)
                await events.record_export(caller, action, details)
            return _create_response(result)
        write = _describe_write(request, route, route.write_policy, account, arrival_time)
        async with fence_request(store, accounts, write, history) as fence:
            if is_recorded:
                details = route_details | select_details(arguments, arguments.get("body"))
                async with events.record_change(caller, action, details):
                    result = await call_endpoint(request, account, arguments)
                    details |= select_details(result) | _count_content(result)
            else:
                result = await call_endpoint(request, account, arguments)
        response = _create_response(result)
        response.headers[REVISION_HEADER] = str(fence.revision)
        return response

    async def call_endpoint(
        request: web.Request, account: Account | None, arguments: dict[str, Any]
    ) -> object:
        if endpoint.max_upload_bytes is not None:
            async with spool.receive_file(
                request, endpoint.max_upload_bytes, admits_small=route.admits_small_uploads
            ) as upload:
                return await endpoint.handler(upload=upload, **arguments)
        if endpoint.max_content_bytes is not None:
            async with spool.receive_content(request, endpoint.max_content_bytes) as content:
                return await endpoint.handler(content=content, **arguments)
        is_expert = account is not None and account.role in EXPERT
        with spool.gate.prioritize_request() if is_expert else contextlib.nullcontext():
            return await _call_handler(endpoint, arguments)

    return handle_request


def create_error_response(request: web.Request, error: Exception) -> web.Response:
    """Return the problem document of `error`."""
    headers = {}
    if isinstance(error, web.HTTPException):
        problem = create_problem(error.status, f"cannot serve {request.method} {request.path!r}")
        headers = {name: value for name, value in error.headers.items() if name == "Allow"}
    else:
        problem = describe_error(error, f"{request.method} {request.path!r}")
    if isinstance(error, StaleRevisionError):
        headers[REVISION_HEADER] = str(error.revision)
    if problem.turn_seconds is not None:
        headers["Retry-After"] = str(math.ceil(problem.turn_seconds))
    return web.Response(
        status=problem.status,
        body=msgspec.json.encode(problem),
        content_type=PROBLEM_TYPE,
        headers=_ERROR_HEADERS.get(problem.status, {}) | headers,
    )
