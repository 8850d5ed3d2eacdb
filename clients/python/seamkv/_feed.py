"""A feed of changes that resumes by itself, and gives each change once."""

import asyncio
import math
import threading
import time
from collections.abc import AsyncGenerator

import grpc

from . import _wire_pb2 as wire
from ._errors import UnavailableError
from ._nodes import Failure, Nodes, promise
from ._results import Change, Changes, item_of, previous_of
from ._retry import Call

# A node is left after a silence of so many seconds, which follows the time between its checkpoints.
LEAST_PATIENCE, MOST_PATIENCE = 1.0, 16.0
# A feed that has begun outlasts an outage as long as the history that a cluster keeps by default.
OUTAGE = 120.0


class Feed:
    def __init__(self, nodes: Nodes, request: wire.WatchRequest, timeout: float) -> None:
        self._nodes, self._request, self._timeout = nodes, request, timeout
        # Bounds the search for a node. There is none while the feed flows.
        self._search: Call | None = Call(nodes, timeout)
        self._patience = LEAST_PATIENCE
        # The changes after the request's position that the caller has, and that this stream has brought.
        # A resumed stream begins with the same ones.
        self._delivered = self._received = 0

    async def follow(self) -> AsyncGenerator[Changes, None]:
        while not self._nodes.closed:
            node, self._received = self._nodes.current, 0
            self._nodes.heed_revocations()
            connection = await node.connect(self._patience)
            if isinstance(connection, Failure):
                failure = connection
            else:
                watch = connection.channel.unary_stream("/seam.api.v1.Seam/Watch")
                with connection.carrying(watch(self._request.SerializeToString())) as stream:
                    while (response := await self._next(stream)) is not None:
                        if batch := self._take(response):
                            yield batch
                failure = node.failure_of(stream)
            if not self._nodes.closed:
                self._nodes.leave(node, failure)
                self._search = self._search or Call(self._nodes, max(self._timeout, OUTAGE))
                await self._search.failed(failure)

    async def _next(self, stream: grpc.Call) -> wire.WatchResponse | None:
        """Returns None if the stream has ended."""
        self._nodes.heed_revocations()
        arrival, fulfil = promise()
        began, patience = time.monotonic(), self._patience

        def receive() -> None:
            try:
                fulfil(next(stream, None))
            except grpc.RpcError:
                fulfil(None)

        def give_up() -> None:
            self._patience = min(2 * patience, MOST_PATIENCE)
            stream.cancel()

        # An executor's thread would keep the program from exiting while a node is frozen.
        threading.Thread(target=receive, name="seamkv-feed", daemon=True).start()
        left = self._search.deadline - began if self._search else math.inf
        watchdog = asyncio.get_running_loop().call_later(min(patience, left), give_up)
        try:
            message: bytes | None = await arrival
        finally:
            watchdog.cancel()
        if message is None:
            return None
        response = wire.WatchResponse.FromString(message)
        # A stream's first response is quick, however slow the rounds after it are. So are all but the first of one round's.
        if self._search is None and response.position and not self._received and time.monotonic() - began < patience / 4:
            self._patience = max(patience / 2, LEAST_PATIENCE)
        self._search = None
        return response

    def _take(self, response: wire.WatchResponse) -> Changes | None:
        if response.checkpoint and not response.position:
            raise UnavailableError("REFUSED", "the node's release is older than this package, and gives a feed no position")
        if response.HasField("span"):  # the cursor's name may come to mean other keys
            self._request.ClearField("cursor")
            self._request.start_bytes, self._request.end_bytes = response.span.start_bytes, response.span.end_bytes
        known = max(0, self._delivered - self._received)
        fresh = [Change(item_of(change.item), change.deleted, previous_of(change), change.archived) for change in response.changes[known:]]
        self._received += len(response.changes)
        self._delivered = max(self._delivered, self._received)
        if response.position:
            self._request.ClearField("after")
            self._request.position = response.position
            self._delivered, self._received = self._delivered - self._received, 0
            if self._delivered == 0:
                return Changes(fresh, response.position, response.checkpoint)
        return Changes(fresh, None, None) if fresh else None
