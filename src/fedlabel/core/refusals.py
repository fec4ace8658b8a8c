"""The reasons for which a site refuses a request."""

from typing import Literal

from fedlabel.errors import FedlabelError

Refusal = Literal[
    "diverged_log",
    "unapproved_federation",
    "version_mismatch",
    "invalid_sum",
    "invalid_time",
    "invalid_model",
    "invalid_plan",
]


class RefusalError(FedlabelError):
    """Only `refusal` leaves the site. The message is logged locally."""

    def __init__(self, refusal: Refusal, message: str) -> None:
        super().__init__(message)
        self.refusal: Refusal = refusal


def require(condition: object, message: str, refusal: Refusal = "invalid_plan") -> None:
    if not condition:
        raise RefusalError(refusal, message)
