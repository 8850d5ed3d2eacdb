"""The connections, and single attempts at calls. All calls go to one node until that fails one.

It uses gRPC's threaded API, since grpc.aio does not bear several event loops in one process, and Client has a loop of its own.
"""

import asyncio
import contextlib
import math
import os
import random
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import grpc

from . import _wire_pb2 as wire
from ._certificates import Certificates, Identity
from ._errors import invalid
from ._results import total_of

# A node that gave no answer is passed over for so many seconds. A connection over which a node says that it cannot serve lasts as long.
SHUN = 3.0
# A connection has this long to answer before it is replaced, and each that fails to has twice the time of the last.
LEAST_GRACE, MOST_GRACE = 0.4, 6.4
# The most handshakes with which one address is vetted.
MOST_MEETINGS = 16

CHANNEL_OPTIONS = [
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.dns_min_time_between_resolutions_ms", 500),
    ("grpc.service_config_disable_resolution", 1),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.max_receive_message_length", -1),
]


@dataclass(frozen=True, slots=True)
class Failure:
    """Why one attempt did not succeed."""

    reason: str
    message: str
    index: int | None = None
    total: int | None = None

    @staticmethod
    def of(error: wire.Error) -> "Failure":
        """A reason that is newer than this package promises nothing."""
        reason = wire.Error.Reason.Name(error.reason) if error.reason in wire.Error.Reason.values() else "OUTCOME_UNKNOWN"
        return Failure(reason, error.message, error.index if error.HasField("index") else None, total_of(error))

    @property
    def passing(self) -> bool:
        """Whether another attempt may fare better."""
        return self.reason in ("OUTCOME_UNKNOWN", "UNAVAILABLE", "OVERLOADED", "REFUSED")


def promise() -> tuple["asyncio.Future[Any]", Callable[[Any], None]]:
    """Returns a future, and a function with which any thread may give it its result."""
    loop = asyncio.get_running_loop()
    future = loop.create_future()

    def settle(result: Any) -> None:
        if not future.done():
            future.set_result(result)

    def fulfil(result: Any) -> None:
        with contextlib.suppress(RuntimeError):  # the loop is closed, so nobody waits
            loop.call_soon_threadsafe(settle, result)

    return future, fulfil


class Connection:
    """A channel and the calls on it. Once it is retired, it closes as the last of them ends."""

    def __init__(self, channel: grpc.Channel) -> None:
        self.channel, self.opened_at = channel, time.monotonic()
        self._calls, self._retired = 0, False

    @contextlib.contextmanager
    def carrying(self, call: grpc.Call) -> Iterator[grpc.Call]:
        self._calls += 1
        try:
            yield call
        finally:
            call.cancel()
            self._calls -= 1
            if self._retired:
                self.retire()

    def retire(self) -> None:
        self._retired = True
        if self._calls == 0:
            self.channel.close()


