"""Repeats a call until it has an answer. Every attempt at a write has the same request ID and date, so it applies once."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from ._errors import DECLINES, MISTAKES, DeclinedError, InvalidError, OutcomeUnknownError, SeamError, UnavailableError
from ._nodes import Failure, Nodes

T = TypeVar("T")

# An attempt has so many seconds at first, so that a frozen node costs little.
ATTEMPT = 0.5
# Once so many have run out of time, the work may just be long, and each gets twice the time of the last.
SHORT_ATTEMPTS = 3
# A retry with less time would only leave a write in doubt.
LEAST_RETRY = 0.05
MAX_PAUSE = 0.2
# A node that says it is overloaded is left alone this much longer.
OVERLOAD_FACTOR = 10

_jitter = random.SystemRandom()


class Call:
    """One call of the user's."""

    # These are set for a call that changes something, from just before it is first sent. One on a cursor has no ID.
    writes = False
    request_id: str | None = None
    request_date: int | None = None
    # An attempt at the write may have applied.
    in_doubt = False
    _pause = 0.001
    _timeouts = 0

    def __init__(self, nodes: Nodes, timeout: float) -> None:
        nodes.enter()
        self._nodes, self.deadline = nodes, time.monotonic() + timeout

    async def run(self, attempt: Callable[[float], Awaitable[T | Failure]]) -> T:
        while True:
            began = time.monotonic()
            limit = min(ATTEMPT * 2 ** max(0, self._timeouts + 1 - SHORT_ATTEMPTS), self.deadline - began)
            answer = await attempt(max(limit, 0.001))
            if not isinstance(answer, Failure):
                return answer
            if time.monotonic() - began > limit / 2:
                self._timeouts += 1
            await self.failed(answer)

    async def failed(self, failure: Failure) -> None:
        """Waits for the next attempt, or raises the error that ends the call."""
        self.in_doubt |= self.writes and failure.reason == "OUTCOME_UNKNOWN"
        pause = self._pause * (OVERLOAD_FACTOR if failure.reason == "OVERLOADED" else 1) * _jitter.uniform(0.5, 1.5)
        if failure.passing and not self._nodes.closed and time.monotonic() + pause + LEAST_RETRY < self.deadline:
            self._pause = min(2 * self._pause, MAX_PAUSE)
            return await asyncio.sleep(pause)
        error = self._error_of(failure)
        error.request_id, error.request_date = self.request_id, self.request_date
        raise error

    def _error_of(self, failure: Failure) -> SeamError:
        reason, message = failure.reason, failure.message
        if reason in DECLINES:
            declined = DeclinedError(reason, message)
            declined.index, declined.total = failure.index, failure.total
            return declined
        if reason == "REQUEST_ID_FORGOTTEN":
            return OutcomeUnknownError(reason, message)
        # A refusal may be one node's, or of one moment. Only the ID's record, which a decline comes from too, speaks for earlier attempts.
        # If there is no cursor, nothing is left of what they did.
        if reason in MISTAKES and (not self.in_doubt or reason in ("REQUEST_ID_REUSED", "NOT_FOUND")):
            return InvalidError(reason, message)
        if self.in_doubt:
            return OutcomeUnknownError("OUTCOME_UNKNOWN", f"the write may or may not have applied: {message}")
        return UnavailableError(reason if reason in ("OVERLOADED", "REFUSED") else "UNAVAILABLE", message)
