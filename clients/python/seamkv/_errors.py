DECLINES = {"BELOW_MIN", "ABOVE_MAX", "CONDITION_FAILED", "KEY_ABSENT", "KEY_EXISTS", "NOT_A_COUNTER", "OVERFLOW", "READS_TOO_LARGE"}
MISTAKES = {"INVALID", "NOT_FOUND", "OTHER_CLUSTER", "PERMISSION_DENIED", "REQUEST_ID_REUSED", "TIMESTAMP_IN_FUTURE", "TIMESTAMP_TOO_OLD"}


class SeamError(Exception):
    """Every error of this package is one of the four subclasses. The reason is one of the API's schema."""

    # The write's ID and date. Repeat it with both, and it cannot apply twice.
    request_id: str | None = None
    request_date: int | None = None

    def __init__(self, reason: str, message: str) -> None:
        super().__init__(reason, message)
        self.reason, self.message = reason, message

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"


class DeclinedError(SeamError):
    """The cluster said no, and nothing changed. A repeat under the same request ID is declined again."""

    # The condition or the operation of a transaction that was the cause, counted from 0. A transfer is two operations.
    index: int | None = None
    # The counter as it stood, with BELOW_MIN and ABOVE_MAX.
    total: int | None = None


class InvalidError(SeamError, ValueError):
    """The request is wrong or not allowed, and changed nothing."""


class UnavailableError(SeamError):
    """The call could not be served in time. It changed nothing, and may be repeated."""


class OutcomeUnknownError(SeamError):
    """The write may have applied, or may yet. Repeat it with the error's request_id and request_date to find out.

    If the reason is REQUEST_ID_FORGOTTEN, no repeat can tell, and you must check your own records.
    """


def invalid(message: str) -> InvalidError:
    return InvalidError("INVALID", message)
