"""The HTTPS application of a site server or coordinator: API, pages and security headers."""

import functools
import ipaddress
import re
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from fedlabel.services.web.bodies import UploadSpool
from fedlabel.services.web.common_api import CommonApi
from fedlabel.services.web.dispatch import create_error_response, create_handler
from fedlabel.services.web.endpoints import collect_endpoints
from fedlabel.services.web.event_api import EventApi
from fedlabel.services.web.fencing import RevisionHistory
from fedlabel.services.web.metrics import REQUEST_SECONDS
from fedlabel.services.web.openapi import create_openapi_document
from fedlabel.services.web.pauses import PauseDetector
from fedlabel.services.web.problems import JSON_TYPE, REQUEST_ID_HEADER, REVISION_HEADER
from fedlabel.services.web.sso_api import SsoApi
from fedlabel.storage.node.config import Address, NodeConfig
from fedlabel.storage.node.http_server import serve_https

_SHARED_PAGE_DIRECTORY = Path(__file__).parent / "pages"
_CONTENT_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
_READ_BUFFER_BYTES = 1 << 18
"""The event loop decrypts up to about three times this much of an upload without a break."""
_MAX_HEADER_BYTES = 1 << 16
"""A gateway's cookies and identity assertions exceed aiohttp's default of 8,190 bytes."""
_SHUTDOWN_SECONDS = 0.5
_SETTINGS_TEMPLATE = b"""\
// With the path prefix of a reverse proxy, and without a trailing slash.
export const BASE_URL = new URL(".", import.meta.url).href.slice(0, -1);
export const REPLICA_ORIGINS = %b;
export const PAGE_PATHS = %b;
"""
_PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Methods": "GET, POST, PUT",
    "Access-Control-Allow-Headers": (
        f"Authorization, Content-Type, {REVISION_HEADER}, {REQUEST_ID_HEADER}"
    ),
    "Access-Control-Max-Age": "7200",
}


def _format_origin(address: Address) -> str:
    """Return the form that a browser sends in the Origin header."""
    host = ipaddress.IPv6Address(address.host).compressed if ":" in address.host else address.host
    return Address(host.lower(), address.port).url.removesuffix(":443")


def _create_middleware(origins: Sequence[str]) -> Middleware:
    """Add error documents, metrics and headers. Only the replicas' own pages may use CORS."""
    # The grammar of a policy's sources has no IPv6 addresses, so only their port is checked.
    sources = [re.sub(r"\[.*\]", "*", origin) for origin in origins]
    security_headers = {
        "Content-Security-Policy": (
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; "
            f"connect-src 'self' {' '.join(sources)}; "
            "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
        ),
        "X-Content-Type-Options": "nosniff",
        "Referrer-Policy": "no-referrer",
        "Cache-Control": "no-store",
        "Server": "fedlabel",
    }

    @web.middleware
    async def process_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        start_time = time.perf_counter()
        origin = request.headers.get("Origin", "")
        try:
            if request.method == "OPTIONS" and origin in origins:
                response: web.StreamResponse = web.Response(status=204, headers=_PREFLIGHT_HEADERS)
            else:
                response = await handler(request)
        except Exception as error:
            response = create_error_response(request, error)
        response.headers.update(security_headers)
        if origin in origins:
            response.headers["Access-Control-Allow-Origin"] = origin
            response.headers["Access-Control-Expose-Headers"] = REVISION_HEADER
        if (resource := request.match_info.route.resource) is not None:
            histogram = REQUEST_SECONDS.labels(request.method, resource.canonical, response.status)
            histogram.observe(time.perf_counter() - start_time)
        return response

    return process_request


def _add_constant(application: web.Application, path: str, content: bytes, media_type: str) -> None:
    async def send_content(_: web.Request) -> web.Response:
        return web.Response(body=content, content_type=media_type, charset="utf-8")

    application.router.add_get(path, send_content)


def _add_pages(application: web.Application, page_directory: Path, origins: Sequence[str]) -> None:
    """Route the static files, with `NAME.html` at `/NAME`, and a generated `/settings.js`."""
    files = {
        "/" if file.name == "index.html" else f"/{file.name.removesuffix('.html')}": file
        for directory in (_SHARED_PAGE_DIRECTORY, page_directory)
        for file in sorted(directory.iterdir())
        if file.suffix in _CONTENT_TYPES
    }
    for path, file in files.items():
        _add_constant(application, path, file.read_bytes(), _CONTENT_TYPES[file.suffix])
    settings = _SETTINGS_TEMPLATE % (
        msgspec.json.encode(origins),
        msgspec.json.encode([*files, "/settings.js"]),
    )
    _add_constant(application, "/settings.js", settings, _CONTENT_TYPES[".js"])


def create_application(
    config: NodeConfig, title: str, page_directory: Path, common_api: CommonApi, *apis: object
) -> web.Application:
    """Route the endpoints of the APIs, and the files of `page_directory`."""
    origins = [_format_origin(server.address) for server in config.servers]
    application = web.Application(
        middlewares=[_create_middleware(origins)], handler_args={"auto_decompress": False}
    )
    sso_api = SsoApi(config, common_api.accounts, common_api.events)
    endpoints = collect_endpoints(*apis, common_api, EventApi(common_api.events), sso_api)
    spool, history = UploadSpool(config.data_directory / "uploads"), RevisionHistory()
    pauses = PauseDetector()
    application.cleanup_ctx.append(pauses.run_timer)
    for endpoint in endpoints:
        handler = create_handler(
            endpoint,
            common_api.accounts,
            common_api.events,
            common_api.store,
            spool,
            history,
            pauses,
        )
        application.router.add_route(endpoint.route.method, endpoint.route.path, handler)
    document = msgspec.json.encode(create_openapi_document(title, endpoints))
    _add_constant(application, "/openapi.json", document, JSON_TYPE)
    _add_pages(application, page_directory, origins)
    return application


serve_application = functools.partial(
    serve_https,
    shutdown_timeout=_SHUTDOWN_SECONDS,
    read_bufsize=_READ_BUFFER_BYTES,
    max_field_size=_MAX_HEADER_BYTES,
)
