"""The package against nodes that follow a script."""

import asyncio
import copy
import itertools
import pickle
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from enum import Enum
from functools import partial
from types import SimpleNamespace
from unittest import mock

import grpc

from seamkv import AsyncClient, Client, DeclinedError, Hold, InvalidError, Is, OutcomeUnknownError, Transaction, UnavailableError
from seamkv import _wire_pb2 as wire
from seamkv._clock import Clock
from seamkv._nodes import Failure, Node
from seamkv._retry import Call

# The nodes' clock, which is years from this machine's.
NOW = 1_500_000_000_000_000_000

# An answer to a transaction ("commit", "replay" or a reason), or what befalls its whole call ("break" or "hang").
# A step after "first:" is only for each node's first connection, and any other commits.
Step = str | int

# The changes and the checkpoint of each response, by where a feed begins. The first feed then breaks, and the others fall silent.
FEEDS = {
    "": [("", 1), ("abc", 0)],
    "1@c": [("", 1), ("a", 2), ("b", 0)],
    "2@c": [("", 2), ("bcd", 0), ("e", 3)],
    # A dash is a round that takes long.
    "5@c": [("", 5), ("-a", 0), ("b", 0), ("-c", 6)],
}


class Fake:
    def __init__(self, test: unittest.TestCase, *steps: Step) -> None:
        # The last is repeated.
        self.steps = list(steps)
        self.batches: list[tuple[int, list[wire.Transaction]]] = []
        self.readings = 0
        self.watches: list[wire.WatchRequest] = []
        self.first_peers: dict[int, str] = {}
        # The as_of of the calls on cursors.
        self.moments: set[int] = set()
        self.endpoints = [self.serve(test, node) for node in range(2)]
        self.seam = Client(self.endpoints, insecure=True, timeout=60)
        test.addCleanup(self.seam.close)

    def serve(self, test: unittest.TestCase, node: int) -> str:
        handlers = {
            "Now": grpc.unary_unary_rpc_method_handler(self.now),
            "BatchCommit": grpc.unary_unary_rpc_method_handler(partial(self.commit, node)),
            "ListCursors": grpc.unary_unary_rpc_method_handler(self.list_cursors),
            "CreateCursor": grpc.unary_unary_rpc_method_handler(self.change_cursor, wire.CreateCursorRequest.FromString),
            "AdvanceCursor": grpc.unary_unary_rpc_method_handler(self.change_cursor),
            "DropCursor": grpc.unary_unary_rpc_method_handler(self.change_cursor, wire.DropCursorRequest.FromString),
            "Watch": grpc.unary_stream_rpc_method_handler(self.watch),
        }
        server = grpc.server(ThreadPoolExecutor(16), [grpc.method_handlers_generic_handler("seam.api.v1.Seam", handlers)])
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        test.addCleanup(lambda: server.stop(None).wait())
        return f"127.0.0.1:{port}"

    def now(self, _: bytes, context: grpc.ServicerContext) -> bytes:
        self.readings += 1
        return wire.NowResponse(timestamp=NOW).SerializeToString()

    def commit(self, node: int, request: bytes, context: grpc.ServicerContext) -> bytes:
        transactions = list(wire.BatchCommitRequest.FromString(request).transactions)
        self.batches.append((node, transactions))
        step = self.steps.pop(0) if len(self.steps) > 1 else self.steps[0]
        if str(step).startswith("first:"):
            step = step.removeprefix("first:") if self.first_peers.setdefault(node, context.peer()) == context.peer() else "commit"
        if step == "hang":
            hang(context)
        if step in ("hang", "break"):
            context.abort(grpc.StatusCode.UNAVAILABLE, "broken")
        outcome = {"committed": {"replayed": step == "replay"}} if step in ("commit", "replay") else {"error": {"reason": step}}
        return wire.BatchCommitResponse(outcomes=[outcome] * len(transactions)).SerializeToString()

    def list_cursors(self, _: bytes, context: grpc.ServicerContext) -> bytes:
        self.readings += 1
        return wire.ListCursorsResponse(as_of=self.readings).SerializeToString()

    def change_cursor(self, request: object, context: grpc.ServicerContext) -> None:
        self.moments.add(getattr(request, "as_of", 0))
        step = self.steps.pop(0) if len(self.steps) > 1 else self.steps[0]
        if step != "break":
            detail = {"type_url": "/seam.api.v1.Error", "value": wire.Error(reason=step).SerializeToString()}
            context.set_trailing_metadata([("grpc-status-details-bin", wire.Status(details=[detail]).SerializeToString())])
        context.abort(grpc.StatusCode.UNAVAILABLE, "broken")

    def watch(self, request: bytes, context: grpc.ServicerContext) -> Iterator[bytes]:
        asked = wire.WatchRequest.FromString(request)
        self.watches.append(asked)
        position, span = asked.position, {"start_bytes": b"a"} if asked.cursor else None
        for keys, checkpoint in FEEDS.get(position, []):
            if keys.startswith("-"):
                keys = keys[1:]
                time.sleep(1.2)
            changes, reached = [{"item": {"key": key}} for key in keys], f"{checkpoint}@c" if checkpoint else ""
            yield wire.WatchResponse(changes=changes, checkpoint=checkpoint, position=reached, span=span).SerializeToString()
        if position:
            hang(context)


