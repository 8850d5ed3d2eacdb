import os
import re
from collections.abc import AsyncGenerator, Callable, Sequence
from contextlib import aclosing
from functools import wraps
from pathlib import Path
from typing import Any, ParamSpec, TypeVar, cast

from google.protobuf.message import Message

from . import _input as check
from . import _wire_pb2 as wire
from ._batcher import Batcher
from ._clock import Clock
from ._errors import InvalidError, invalid
from ._feed import Feed
from ._input import Data, Span
from ._nodes import Failure, Nodes
from ._results import (
    Added,
    Changes,
    Committed,
    Cursor,
    Found,
    Item,
    Page,
    RequestStatus,
    Written,
    cursor_of,
    item_of,
    previous_of,
    result_of,
)
from ._retry import Call
from ._transaction import Is, Transaction, comparison_of

P = ParamSpec("P")
M = TypeVar("M", bound=Message)

PAGE_ITEMS = 1000
# No valid request is so large, and gRPC would refuse a much larger one without saying that it has not applied.
MAX_REQUEST_BYTES = 4 << 20
# The longest prefix that a writer's certificate may have.
MAX_PREFIX_BYTES = 223
MAX_ID_BYTES = 256
ADDRESS = re.compile(r"([\w.-]+|\[[\da-fA-F:.]+\]):\d{1,5}", re.ASCII)


def _items_of(pages: Callable[P, AsyncGenerator[Page, None]]) -> Callable[P, AsyncGenerator[Item, None]]:
    @wraps(pages, assigned=["__doc__"])
    async def scan(*args: P.args, **kwargs: P.kwargs) -> AsyncGenerator[Item, None]:
        async for page in pages(*args, **kwargs):
            for item in page.items:
                yield item

    return scan


