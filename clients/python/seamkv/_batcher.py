"""Sends the transactions that are waiting as one BatchCommit. None waits for company: batches grow only while earlier ones are out."""

import asyncio
import math
import time
from collections import defaultdict, deque
from dataclasses import dataclass, field

from . import _wire_pb2 as wire
from ._nodes import Failure, Nodes

# With larger batches, the program and the cluster would take turns, and not work at once.
MAX_TRANSACTIONS = 256
# A batch of this size is within every limit of a node, so no transaction fails for another's sake. A larger one goes alone.
MAX_BYTES = 256 << 10
# Once the first number are out, only full batches are sent.
USUAL_BATCHES_OUT, MAX_BATCHES_OUT = 4, 16

Outcome = wire.CommitResponse | Failure


@dataclass(slots=True)
class Entry:
    transaction: bytes
    limit: float
    outcome: "asyncio.Future[Outcome]"
    sent: bool = False

    def settle(self, outcome: Outcome) -> None:
        if not self.outcome.done():
            self.outcome.set_result(outcome)

    def expire(self) -> None:
        self.settle(Failure("OUTCOME_UNKNOWN" if self.sent else "OVERLOADED", "the time ran out"))


@dataclass
class Lane:
    waiting: deque[Entry] = field(default_factory=deque)
    senders: set["asyncio.Task[None]"] = field(default_factory=set)
    # The sender that has yet to take its batch.
    starting: "asyncio.Task[None] | None" = None

    def take(self) -> list[Entry]:
        """Removes the next batch from those that wait. One that has expired or was cancelled is never sent."""
        batch: list[Entry] = []
        size = 0
        while self.waiting and len(batch) < MAX_TRANSACTIONS:
            entry = self.waiting[0]
            if not entry.outcome.done():
                size += len(entry.transaction)
                if batch and size > MAX_BYTES:
                    break
                entry.sent = True
                batch.append(entry)
            self.waiting.popleft()
        return batch


class Batcher:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        # A batch takes as long as its slowest member. So attempts with longer limits, as of those that wait for a range, go apart.
        self._lanes: defaultdict[int, Lane] = defaultdict(Lane)

    async def commit(self, transaction: bytes, limit: float, deadline: float) -> Outcome:
        """Makes one attempt. It ends by the deadline, however long it has waited to be sent."""
        loop, lane = asyncio.get_running_loop(), self._lanes[math.ceil(math.log2(limit))]
        entry = Entry(transaction, limit, loop.create_future())
        lane.waiting.append(entry)
        self._schedule(lane)
        timer = loop.call_later(deadline - time.monotonic(), entry.expire)
        try:
            return await entry.outcome
        finally:
            timer.cancel()

    def _schedule(self, lane: Lane) -> None:
        """Sends in the next turn of the event loop, with all that this one has brought."""
        allowed = USUAL_BATCHES_OUT if len(lane.waiting) < MAX_TRANSACTIONS else MAX_BATCHES_OUT
        if lane.waiting and lane.starting not in lane.senders and len(lane.senders) < allowed:
            lane.starting = asyncio.create_task(self._send(lane))
            lane.senders.add(lane.starting)
            lane.starting.add_done_callback(lambda sender: self._retire(lane, sender))

    def _retire(self, lane: Lane, sender: "asyncio.Task[None]") -> None:
        lane.senders.remove(sender)
        if not sender.cancelled():  # as all are when their loop ends
            self._schedule(lane)

    async def _send(self, lane: Lane) -> None:
        await asyncio.sleep(0)
        lane.starting, batch = None, lane.take()
        if not batch:
            return
        self._schedule(lane)
        request, node = wire.EncodedBatch(transactions=[entry.transaction for entry in batch]), self._nodes.current
        answer = await self._nodes.call("BatchCommit", request.SerializeToString(), min(entry.limit for entry in batch))
        if isinstance(answer, Failure):
            for entry in batch:
                entry.settle(answer)
            return
        for entry, outcome in zip(batch, wire.BatchCommitResponse.FromString(answer).outcomes, strict=True):
            if outcome.HasField("committed"):
                entry.settle(outcome.committed)
                continue
            failure = Failure.of(outcome.error)
            entry.settle(failure)
            if failure.passing:
                self._nodes.leave(node, failure)
