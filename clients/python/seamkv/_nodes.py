"""The connections, and single attempts at calls. All calls go to one node until that fails one.

It uses gRPC's threaded API, since grpc.aio does not bear several event loops in one process, and Client has a loop of its own.
"""

import asyncio
import contextlib
import math
import os
import random
import ssl
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

import grpc

from . import _wire_pb2 as wire
from ._errors import invalid
from ._results import total_of

# A node that gave no answer is passed over for so many seconds.
SHUN = 3.0
# A connection has this long to answer before it is replaced, and each that fails to has twice the time of the last.
LEAST_GRACE, MOST_GRACE = 0.4, 6.4

CHANNEL_OPTIONS = [
    ("grpc.enable_retries", 0),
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


class Node:
    def __init__(self, address: str, certificates: list[bytes] | None) -> None:
        self.address, self._certificates = address, certificates
        self.silent_at, self._opened_at, self._grace = -math.inf, math.inf, LEAST_GRACE

    @cached_property
    def _channel(self) -> grpc.Channel:
        """It is opened by the first call, so that a server may make its client before it forks its workers."""
        self._opened_at = time.monotonic()
        if self._certificates is None:
            return grpc.insecure_channel(self.address, CHANNEL_OPTIONS)
        return grpc.secure_channel(self.address, grpc.ssl_channel_credentials(*self._certificates), CHANNEL_OPTIONS)

    async def call(self, method: str, request: bytes, limit: float) -> bytes | Failure:
        done, fulfil = promise()
        call = self._channel.unary_unary(f"/seam.api.v1.Seam/{method}").future(request, timeout=limit)
        call.add_done_callback(lambda _: fulfil(None))
        try:
            await done
        finally:
            call.cancel()
        if call.code() != grpc.StatusCode.OK:
            return self.failure_of(call)
        self._grace = LEAST_GRACE
        return call.result()

    def stream(self, method: str, request: bytes) -> grpc.Call:
        return self._channel.unary_stream(f"/seam.api.v1.Seam/{method}")(request)

    def failure_of(self, call: grpc.Call) -> Failure:
        """Only a node can say that a write has not applied. Any other failure may be from a proxy, or from gRPC."""
        status = dict(call.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
        for detail in wire.Status.FromString(status).details:
            if detail.type_url.endswith("/seam.api.v1.Error"):
                return Failure.of(wire.Error.FromString(detail.value))
        if call.code() == grpc.StatusCode.INVALID_ARGUMENT:
            return Failure("INVALID", call.details())
        self.silent_at = time.monotonic()
        return Failure("OUTCOME_UNKNOWN", f"{self.address}: {call.code().name}: {call.details()}")

    def reconnect(self) -> None:
        """Replaces a connection that has fallen silent, since a load balancer would keep it with a frozen node."""
        if self.silent_at - self._opened_at > self._grace:
            self._grace = min(2 * self._grace, MOST_GRACE)
            self.close()

    def close(self) -> None:
        if channel := vars(self).pop("_channel", None):
            self._opened_at = math.inf
            channel.close()


class Nodes:
    def __init__(self, endpoints: Sequence[str], certs: Path | None) -> None:
        certificates = None if certs is None else _load_certificates(certs)
        self._all = [Node(address, certificates) for address in endpoints]
        self.current = random.SystemRandom().choice(self._all)
        self.closed = False
        self._pid: int | None = None
        self._loop: asyncio.AbstractEventLoop | None = None

    def enter(self) -> None:
        """Refuses a caller that would hang: gRPC's threads do not survive a fork, and nothing here has a lock."""
        loop = asyncio.get_running_loop()
        if loop is self._loop:
            return
        if self._pid not in (None, os.getpid()):
            raise invalid("the client was used before this process was forked: make a new one")
        if self._loop is not None and self._loop.is_running():
            raise invalid("an AsyncClient belongs to one event loop at a time: give each its own, or share a Client")
        self._pid, self._loop = os.getpid(), loop

    async def call(self, method: str, request: bytes, limit: float) -> bytes | Failure:
        """Makes one attempt, which a live node answers within the limit even if it has not finished."""
        if self.closed:
            return Failure("UNAVAILABLE", "the client is closed")
        node = self.current
        answer = await node.call(method, request, limit)
        if isinstance(answer, Failure) and answer.passing:
            self.leave(node)
        return answer

    def leave(self, node: Node) -> None:
        """Moves on from a node, unless another call already has. It may be the one that is cut off."""
        if len(self._all) == 1:
            node.reconnect()
        elif node is self.current:
            after = self._all.index(node) + 1
            others = (self._all[after:] + self._all[:after])[:-1]
            self.current = next((other for other in others if time.monotonic() - other.silent_at > SHUN), others[0])

    def close(self) -> None:
        self.closed = True
        if self._pid == os.getpid():
            for node in self._all:
                node.close()


def _load_certificates(folder: Path) -> list[bytes]:
    role = next((name for name in ("client", "admin") if (folder / f"{name}.key").exists()), "client")
    ca, key, certificate = folder / "ca.crt", folder / f"{role}.key", folder / f"{role}.crt"
    try:
        contents = [ca.read_bytes(), key.read_bytes(), certificate.read_bytes()]
        ssl.create_default_context(cafile=ca).load_cert_chain(certificate, key)  # gRPC would only fail to connect
    except OSError as error:
        raise invalid(f"cannot load the certificates in {folder}: {error}") from None
    return contents