def hang(context: grpc.ServicerContext) -> None:
    ended = threading.Event()
    if context.add_callback(ended.set):
        ended.wait()


class Retries(unittest.TestCase):
    def test_each_attempt_goes_to_another_node_with_one_id_and_one_date_from_the_clusters_clock(self) -> None:
        fake = Fake(self, "break", "hang", "OUTCOME_UNKNOWN", "OVERLOADED", "UNAVAILABLE", "replay")
        self.assertFalse(fake.seam.transfer("a", "b", 1).replayed)
        [first] = fake.batches[0][1]
        self.assertTrue(len(fake.batches) >= 6 and first.request_id.startswith("a#") and first.request_date == NOW)
        self.assertEqual({node for node, _ in fake.batches}, {0, 1})
        self.assertEqual([transactions for _, transactions in fake.batches], [[first]] * len(fake.batches))
        fake.seam.transfer("a", "b", 1)
        [second] = fake.batches[-1][1]
        self.assertTrue(second.request_id != first.request_id and NOW < second.request_date < NOW + 10**12)

    def test_an_error_says_that_nothing_changed_only_if_no_attempt_may_have_applied(self) -> None:
        for steps, kind, reason in [
            (["break", "UNAVAILABLE"], OutcomeUnknownError, "OUTCOME_UNKNOWN"),
            (["OUTCOME_UNKNOWN", "OVERLOADED"], OutcomeUnknownError, "OUTCOME_UNKNOWN"),
            (["break", "PERMISSION_DENIED"], OutcomeUnknownError, "OUTCOME_UNKNOWN"),
            (["break", "INVALID"], OutcomeUnknownError, "OUTCOME_UNKNOWN"),
            (["OUTCOME_UNKNOWN", "TIMESTAMP_IN_FUTURE"], OutcomeUnknownError, "OUTCOME_UNKNOWN"),
            (["break", "REQUEST_ID_REUSED"], InvalidError, "REQUEST_ID_REUSED"),
            (["hang"], OutcomeUnknownError, "OUTCOME_UNKNOWN"),
            ([999], OutcomeUnknownError, "OUTCOME_UNKNOWN"),
            (["REQUEST_ID_FORGOTTEN"], OutcomeUnknownError, "REQUEST_ID_FORGOTTEN"),
            (["break", "BELOW_MIN"], DeclinedError, "BELOW_MIN"),
        ]:
            with self.subTest(steps):
                with self.assertRaises(kind) as caught:
                    timeout = 2 if reason == "OUTCOME_UNKNOWN" else None
                    Fake(self, *steps).seam.transfer("a", "b", 1, request_id="id", request_date=NOW, timeout=timeout)
                error = caught.exception
                self.assertEqual((error.reason, error.request_id, error.request_date), (reason, "id", NOW))
        self.assertRaises(UnavailableError, Fake(self, "break").seam.commit, Transaction().get("a"), timeout=0.2)

    def test_a_refusal_leaves_no_doubt(self) -> None:
        """It has no nodes, since an attempt that ran out of time on a busy machine would rightly leave one."""
        call, answers = Call(SimpleNamespace(enter=lambda: None, closed=False), 60), ["UNAVAILABLE", "INVALID"]
        call.writes, call.request_id, call.request_date = True, "id", NOW
        with self.assertRaises(InvalidError) as caught:
            asyncio.run(call.run(lambda _: asyncio.sleep(0, Failure.of(wire.Error(reason=answers.pop(0))))))
        self.assertEqual((caught.exception.reason, caught.exception.request_id, caught.exception.request_date), ("INVALID", "id", NOW))

    def test_a_call_on_a_cursor_names_one_moment_in_all_its_attempts_and_hides_no_change(self) -> None:
        creating, dropping = Fake(self, "break"), Fake(self, "break", "NOT_FOUND")
        self.assertRaises(OutcomeUnknownError, creating.seam.create_cursor, "c", prefix="a", timeout=2)
        self.assertRaises(OutcomeUnknownError, Fake(self, "break").seam.advance_cursor, "c", "1@c", timeout=0.2)
        dropping.seam.drop_cursor("c")
        for fake in creating, dropping:
            self.assertTrue(len(fake.moments) == 1 and 0 not in fake.moments)
        self.assertRaisesRegex(InvalidError, "NOT_FOUND", Fake(self, "NOT_FOUND").seam.drop_cursor, "c")

    def test_a_copy_of_a_transaction_is_whole_and_leaves_its_template_alone(self) -> None:
        for make in copy.copy, copy.deepcopy, lambda template: pickle.loads(pickle.dumps(template)):
            fake, template = Fake(self, "commit"), Transaction().add("payments", 1)
            fake.seam.commit(make(template).transfer("a", "b", 1).otherwise().get("a"))
            sent = fake.batches[-1][1][0]
            self.assertEqual((len(sent.operations), len(sent.otherwise)), (3, 1))
            fake.seam.commit(template)
            self.assertEqual(len(fake.batches[-1][1][0].operations), 1)

    def test_a_hold_takes_a_member_of_an_enum_by_its_value(self) -> None:
        member = Enum("Account", {"FLOAT": "float"}, type=str).FLOAT
        self.assertEqual(Hold(member, member, NOW, member).key, f"float{NOW}/float/float")

    def test_a_made_up_id_begins_as_its_key_does(self) -> None:
        fake = Fake(self, "commit")
        fake.seam.commit(Transaction().put(b"a/\xffb", ""))
        self.assertRegex(fake.batches[0][1][0].request_id, "^a/#")

    def test_transactions_that_are_made_together_go_in_batches_but_for_a_cancelled_one(self) -> None:
        fake = Fake(self, "commit")

        async def pay() -> None:
            async with AsyncClient(fake.endpoints, insecure=True, timeout=60) as seam:
                calls = [asyncio.create_task(seam.transfer("a", "b", 1, request_id=str(i), request_date=NOW)) for i in range(2501)]
                await asyncio.sleep(0)
                calls.pop().cancel()
                await asyncio.gather(*calls)

        asyncio.run(pay())
        self.assertEqual(max(len(transactions) for _, transactions in fake.batches), 256)
        self.assertEqual({int(each.request_id) for _, transactions in fake.batches for each in transactions}, set(range(2500)))

    def test_a_feed_that_breaks_or_falls_silent_within_a_timestamp_gives_each_change_once(self) -> None:
        seen = ""
        for batch in Fake(self).seam.watch():
            seen += "".join(change.item.key for change in batch.changes)
            self.assertEqual(seen, {None: seen, "1@c": "", "2@c": "a", "3@c": "abcde"}[batch.position])
            if batch.checkpoint == 3:
                break
        self.assertEqual(seen, "abcde")

    def test_a_cursors_feed_resumes_by_its_span(self) -> None:
        fake = Fake(self)
        next(batch for batch in fake.seam.watch(cursor="c") if batch.checkpoint == 3)
        self.assertEqual((fake.watches[-1].HasField("cursor"), fake.watches[-1].start_bytes), (False, b"a"))

    def test_a_feed_gets_through_slow_rounds_of_one_timestamp(self) -> None:
        next(batch for batch in Fake(self).seam.watch(position="5@c") if batch.checkpoint == 6)

    def test_a_connection_that_keeps_failing_is_replaced(self) -> None:
        for step, count in ("first:hang", 2), ("first:UNAVAILABLE", 1):
            with Client(Fake(self, step).endpoints[:count], insecure=True, timeout=60) as seam:
                seam.transfer("a", "b", 1)

    def test_vetting_meets_every_node_of_a_balancer_and_outlasts_short_calls(self) -> None:
        nodes = itertools.cycle([b"a", None, b"c"])

        async def vet(_: str) -> bytes:
            await asyncio.sleep(0 if node._grace > 0.4 else 600)
            if (certificate := next(nodes)) is None:
                raise OSError("revoked")
            return certificate

        async def connect() -> None:
            for _ in range(6000):
                if not isinstance(await node.connect(0.01), Failure):
                    return node.close()

        node = Node("127.0.0.1:1", SimpleNamespace(revoked={1}, vet=vet, files=[b"", b"key", b"certificate"]))
        with mock.patch("grpc.ssl_channel_credentials") as credentials, mock.patch("grpc.secure_channel"):
            asyncio.run(connect())
        self.assertEqual(sorted(credentials.call_args.args[0]), list(b"ac"))

    def test_a_replaced_connection_finishes_its_calls(self) -> None:
        async def replace() -> None:
            async with AsyncClient(Fake(self, "hang").endpoints[:1], insecure=True) as seam:
                slow = asyncio.create_task(seam._nodes.call("BatchCommit", b"", 600))
                with self.assertRaises(OutcomeUnknownError):
                    await seam.transfer("a", "b", 1, request_id="1", request_date=NOW, timeout=1.5)
                self.assertFalse(slow.done())

        asyncio.run(replace())

    def test_a_write_waits_for_anothers_reading_of_the_clock_only_for_its_own_time(self) -> None:
        async def read() -> None:
            clock = Clock(SimpleNamespace(call=lambda *_: asyncio.Future()))
            first = asyncio.create_task(clock.read(600))
            await asyncio.sleep(0)
            self.assertEqual((await asyncio.wait_for(clock.read(0.01), 60)).reason, "UNAVAILABLE")
            self.assertFalse(first.done())

        asyncio.run(read())

    def test_closing_ends_the_calls_and_the_feeds(self) -> None:
        seam = Fake(self, "hang").seam
        with ThreadPoolExecutor() as pool:
            feed, payment = pool.submit(list, seam.watch(position="9@c")), pool.submit(seam.transfer, "a", "b", 1)
            seam.now()
            seam.close()
            self.assertIsInstance(payment.exception(), (OutcomeUnknownError, UnavailableError))
            self.assertEqual(feed.result(), [])
        self.assertRaisesRegex(UnavailableError, "the client is closed", seam.put, "a", "b")

    def test_bad_input_gets_a_clear_error_and_sends_nothing(self) -> None:
        fake = Fake(self, "commit")
        seam = fake.seam
        cases: list[tuple[str, Callable[[], object]]] = [
            ("an int, and is 70.0", lambda: seam.transfer("a", "b", 70.0)),
            ("an int", lambda: seam.transfer("a", "b", Decimal(70))),
            ("an int", lambda: seam.add("a", True)),
            (r"2\*\*63", lambda: seam.add("a", 2**63)),
            ("bits", lambda: seam.add("a", 10**5000)),
            ("negative", lambda: seam.transfer("a", "b", -1)),
            ("same key", lambda: seam.transfer("a", b"a", 1)),
            ("either min", lambda: seam.transfer("a", "b", 1, min=0, allow_overdraft=True)),
            ("True or False", lambda: seam.transfer("a", "b", 1, allow_overdraft="false")),
            ("request_id", lambda: seam.transfer("a", "b", 1, request_id="")),
            ("needs a request_id", lambda: seam.transfer("a", "b", 1, request_date=NOW)),
            ("surrogate", lambda: seam.put("a", "\ud800")),
            ("surrogate", lambda: seam.put("a", "b", request_id="\udc00")),
            ("a key", lambda: seam.get("")),
            ("a value", lambda: seam.put("a", 70)),
            ("comparison", lambda: seam.put("a", "b", when=Is(version=1, value="a"))),
            ("comparison", lambda: seam.put("a", "b", when=Is())),
            ("after otherwise", lambda: Transaction().otherwise().when("a", Is(exists=True))),
            ("after otherwise", lambda: Transaction().otherwise().before(NOW)),
            ("only one", lambda: Transaction().otherwise().otherwise()),
            ("a list", lambda: seam.get_many("abc")),
            ("limit", lambda: next(seam.scan(limit=0))),
            ("far over", lambda: seam.put("a", "x" * (9 << 20), request_id="a", request_date=NOW)),
            ("either certs", lambda: Client(["db1:7400"])),
            ("endpoints", lambda: Client("db1:7400", insecure=True)),
            ("endpoints", lambda: Client(["https://db1:7401"], insecure=True)),
            ("cannot load", lambda: Client(["db1:7400"], certs=".")),
        ]
        for message, call in cases:
            self.assertRaisesRegex(InvalidError, message, call)
        self.assertEqual((fake.readings, fake.batches), (0, []))
