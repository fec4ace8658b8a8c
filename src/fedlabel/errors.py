"""Errors that the command line and the HTTP APIs report without a traceback."""


class FedlabelError(Exception):
    """Base class. The message is written for the user."""


class InvalidInputError(FedlabelError):
    """A file, setting or request is invalid (HTTP 400)."""


class TooLargeError(InvalidInputError):
    """A file or a request body exceeds its size limit (HTTP 413)."""


class ForbiddenError(FedlabelError):
    """The caller may not perform the operation (HTTP 403)."""


class NotFoundError(FedlabelError):
    """The named resource does not exist (HTTP 404)."""


class ConflictError(FedlabelError):
    """The request contradicts stored state (HTTP 409)."""


class UnavailableError(FedlabelError):
    """A dependency did not answer. The outcome is unknown and a retry is safe (HTTP 503)."""


class EarlyClaimError(UnavailableError):
    """The expert's next turn is in `turn_seconds` (HTTP 503 with `Retry-After`).

    `is_blank` is true if this claim has taken a turn, whose slot had no frame.
    """

    def __init__(self, turn_seconds: float, is_blank: bool = False) -> None:
        super().__init__(f"the next frame can be claimed in {turn_seconds:.1f} s")
        self.turn_seconds, self.is_blank = turn_seconds, is_blank


class FormatError(FedlabelError):
    """Stored or received bytes are corrupt, or have an unsupported format version."""