class AsyncClient:
    """A client of one cluster, for asyncio. Share it among all of a loop's tasks, so that their transactions go in batches.

    endpoints are some nodes, or a load balancer, as HOST:PORT. certs is a folder from `seam certs` or `seam certs issue`.
    A call is retried for timeout seconds, unless it has a timeout of its own.

    Each write takes a request_id, under which it applies once however often you send it. By default, each call gets a new one.
    request_date is a timestamp from before the ID's first use. The default is now, which covers only this call's own retries.
    """

    def __init__(
        self, endpoints: Sequence[str], *, certs: str | os.PathLike[str] | None = None, insecure: bool = False, timeout: float = 15
    ) -> None:
        if not check.sequence("endpoints", endpoints) or not all(isinstance(e, str) and ADDRESS.fullmatch(e) for e in endpoints):
            check.refuse("endpoints", 'a list like ["db1:7400", "db2:7400"]', endpoints)
        if check.flag("insecure", insecure) == (certs is not None):
            raise invalid("give either certs, which is a folder from `seam certs`, or insecure=True")
        self._timeout = check.duration("timeout", timeout)
        self._nodes = Nodes(endpoints, None if certs is None else Path(certs))
        self._clock, self._batcher = Clock(self._nodes), Batcher(self._nodes)

    async def get(self, key: Data, *, at: int | None = None, recent: bool = False, timeout: float | None = None) -> Item | None:
        """Reads a key, and returns None if it is absent.

        The read is linearizable, unless it is at a timestamp, or recent: usually a few seconds old, from the nearest replica.
        """
        get = wire.GetRequest(key_bytes=check.key(key), at=check.optional_integer("at", at), recent=check.flag("recent", recent))
        request = _sized(get.SerializeToString())

        async def attempt(limit: float) -> Item | None | Failure:
            answer = await self._nodes.call("Get", request, limit)
            if isinstance(answer, Failure):
                return None if answer.reason == "NOT_FOUND" else answer
            return item_of(wire.Item.FromString(answer))

        return await self._new_call(timeout).run(attempt)

    async def get_many(self, keys: Sequence[Data], *, at: int | None = None, timeout: float | None = None) -> Found:
        """Reads up to 1,000 keys at one timestamp."""
        keys_bytes = [check.key(key) for key in check.sequence("keys", keys)]
        request = wire.BatchGetRequest(keys_bytes=keys_bytes, at=check.optional_integer("at", at))
        answer = await self._unary(self._new_call(timeout), "BatchGet", request, wire.BatchGetResponse)
        return Found(answer.timestamp, [result_of(result).item for result in answer.results])

    async def pages(
        self,
        *,
        prefix: Data | None = None,
        start: Data | None = None,
        end: Data | None = None,
        limit: int | None = None,
        reverse: bool = False,
        keys_only: bool = False,
        at: int | None = None,
        recent: bool = False,
        snapshot: bool = False,
        timeout: float | None = None,
    ) -> AsyncGenerator[Page, None]:
        """Reads a span in order, at one timestamp. limit is the most items in all, and timeout is for each page.

        A snapshot shows every write that was acknowledged before the call, and holds back none, but is not linearizable.
        """
        request = wire.ScanRequest(
            reverse=check.flag("reverse", reverse),
            keys_only=check.flag("keys_only", keys_only),
            at=check.optional_integer("at", at),
            recent=check.flag("recent", recent),
            snapshot=check.flag("snapshot", snapshot),
        )
        request.start_bytes, request.end_bytes = check.bounds(Span(prefix=prefix, start=start, end=end))
        left = 2**63 if limit is None else check.integer("limit", limit)
        if left < 1:
            check.refuse("limit", "at least 1", limit)
        while left > 0:
            request.limit, request.stop_at_limit = min(left, PAGE_ITEMS), left <= PAGE_ITEMS
            page = await self._unary(self._new_call(timeout), "Scan", request, wire.ScanResponse)
            request.page_token, left = page.next_page_token, left - len(page.items) if page.next_page_token else 0
            yield Page(page.timestamp, [item_of(item) for item in page.items])

    scan = _items_of(pages)

    async def put(
        self,
        key: Data,
        value: Data,
        *,
        when: Is | Sequence[Is] = (),
        return_previous: bool = False,
        request_id: str | None = None,
        request_date: int | None = None,
        timeout: float | None = None,
    ) -> Written:
        """Sets a key's value. It is declined unless the key passes the comparisons in when."""
        request = wire.PutRequest(value_bytes=check.data("a value", value), **_write_of(key, when, return_previous))
        answer = await self._write("Put", request, wire.WriteResponse, request_id, request_date, timeout)
        return Written(answer.timestamp, answer.found, previous_of(answer))

    async def delete(
        self,
        key: Data,
        *,
        when: Is | Sequence[Is] = (),
        return_previous: bool = False,
        request_id: str | None = None,
        request_date: int | None = None,
        timeout: float | None = None,
    ) -> Written:
        """Removes a key. It is declined unless the key passes the comparisons in when."""
        request = wire.DeleteRequest(**_write_of(key, when, return_previous))
        answer = await self._write("Delete", request, wire.WriteResponse, request_id, request_date, timeout)
        return Written(answer.timestamp, answer.found, previous_of(answer))

    async def add(
        self,
        key: Data,
        amount: int,
        *,
        min: int | None = None,
        max: int | None = None,
        request_id: str | None = None,
        request_date: int | None = None,
        timeout: float | None = None,
    ) -> Added:
        """Adds to a counter, which is decimal text and 0 if absent. It is declined if the total would be below min or above max."""
        amount, min = check.integer("the amount", amount), check.optional_integer("min", min)
        request = wire.AddRequest(key_bytes=check.key(key), amount=amount, min=min, max=check.optional_integer("max", max))
        answer = await self._write("Add", request, wire.AddResponse, request_id, request_date, timeout)
        return Added(answer.timestamp, answer.total)

    async def transfer(
        self,
        payer: Data,
        payee: Data,
        amount: int,
        *,
        min: int | None = None,
        max: int | None = None,
        allow_overdraft: bool = False,
        must_exist: bool = True,
        wide: bool = False,
        request_id: str | None = None,
        request_date: int | None = None,
        timeout: float | None = None,
    ) -> Committed:
        """Moves an amount between two counters.

        It is declined if the payer would be left below min, which is 0 by default, or the payee above max, or if an account is absent.
        """
        transaction = Transaction().transfer(
            payer, payee, amount, min=min, max=max, allow_overdraft=allow_overdraft, must_exist=must_exist, wide=wide
        )
        return await self.commit(transaction, request_id=request_id, request_date=request_date, timeout=timeout)

    async def commit(
        self, transaction: Transaction, *, request_id: str | None = None, request_date: int | None = None, timeout: float | None = None
    ) -> Committed:
        """Runs a transaction."""
        if not isinstance(transaction, Transaction):
            check.refuse("the transaction", "a Transaction", transaction)
        call, near = self._new_call(timeout), transaction._first_written
        request = _sized(transaction._message.SerializeToString())
        if near or request_id is not None or request_date is not None:
            await self._identify(call, request_id, request_date, near)
            request += wire.Transaction(request_id=call.request_id, request_date=call.request_date).SerializeToString()
        answer: wire.CommitResponse = await call.run(lambda limit: self._batcher.commit(request, limit, call.deadline))
        results = [result_of(result) for result in answer.results]
        return Committed(answer.timestamp, answer.succeeded, answer.replayed and not call.in_doubt, results)

    async def transaction_status(self, request_id: str, *, request_date: int | None = None, timeout: float | None = None) -> RequestStatus:
        """Says what became of the request ID of a transfer or a transaction."""
        return await self._status(wire.RequestStatusRequest(transaction=True), request_id, request_date, timeout)

    async def request_status(
        self, key: Data, request_id: str, *, request_date: int | None = None, timeout: float | None = None
    ) -> RequestStatus:
        """Says what became of the request ID of a put, a delete or an add, which is unique only for its key."""
        return await self._status(wire.RequestStatusRequest(key_bytes=check.key(key)), request_id, request_date, timeout)

    async def watch(
        self,
        *,
        prefix: Data | None = None,
        start: Data | None = None,
        end: Data | None = None,
        position: str | None = None,
        after: int | None = None,
        cursor: str | None = None,
        return_previous: bool = False,
        timeout: float | None = None,
    ) -> AsyncGenerator[Changes, None]:
        """Gives every change to a span once and in order, through failures of nodes, until you stop or close the client.

        It resumes at a saved position, or begins after a timestamp, such as a scan's. With neither, it begins now.
        Given a cursor, it has that span, and begins there in place of now. It does not advance the cursor.
        """
        request = wire.WatchRequest(
            position=None if position is None else check.text("position", position),
            after=check.optional_integer("after", after),
            cursor=None if cursor is None else check.text("cursor", cursor),
            return_previous=check.flag("return_previous", return_previous),
        )
        request.start_bytes, request.end_bytes = check.bounds(Span(prefix=prefix, start=start, end=end))
        async with aclosing(Feed(self._nodes, request, self._timeout_of(timeout)).follow()) as feed:
            async for batch in feed:
                yield batch

    async def create_cursor(
        self,
        name: str,
        *,
        prefix: Data | None = None,
        start: Data | None = None,
        end: Data | None = None,
        ttl_seconds: int = 0,
        timeout: float | None = None,
    ) -> Cursor:
        """Keeps a span's history from now on, for up to ttl_seconds behind. If you have that cursor already, it stays where it is.

        One that has lapsed is NOT_FOUND until you drop it, since its reader has missed changes.
        """
        request = wire.CreateCursorRequest(name=check.text("the name", name), ttl_seconds=check.integer("ttl_seconds", ttl_seconds))
        request.span.start_bytes, request.span.end_bytes = check.bounds(Span(prefix=prefix, start=start, end=end))
        request.span.SetInParent()
        call = self._new_call(timeout)
        request.as_of = await self._begin_on_cursor(call)
        return cursor_of(await self._unary(call, "CreateCursor", request, wire.Cursor))

    async def advance_cursor(self, name: str, position: str, *, timeout: float | None = None) -> Cursor:
        """Gives up a cursor's history before a position, once the changes through there are saved. Call it at most every few seconds."""
        request = wire.AdvanceCursorRequest(name=check.text("the name", name), position=check.text("the position", position))
        call = self._new_call(timeout)
        call.writes = True
        return cursor_of(await self._unary(call, "AdvanceCursor", request, wire.Cursor))

    async def list_cursors(self, *, timeout: float | None = None) -> list[Cursor]:
        """Lists the cursors whose keys you may read, the furthest behind first."""
        answer = await self._unary(self._new_call(timeout), "ListCursors", wire.ListCursorsRequest(), wire.ListCursorsResponse)
        return [cursor_of(cursor) for cursor in answer.cursors]

    async def drop_cursor(self, name: str, *, timeout: float | None = None) -> None:
        """Ends a cursor, so that its history can be collected."""
        request = wire.DropCursorRequest(name=check.text("the name", name))
        call = self._new_call(timeout)
        request.as_of = await self._begin_on_cursor(call)
        try:
            await self._unary(call, "DropCursor", request, wire.DropCursorResponse)
        except InvalidError as error:
            if error.reason != "NOT_FOUND" or not call.in_doubt:
                raise

    async def now(self, *, timeout: float | None = None) -> int:
        """Reads the cluster's clock, for a request_date or a read of the past."""
        return (await self._unary(self._new_call(timeout), "Now", wire.NowRequest(), wire.NowResponse)).timestamp

    async def close(self) -> None:
        """Ends the connections and the feeds. A write that is under way ends with an unknown outcome."""
        self._nodes.close()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _timeout_of(self, timeout: float | None) -> float:
        return self._timeout if timeout is None else check.duration("timeout", timeout)

    def _new_call(self, timeout: float | None) -> Call:
        return Call(self._nodes, self._timeout_of(timeout))

    async def _begin_on_cursor(self, call: Call) -> int:
        """Returns the moment before a call's first attempt, so that no attempt can undo what is done after the call."""
        answer = await self._unary(call, "ListCursors", wire.ListCursorsRequest(), wire.ListCursorsResponse)
        call.writes = True
        return answer.as_of

    async def _identify(self, call: Call, request_id: str | None, request_date: int | None, near: bytes = b"") -> tuple[str, int]:
        """Gives a write its ID and date, which no attempt changes. An ID that it makes begins with near."""
        if request_id is None and request_date is not None:
            raise invalid("request_date needs a request_id")
        request_id = _new_id(near) if request_id is None else _id_of(request_id)
        date = _date_of(request_date) or self._clock.estimate()
        if date is None:
            date = cast(int, await call.run(self._clock.read))
        call.writes, call.request_id, call.request_date = True, request_id, date
        return request_id, date

    async def _write(
        self,
        method: str,
        request: wire.PutRequest | wire.DeleteRequest | wire.AddRequest,
        response: type[M],
        request_id: str | None,
        request_date: int | None,
        timeout: float | None,
    ) -> M:
        call = self._new_call(timeout)
        request.request_id, request.request_date = await self._identify(call, request_id, request_date)
        return await self._unary(call, method, request, response)

    async def _unary(self, call: Call, method: str, request: Message, response: type[M]) -> M:
        encoded = _sized(request.SerializeToString())
        answer: bytes = await call.run(lambda limit: self._nodes.call(method, encoded, limit))
        return response.FromString(answer)

    async def _status(self, request: wire.RequestStatusRequest, request_id: str, date: int | None, timeout: float | None) -> RequestStatus:
        request.request_id, request.request_date = _id_of(request_id), _date_of(date)
        answer = await self._unary(self._new_call(timeout), "RequestStatus", request, wire.RequestStatusResponse)
        states: dict[int, Any] = {number: name for name, number in wire.RequestStatusResponse.State.items()}
        return RequestStatus(states.get(answer.state, "UNKNOWN"), answer.timestamp)


