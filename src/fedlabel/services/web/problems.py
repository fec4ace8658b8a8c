"""The mapping between errors and RFC 9457 problem documents, in both directions."""

import logging
from http import HTTPStatus
from typing import Any

import msgspec

from fedlabel.errors import (
    ConflictError,
    EarlyClaimError,
    FedlabelError,
    ForbiddenError,
    InvalidInputError,
    NotFoundError,
    TooLargeError,
    UnavailableError,
)

JSON_TYPE = "application/json"
PROBLEM_TYPE = "application/problem+json"
PARQUET_TYPE = "application/vnd.apache.parquet"
CSV_TYPE = "text/csv"
REVISION_HEADER = "Fedlabel-Revision"
REQUEST_ID_HEADER = "Fedlabel-Request-Id"
MAX_SMALL_UPLOAD_BYTES = 512 * 1024
MAX_UPLOAD_QUEUE_SECONDS = 600.0
"""A larger upload waits unread for at most this time, and then gets 429. Clients allow for it."""


class UnauthorizedError(ForbiddenError):
    """The token is missing, unknown or revoked (HTTP 401)."""


class UnsupportedMediaTypeError(InvalidInputError):
    """The endpoint does not accept the request's Content-Type (HTTP 415)."""


class RateLimitError(UnavailableError):
    """The caller exceeded a rate or concurrency limit (HTTP 429)."""


class StaleRevisionError(UnavailableError):
    """The request's scope has `revision`, and not the one that the client sent (HTTP 412)."""

    def __init__(self, revision: int) -> None:
        super().__init__(f"another write came first; retry with {REVISION_HEADER}: {revision}")
        self.revision = revision


_ERROR_CLASSES: dict[int, type[FedlabelError]] = {
    400: InvalidInputError,
    401: UnauthorizedError,
    403: ForbiddenError,
    404: NotFoundError,
    409: ConflictError,
    413: TooLargeError,
    415: UnsupportedMediaTypeError,
    429: RateLimitError,
    503: UnavailableError,
}
_STATUS_CODES: dict[type, int] = {value: key for key, value in _ERROR_CLASSES.items()}
_STATUS_CODES[StaleRevisionError] = 412
_GATEWAY_STATUS_CODES = (502, 504)
_PARSER_STATUS_CODES = (400, 413)
"""No retry helps. Any other status without a problem document says nothing about the request."""

logger = logging.getLogger(__name__)


class Problem(msgspec.Struct, frozen=True, omit_defaults=True):
    """An RFC 9457 problem document."""

    type: str
    title: str
    status: int
    detail: str
    turn_seconds: float | None = None
    """For an early claim: the time until the expert's next turn."""
    is_blank: bool = False
    """That claim has taken a turn without a frame."""


def create_problem(status_code: int, detail: str, **extensions: Any) -> Problem:
    return Problem("about:blank", HTTPStatus(status_code).phrase, status_code, detail, **extensions)


def get_status_code(error: FedlabelError) -> int:
    return next((_STATUS_CODES[base] for base in type(error).__mro__ if base in _STATUS_CODES), 500)


def describe_error(error: Exception, operation: str) -> Problem:
    """An unexpected `error` is logged and not disclosed."""
    if isinstance(error, EarlyClaimError):
        extensions = {"turn_seconds": error.turn_seconds, "is_blank": error.is_blank}
        return create_problem(get_status_code(error), str(error), **extensions)
    if isinstance(error, FedlabelError):
        return create_problem(get_status_code(error), str(error))
    logger.error("%s failed", operation, exc_info=error)
    return create_problem(500, "internal error; see the server's log")


def create_error(status_code: int, detail: str) -> FedlabelError:
    if status_code in _GATEWAY_STATUS_CODES:
        return UnavailableError(detail)
    return _ERROR_CLASSES.get(status_code, FedlabelError)(detail)


def parse_error(status_code: int, body: bytes) -> FedlabelError:
    """Return the error of a response, which may come from a proxy and hold no problem document."""
    try:
        problem = msgspec.json.decode(body, type=Problem)
    except msgspec.DecodeError:
        detail = f"unexpected HTTP status {status_code}, as from a proxy or a gateway"
        if status_code in _PARSER_STATUS_CODES:
            return create_error(status_code, detail)
        return UnavailableError(detail)
    if problem.turn_seconds is not None:
        return EarlyClaimError(problem.turn_seconds, problem.is_blank)
    return create_error(status_code, problem.detail)
