"""The cluster's clock, for the dates of request IDs. This machine's may be anything."""

import asyncio
import math
import time

from . import _wire_pb2 as wire
from ._nodes import Failure, Nodes

READING_LASTS = 30.0


class Clock:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._offset, self._read_at = 0, -math.inf
        self._asking: asyncio.Task[int | Failure] | None = None

    def estimate(self) -> int | None:
        """Returns a time that is not ahead of the cluster's, if the last reading is fresh."""
        # The wall clock judges its age, since the other stands still while the machine is suspended.
        return self._offset + time.monotonic_ns() if abs(time.time() - self._read_at) <= READING_LASTS else None

    async def read(self, limit: float) -> int | Failure:
        """Makes one attempt at a reading, which all who need one share."""
        if self._asking is None or self._asking.done():
            self._asking = asyncio.create_task(self._ask(limit))
        return await asyncio.shield(self._asking)

    async def _ask(self, limit: float) -> int | Failure:
        answer = await self._nodes.call("Now", b"", limit)
        if isinstance(answer, Failure):
            return answer
        timestamp = wire.NowResponse.FromString(answer).timestamp
        self._offset, self._read_at = timestamp - time.monotonic_ns(), time.time()
        return timestamp