def _sized(request: bytes) -> bytes:
    if len(request) > MAX_REQUEST_BYTES:
        raise invalid(f"the request has {len(request)} bytes, which is far over the limits for keys, values and transactions")
    return request


def _id_of(request_id: str) -> str:
    valid = 0 < len(check.text("request_id", request_id).encode()) <= MAX_ID_BYTES
    return request_id if valid else check.refuse("request_id", f"from 1 to {MAX_ID_BYTES} bytes", request_id)


def _date_of(date: int | None) -> int:
    if date is None:
        return 0
    return date if check.integer("request_date", date) > 0 else check.refuse("request_date", "a timestamp", date)


def _new_id(near: bytes) -> str:
    """A transaction's ID is stored at the key of its spelling. Beside a key that it writes, it needs no other range or prefix."""
    try:
        start = near[:MAX_PREFIX_BYTES].decode()
    except UnicodeDecodeError as error:
        start = near[: error.start].decode()
    return f"{start}#{os.urandom(16).hex()}"


def _write_of(key: Data, when: Is | Sequence[Is], return_previous: bool) -> dict[str, Any]:
    comparisons = [when] if isinstance(when, Is) else check.sequence("when", when)
    return {
        "key_bytes": check.key(key),
        "conditions": [comparison_of(comparison) for comparison in comparisons],
        "return_previous": check.flag("return_previous", return_previous),
    }