class Node:
    def __init__(self, address: str, certificates: Certificates | None) -> None:
        self.address, self._certificates = address, certificates
        self.silent_at, self._grace = -math.inf, LEAST_GRACE
        # The last silence took time. A refused connection is no reason to give the next longer.
        self._timed_out = False
        # It is opened by the first call, so that a server may make its client before it forks its workers.
        self._connection: Connection | None = None
        self._all: weakref.WeakSet[Connection] = weakref.WeakSet()
        self._vetting: asyncio.Task[Failure | None] | None = None
        # The certificates that have been seen at the address, and are not revoked. A load balancer may have several.
        self._vetted: set[bytes] = set()

    async def connect(self, limit: float) -> Connection | Failure:
        if self._connection is not None:
            return self._connection
        if self._certificates is None:
            return self._open(grpc.insecure_channel(self.address, CHANNEL_OPTIONS))
        if not self._certificates.revoked:
            return self._open_secure(*self._certificates.files)
        if self._vetting is None or self._vetting.done():
            self._vetting = asyncio.create_task(self._vet(self._certificates, max(limit, self._grace)))
        vetting = self._vetting
        await asyncio.wait([vetting], timeout=limit)
        failure = vetting.result() if vetting.done() and not vetting.cancelled() else None
        if self._connection is not None:
            return self._connection
        self.silent_at = time.monotonic()
        return failure or Failure("UNAVAILABLE", f"{self.address}: there is no connection yet")

    async def _vet(self, certificates: Certificates, limit: float) -> Failure | None:
        """Opens a channel that trusts only vetted certificates, in place of their authority."""
        seen: set[bytes] = set()
        problem: Exception | None = None
        try:
            await asyncio.wait_for(self._meet(certificates, seen), limit)
        except asyncio.TimeoutError as error:
            problem, self._grace = error, min(2 * self._grace, MOST_GRACE)
        except OSError as error:
            problem = error
        if not seen:
            return Failure("UNAVAILABLE", f"{self.address}: {problem!r}")
        self._vetted |= seen
        self._open_secure(b"".join(self._vetted), *certificates.files[1:])
        return None

    async def _meet(self, certificates: Certificates, seen: set[bytes]) -> None:
        """Goes on until a certificate comes again, since a load balancer may give the channel any of its nodes."""
        for _ in range(MOST_MEETINGS):
            try:
                certificate = await certificates.vet(self.address)
            except OSError:
                if not seen:
                    raise
                continue
            if certificate in seen:
                return
            seen.add(certificate)

    def _open_secure(self, *files: bytes) -> Connection:
        return self._open(grpc.secure_channel(self.address, grpc.ssl_channel_credentials(*files), CHANNEL_OPTIONS))

    def _open(self, channel: grpc.Channel) -> Connection:
        self._connection = Connection(channel)
        self._all.add(self._connection)
        return self._connection

    async def call(self, method: str, request: bytes, limit: float) -> bytes | Failure:
        ends = time.monotonic() + limit
        connection = await self.connect(limit)
        if isinstance(connection, Failure):
            return connection
        done, fulfil = promise()
        send = connection.channel.unary_unary(f"/seam.api.v1.Seam/{method}")
        with connection.carrying(send.future(request, timeout=ends - time.monotonic())) as call:
            call.add_done_callback(lambda _: fulfil(None))
            await done
        if call.code() != grpc.StatusCode.OK:
            return self.failure_of(call)
        self._grace = LEAST_GRACE
        return call.result()

    def failure_of(self, call: grpc.Call) -> Failure:
        """Only a node can say that a write has not applied. Any other failure may be from a proxy, or from gRPC."""
        status = dict(call.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
        for detail in wire.Status.FromString(status).details:
            if detail.type_url.endswith("/seam.api.v1.Error"):
                return Failure.of(wire.Error.FromString(detail.value))
        if call.code() == grpc.StatusCode.INVALID_ARGUMENT:
            return Failure("INVALID", call.details())
        self.silent_at, self._timed_out = time.monotonic(), call.code() != grpc.StatusCode.UNAVAILABLE
        return Failure("OUTCOME_UNKNOWN", f"{self.address}: {call.code().name}: {call.details()}")

    def reconnect(self, failure: Failure) -> None:
        """Replaces a connection that has failed a call. Its name may have moved, a firewall forgotten it, or a balancer kept a bad node."""
        if self._connection is None or failure.reason == "OVERLOADED":
            return
        age, silence = time.monotonic() - self._connection.opened_at, self.silent_at - self._connection.opened_at
        if silence > self._grace or age > max(self._grace, SHUN):
            self._grace = min(2 * self._grace, MOST_GRACE) if self._timed_out else self._grace
            self._connection.retire()
            self._connection = None

    def close(self) -> None:
        """Ends the connections, and their calls."""
        if self._vetting is not None and not self._vetting.get_loop().is_closed():
            self._vetting.cancel()
        for connection in list(self._all):
            connection.channel.close()
        self._connection, self._vetted = None, set()


class Nodes:
    # The process that has used gRPC, whose state is shared by all its clients.
    _pid: int | None = None
    # It never connects. While it is open gRPC does not shut down, which aborts a process that forks meanwhile.
    _anchor: grpc.Channel | None = None

    def __init__(self, endpoints: Sequence[str], certs: Path | None) -> None:
        self._certificates = None if certs is None else Certificates(certs)
        self._revoked: frozenset[Identity] = self._certificates.revoked if self._certificates else frozenset()
        self._all = [Node(address, self._certificates) for address in endpoints]
        self.current = random.SystemRandom().choice(self._all)
        self.closed = False
        self._loop: asyncio.AbstractEventLoop | None = None

    def enter(self) -> None:
        """Refuses a caller that would hang: gRPC's threads do not survive a fork, and nothing here has a lock."""
        loop = asyncio.get_running_loop()
        if loop is self._loop:
            return
        if Nodes._pid not in (None, os.getpid()):
            raise invalid('a client was used before this process was forked, so none can work here: fork first, or use "spawn"')
        if self._loop is not None and self._loop.is_running():
            raise invalid("an AsyncClient belongs to one event loop at a time: give each its own, or share a Client")
        # gRPC reads this as it starts. Its handlers for a fork are of no use from here on, and can hang the parent.
        os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
        Nodes._anchor = Nodes._anchor or grpc.insecure_channel("unix:unused")
        Nodes._pid, self._loop = os.getpid(), loop

    def heed_revocations(self) -> None:
        """Ends every connection once the list has grown, so that each node is judged again."""
        if self._certificates is not None:
            self._certificates.refresh()
            if len(self._certificates.revoked) > len(self._revoked):
                self._revoked = self._certificates.revoked
                for node in self._all:
                    node.close()

    async def call(self, method: str, request: bytes, limit: float) -> bytes | Failure:
        """Makes one attempt, which a live node answers within the limit even if it has not finished."""
        if self.closed:
            return Failure("UNAVAILABLE", "the client is closed")
        self.heed_revocations()
        node = self.current
        answer = await node.call(method, request, limit)
        if isinstance(answer, Failure) and answer.passing:
            self.leave(node, answer)
        return answer

    def leave(self, node: Node, failure: Failure) -> None:
        """Moves on from a node, unless another call already has. It may be the one that is cut off."""
        node.reconnect(failure)
        if node is self.current and len(self._all) > 1:
            after = self._all.index(node) + 1
            others = (self._all[after:] + self._all[:after])[:-1]
            self.current = next((other for other in others if time.monotonic() - other.silent_at > SHUN), others[0])

    def close(self) -> None:
        self.closed = True
        if Nodes._pid == os.getpid():
            for node in self._all:
                node.close()
