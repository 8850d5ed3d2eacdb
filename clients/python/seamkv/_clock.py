"""The cluster's clock, for the dates of request IDs. This machine's may be anything."""

import asyncio
import math
import time

from . import _wire_pb2 as wire
from ._nodes import Failure, Nodes

READING_LASTS = 30.0
# The monotonic clock stands still while the machine is suspended, so the wall clock gains on it.
SLEEP_NOTICED = 1.0


class Clock:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._offset, self._read_at, self._lead = 0, -math.inf, 0.0
        self._asking: asyncio.Task[int | Failure] | None = None

    def estimate(self) -> int | None:
        """Returns a time that is not ahead of the cluster's, if the last reading is fresh."""
        age, slept = time.monotonic() - self._read_at, time.time() - time.monotonic() - self._lead
        return self._offset + time.monotonic_ns() if age <= READING_LASTS and slept < SLEEP_NOTICED else None

    async def read(self, limit: float) -> int | Failure:
        """Makes one attempt at a reading, which all who need one share, each for its own limit."""
        if self._asking is None or self._asking.done():
            self._asking = asyncio.create_task(self._ask(limit))
        done, _ = await asyncio.wait([self._asking], timeout=limit)
        return done.pop().result() if done else Failure("UNAVAILABLE", "no node has told the time")

    async def _ask(self, limit: float) -> int | Failure:
        answer = await self._nodes.call("Now", b"", limit)
        if isinstance(answer, Failure):
            return answer
        timestamp = wire.NowResponse.FromString(answer).timestamp
        self._offset, self._read_at = timestamp - time.monotonic_ns(), time.monotonic()
        self._lead = time.time() - self._read_at
        return timestamp
