"""Endpoint declarations. Routing, validation, access control and OpenAPI all derive from them.

An endpoint is an async method with type annotations. Its parameters are bound by name: `account` is
the caller's, `caller` its origin for the security log, `body` the JSON body, `upload:
Annotated[SpooledBody, max_bytes]` a file body, `content: Annotated[bytes, max_bytes]` one that is
never written to disk, and any other one a path or query parameter. A `Download` result is sent as
is, `None` as 204, and any other result as JSON. A method that returns a whole list as one `Page` is
paged by offset.

Every call enters the security log under the method's name, except for `unrecorded_roles`.
"""

import fnmatch
import inspect
import typing
from collections.abc import Awaitable, Callable, Iterable
from typing import Annotated, Any, Generic, NamedTuple, TypeVar

import msgspec

from fedlabel.services.web.problems import REQUEST_ID_HEADER, REVISION_HEADER
from fedlabel.storage.node.config import TokenRole

PUBLIC: tuple[TokenRole, ...] = ()
OPERATOR: tuple[TokenRole, ...] = ("operator",)
EXPERT: tuple[TokenRole, ...] = ("expert",)
OBSERVER: tuple[TokenRole, ...] = ("operator", "observer")
CAMERA: tuple[TokenRole, ...] = ("operator", "camera")
STAFF = OBSERVER + EXPERT
ANY_ACCOUNT: tuple[TokenRole, ...] = (*STAFF, "camera")

MAX_PAGE_SIZE = 1000

Index = Annotated[int, msgspec.Meta(ge=0, le=2**31 - 1)]
AssignmentId = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]
Cursor = Annotated[str, msgspec.Meta(max_length=256, description="`next_cursor` of a page.")]
PageSize = Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_SIZE)]
WRITE_HEADER_TYPES = {
    REVISION_HEADER: int,
    REQUEST_ID_HEADER: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_-]{16,64}$")],
}

T = TypeVar("T")
Handler = TypeVar("Handler", bound=Callable[..., Awaitable[object]])


class Page(msgspec.Struct, Generic[T], frozen=True):
    """One page of a list. `next_cursor` is null on the last page."""

    items: list[T]
    next_cursor: str | None


class Download(NamedTuple):
    content: bytes
    content_type: str


class WritePolicy(NamedTuple):
    """Identifies the transaction in which a request takes effect. The default is its first one."""

    commit_pattern: str = ""
    """That transaction writes a key that matches this `fnmatch` pattern."""
    lock_key: str = ""
    """A lock that orders long requests. The fence is also checked when it is acquired."""

    def is_commit_point(self, keys: Iterable[str]) -> bool:
        return not self.commit_pattern or bool(fnmatch.filter(keys, self.commit_pattern))


_DEFAULT_WRITE_POLICY = WritePolicy()


class Route(NamedTuple):
    method: str
    path: str
    roles: tuple[TokenRole, ...]
    download_type: str | None
    admits_small_uploads: bool
    write_policy: WritePolicy | None
    unrecorded_roles: tuple[TokenRole, ...]


class Parameter(NamedTuple):
    value_type: Any
    is_required: bool


class Endpoint:
    def __init__(self, route: Route, handler: Callable[..., Awaitable[object]]) -> None:
        types = typing.get_type_hints(handler, include_extras=True)
        self.route = route
        self.handler = handler
        self.result_type = types["return"]
        self.url_parameters = {
            name: Parameter(types[name], parameter.default is inspect.Parameter.empty)
            for name, parameter in inspect.signature(handler).parameters.items()
        }
        self.body = self.url_parameters.pop("body", None)
        self.has_account = self.url_parameters.pop("account", None) is not None
        self.has_caller = self.url_parameters.pop("caller", None) is not None
        upload = self.url_parameters.pop("upload", None)
        self.max_upload_bytes = typing.get_args(upload.value_type)[1] if upload else None
        content = self.url_parameters.pop("content", None)
        self.max_content_bytes = typing.get_args(content.value_type)[1] if content else None
        is_list = typing.get_origin(self.result_type) is Page
        self.is_paged_by_offset = is_list and "cursor" not in self.url_parameters
        if self.is_paged_by_offset:
            self.url_parameters["cursor"] = Parameter(Index, False)
            self.url_parameters["limit"] = Parameter(PageSize, False)


def endpoint(
    method: str,
    path: str,
    roles: tuple[TokenRole, ...],
    download_type: str | None = None,
    *,
    admits_small_uploads: bool = False,
    write_policy: WritePolicy | None = _DEFAULT_WRITE_POLICY,
    unrecorded_roles: tuple[TokenRole, ...] = (),
) -> Callable[[Handler], Handler]:
    """Declare a method as an endpoint. `download_type` is the media type of a `Download` result.

    Every method but GET is fenced, unless `write_policy` is `None`. The security log records a
    fenced call as a change, and any other as an export. It omits the routine calls of
    `unrecorded_roles`, and every GET that an observer may make, which returns no frame or label.
    """
    if method == "GET" and "observer" in roles:
        unrecorded_roles = roles
    policy = None if method == "GET" else write_policy
    route = Route(
        method, path, roles, download_type, admits_small_uploads, policy, unrecorded_roles
    )

    def attach_route(handler: Handler) -> Handler:
        handler.__dict__["route"] = route
        return handler

    return attach_route


def collect_endpoints(*apis: object) -> list[Endpoint]:
    """Return the endpoints of `apis` in declaration order."""
    return [
        Endpoint(function.route, getattr(api, name))
        for api in apis
        for name, function in vars(type(api)).items()
        if hasattr(function, "route")
    ]
