"""The package against a real cluster with TLS."""

import asyncio
import os
import pickle
import subprocess
import sys
import time
import unittest
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from pathlib import Path
from typing import Any

from connect import connect

from seamkv import (
    AsyncClient,
    BalanceOf,
    Client,
    CommitTime,
    Committed,
    DeclinedError,
    Hold,
    InvalidError,
    Is,
    Item,
    RequestStatus,
    SeamError,
    SequenceOf,
    Span,
    Transaction,
    UnavailableError,
)


def command(*args: str) -> str:
    return subprocess.check_output([os.environ["SEAM"], *args], text=True)


class Cluster(unittest.TestCase):
    def setUp(self) -> None:
        self.seam, self.prefix = self.connect(), f"{uuid.uuid4()}/"

    def connect(self, **config: Any) -> Client:
        seam = connect(Client, **config)
        self.addCleanup(seam.close)
        return seam

    def keys(self, names: str) -> list[str]:
        return [self.prefix + name for name in names.split()]

    def values(self, *keys: str) -> list[str | None]:
        return [item and item.value for item in self.seam.get_many(keys).items]

    @contextmanager
    def fails(self, kind: type[SeamError], reason: str, **fields: int) -> Iterator[None]:
        with self.assertRaises(kind) as caught:
            yield
        error = pickle.loads(pickle.dumps(caught.exception))  # as a queue of tasks would
        self.assertEqual((error.reason, {name: getattr(error, name) for name in fields}), (reason, fields))

    def unless_declined(self, transaction: Transaction) -> Committed | None:
        try:
            return self.seam.commit(transaction)
        except DeclinedError:
            return None

    def test_a_statement_comes_out_in_order_within_its_bounds(self) -> None:
        a, b, lines = self.keys("a b lines/")

        def pay() -> Transaction:
            transfer = Transaction().balanced().transfer(a, b, 1, allow_overdraft=True, must_exist=False, max=150)
            return transfer.put([lines, SequenceOf(b)], [BalanceOf(b)])

        with ThreadPoolExecutor(32) as threads:
            keys = sorted(str(got.results[2].key) for got in threads.map(self.unless_declined, [pay()] * 200) if got)
        self.assertEqual(
            [(item.key, int(item.value)) for item in self.seam.scan(prefix=lines)], list(zip(keys, range(1, 151), strict=True))
        )
        with self.fails(DeclinedError, "ABOVE_MAX", index=1, total=150):
            self.seam.commit(pay())
        with self.fails(DeclinedError, "ABOVE_MAX"):
            self.seam.add(b, 1, max=150)
        with self.fails(InvalidError, "INVALID"):
            self.seam.commit(pay().add(a, 1))
        self.seam.delete(b)
        with self.fails(DeclinedError, "KEY_EXISTS"):
            self.seam.commit(pay())

    def test_a_wide_counter_has_128_bits(self) -> None:
        (a, b), ether = self.keys("a b"), 10**18
        opening = Transaction().put(b, "0").add(a, 30 * ether, wide=True, return_total=True)
        self.assertEqual(self.seam.commit(opening).results[1].total, 30 * ether)
        self.seam.transfer(a, b, 10 * ether, wide=True)
        with self.fails(DeclinedError, "BELOW_MIN", total=20 * ether):
            self.seam.transfer(a, b, 21 * ether, wide=True)
        with self.fails(DeclinedError, "NOT_A_COUNTER"):
            self.seam.transfer(a, b, 1)
        with self.fails(InvalidError, "INVALID"):
            self.seam.transfer(a, b, 2**127, wide=True)
        self.assertEqual(self.values(a, b), [str(20 * ether), str(10 * ether)])

    def test_a_hold_is_captured_in_part_and_voided_and_cannot_be_released_early(self) -> None:
        alice, shop, prefix = self.keys("alice shop hold/")
        self.seam.commit(Transaction().put(alice, "100").put(shop, "0"))
        hold = Hold("1", alice, self.seam.now() + 3600 * 10**9, prefix)
        for step, reason in [
            (hold.authorize(101), "BELOW_MIN"),
            (hold.authorize(80), ""),
            (hold.capture(shop, 30), ""),
            (hold.capture(shop, 51), "BELOW_MIN"),
            (hold.release(50), "CONDITION_FAILED"),
            (hold.void(80), "CONDITION_FAILED"),
            (hold.void(50), ""),
            (hold.capture(shop, 1), "KEY_ABSENT"),
        ]:
            with self.fails(DeclinedError, reason) if reason else nullcontext():
                self.seam.commit(step)
        self.assertEqual(self.values(alice, shop, hold.key), ["70", "30", None])
        self.assertRaises(InvalidError, Hold, "1", alice, 1_800_000_000)

    def test_of_a_capture_and_an_expiry_only_one_gets_the_money(self) -> None:
        alice, shop, prefix = self.keys("alice shop hold/")
        self.seam.commit(Transaction().put(alice, "1000000").put(shop, "0"))

        def spend(number: int) -> int:
            lasts, captured = 2 * 10**8, 0
            while not self.unless_declined((hold := Hold(str(number), alice, self.seam.now() + lasts, prefix)).authorize(10_000)):
                lasts *= 2
            while got := self.unless_declined(hold.capture(shop, 1)):
                self.assertLess(got.timestamp, hold.expires_at)
                captured += 1
            return captured

        with ThreadPoolExecutor(10) as threads:
            spenders = [threads.submit(spend, number) for number in range(10)]
            while not all(spender.done() for spender in spenders) or list(self.seam.scan(prefix=prefix)):
                start, end = Hold.expired(self.seam.now() + 10**8, prefix)  # a sweeper whose clock is fast
                for item in self.seam.scan(start=start, end=end):
                    hold = Hold.of(item.key, prefix)
                    if got := self.unless_declined(hold.release(int(item.value))):
                        self.assertGreaterEqual(got.timestamp, hold.expires_at)
        captured = sum(spender.result() for spender in spenders)
        self.assertEqual(self.values(alice, shop), [str(1_000_000 - captured), str(captured)])

    def test_a_key_is_put_read_now_and_in_the_past_and_deleted(self) -> None:
        seam, key = self.seam, self.prefix
        self.assertIsNone(seam.get(key))
        first = seam.put(key, "1", when=Is(exists=False))
        with self.fails(DeclinedError, "CONDITION_FAILED"):
            seam.put(key, "2", when=Is(exists=False))
        second = seam.put(key, "2", when=[Is(value="1"), Is("<", version=2)], return_previous=True)
        self.assertEqual((first.found, first.previous, second.found, second.previous.value), (False, None, True, "1"))
        self.assertEqual(seam.get(key), Item(key.encode(), b"2", second.timestamp, first.timestamp, 2))
        self.assertEqual(seam.get(key, at=first.timestamp).value, "1")
        with self.fails(DeclinedError, "CONDITION_FAILED"):
            seam.delete(key, when=Is(modified=first.timestamp))
        self.assertTrue(seam.delete(key).found)
        self.assertIsNone(seam.get(key))
        with self.fails(InvalidError, "TIMESTAMP_IN_FUTURE"):
            seam.get(key, at=seam.now() + 10**15)

    def test_text_stays_text_and_bytes_stay_bytes(self) -> None:
        for text in ["", "\ufeffZoë \0 😀", "x" * 1_500_000]:
            self.seam.put(self.prefix, text)
            self.assertEqual(self.seam.get(self.prefix).value, text)
        key, value = self.prefix.encode() + b"\xff\xff", b"\xc3\0"
        self.seam.commit(Transaction().put(key, value))
        [item] = self.seam.scan(prefix=key)
        self.assertEqual((item.key_bytes, item.value_bytes), (key, value))
        self.assertRaises(UnicodeDecodeError, lambda: item.value)

    def test_counters_are_exact_to_64_bits(self) -> None:
        most = 2**63 - 1
        self.assertEqual(self.seam.add(self.prefix, most).total, most)
        with self.fails(DeclinedError, "OVERFLOW"):
            self.seam.add(self.prefix, 1)
        with self.fails(DeclinedError, "BELOW_MIN", total=most):
            self.seam.add(self.prefix, -most, min=1)

    def test_a_transfer_refuses_an_overdraft_and_a_missing_account_unless_told_otherwise(self) -> None:
        seam, (alice, bob, nobody) = self.seam, self.keys("alice bob nobody")
        seam.commit(Transaction().put(alice, "100").put(bob, "0"))
        seam.transfer(alice, bob, 70)
        with self.fails(DeclinedError, "BELOW_MIN", total=30, index=0):
            seam.transfer(alice, bob, 70, min=None)
        with self.fails(DeclinedError, "KEY_ABSENT", index=1):
            seam.transfer(alice, nobody, 1)
        self.assertEqual(self.values(alice, bob, nobody), ["30", "70", None])
        seam.transfer(alice, bob, 40, min=-10)
        seam.transfer(alice, nobody, 5, allow_overdraft=True, must_exist=False)
        self.assertEqual(self.values(alice, bob, nobody), ["-15", "110", "5"])

    def test_a_request_id_applies_once_also_through_the_command_and_has_a_status(self) -> None:
        seam, (alice, bob, rent, too_much) = self.seam, self.keys("alice bob rent too-much")
        self.assertEqual([seam.add(alice, 100, request_id="opening").total for _ in range(2)], [100, 100])
        self.assertEqual(seam.transaction_status(rent).state, "ABSENT")
        first, again = (seam.transfer(alice, bob, 30, request_id=rent, must_exist=False) for _ in range(2))
        self.assertEqual((first.replayed, again.replayed, again.timestamp), (False, True, first.timestamp))
        self.assertIn("replay", command("transfer", alice, bob, "30", "--min", "0", "--request-id", rent))
        with self.fails(InvalidError, "REQUEST_ID_REUSED"):
            seam.transfer(alice, bob, 31, request_id=rent)
        with self.fails(DeclinedError, "BELOW_MIN"):
            seam.transfer(alice, bob, 500, request_id=too_much)
        self.assertEqual(self.values(alice, bob), ["70", "30"])
        self.assertEqual(seam.transaction_status(rent), RequestStatus("APPLIED", first.timestamp))
        self.assertEqual(seam.transaction_status(too_much).state, "DECLINED")
        self.assertEqual(seam.request_status(alice, "opening").state, "APPLIED")

    def test_a_transaction_has_conditions_two_branches_reads_and_fields(self) -> None:
        seam, (status, old, gone, n, line) = self.seam, self.keys("status old/ gone n line")
        seam.commit(Transaction().put(status, "open").put(old + "1", "a").put(gone, "b"))
        transaction = (
            Transaction()
            .when(status, Is(value="open"))
            .when(Span(prefix=old), Is(">", version=0))
            .add(n, 5, return_total=True)
            .put(line, [SequenceOf(n), " ", BalanceOf(n), " ", CommitTime()])
            .scan(prefix=old)
            .delete_span(prefix=old)
            .delete(gone)
        )
        done = seam.commit(transaction)
        self.assertEqual((done.succeeded, done.results[0].total, [item.value for item in done.results[2].items]), (True, 5, ["a"]))
        self.assertEqual(self.values(line, old + "1", gone), [f"1 5 {done.timestamp}", None, None])
        with self.fails(DeclinedError, "CONDITION_FAILED", index=1):
            seam.commit(transaction)
        other = seam.commit(transaction.otherwise().get(n))
        self.assertEqual((other.succeeded, [result.item.value for result in other.results]), (False, ["5"]))
        with self.fails(InvalidError, "INVALID"):
            seam.commit(Transaction().delete_span(prefix=None))

    def test_a_scan_goes_through_pages_both_ways_at_one_timestamp(self) -> None:
        seam, keys = self.seam, [f"{self.prefix}{i:04}" for i in range(2100)]

        async def fill() -> list[str]:
            async with connect(AsyncClient) as filler:
                await asyncio.gather(*(filler.commit(Transaction().put(key, "v")) for key in keys))
                return [item.key async for item in filler.scan(prefix=self.prefix, reverse=True, limit=1001)]

        self.assertEqual(asyncio.run(fill()), keys[::-1][:1001])
        self.assertEqual([item.key for item in seam.scan(start=keys[5], end=keys[7], keys_only=True, snapshot=True)], keys[5:7])
        seen = []
        for page in seam.pages(prefix=self.prefix):
            seen += [item.key for item in page.items]
            seam.delete(keys[-1])
            self.assertEqual(len(list(seam.scan(prefix=keys[-1], at=page.timestamp))), 1)
        self.assertEqual(seen, keys)

    def test_one_bad_transaction_does_not_harm_its_batch(self) -> None:
        good, huge = Transaction().add(self.prefix, 1), Transaction()
        for _ in range(70_000):
            huge.get("a")

        async def commit(*transactions: Transaction) -> list[str]:
            async with connect(AsyncClient) as seam:
                return [type(outcome).__name__ for outcome in await asyncio.gather(*map(seam.commit, transactions), return_exceptions=True)]

        names = asyncio.run(commit(good, Transaction(), huge, Transaction().put("b", "x" * (2 << 20)), good))
        self.assertEqual(names, ["Committed", "InvalidError", "InvalidError", "InvalidError", "Committed"])
        self.assertEqual(self.values(self.prefix), ["2"])

    def test_a_feed_resumes_at_a_saved_position_and_only_in_its_own_cluster(self) -> None:
        seam, key = self.seam, self.prefix
        position = next(seam.watch(prefix=key)).position
        seam.put(key, "1")
        deleted, seen = seam.delete(key), []
        for batch in seam.watch(prefix=key, position=position, return_previous=True):
            seen += [(c.item.key, c.item.value, c.deleted, c.previous and c.previous.value) for c in batch.changes]
            if batch.checkpoint >= deleted.timestamp:
                break
        self.assertEqual(seen, [(key, "1", False, None), (key, "", True, "1")])
        with self.fails(InvalidError, "OTHER_CLUSTER"):
            next(seam.watch(prefix=key, position=position[:-1] + ("2" if position.endswith("1") else "1")))

    def test_a_cursor_says_where_a_feed_begins(self) -> None:
        seam, key = self.seam, self.prefix
        made = seam.create_cursor(key, prefix=key, ttl_seconds=600)
        seam.put(key, "1")
        batch = next(batch for batch in seam.watch(cursor=key) if batch.changes)
        self.assertEqual((batch.changes[0].item.key, batch.changes[0].archived), (key, False))
        self.assertGreater(seam.advance_cursor(key, batch.position).expires, made.expires)
        self.assertEqual((made.new, seam.create_cursor(key, prefix=key).new), (True, False))
        self.assertIn(key, [cursor.name for cursor in seam.list_cursors()])
        seam.drop_cursor(key)
        with self.fails(InvalidError, "NOT_FOUND"):
            next(seam.watch(cursor=key))

    def test_a_certificate_for_a_prefix_needs_no_request_ids_and_a_readers_cannot_write(self) -> None:
        def with_certificate(*grant: str) -> Client:
            name, folder = str(uuid.uuid4()), os.environ["SEAM_CERTS"]
            command("certs", "issue", name, "--dir", folder, *grant)
            return self.connect(certs=f"{folder}/{name}")

        writer, reader = with_certificate("--prefix", self.prefix), with_certificate("--role", "reader")
        long, other = self.keys("é" * 300 + " b")
        writer.add(long, 5)
        writer.transfer(long, other, 2, must_exist=False)
        with self.fails(InvalidError, "PERMISSION_DENIED"):
            writer.put("elsewhere", "")
        with self.fails(InvalidError, "PERMISSION_DENIED"):
            reader.transfer(long, other, 1)
        self.assertEqual(reader.get(long).value, "3")

    def test_a_cluster_is_not_trusted_without_its_authority(self) -> None:
        folder = f"{os.environ['SEAM_CERTS']}/{uuid.uuid4()}"
        command("certs", "--dir", folder, "127.0.0.1")
        with self.fails(UnavailableError, "UNAVAILABLE"):
            self.connect(certs=folder, timeout=0.5).put("a", "b")

    def test_a_revoked_node_is_not_trusted(self) -> None:
        name, authority = str(uuid.uuid4()), Path(os.environ["SEAM_CERTS"])
        command("certs", "issue", name, "--dir", str(authority))
        command("certs", "issue", name + "-other", "--dir", str(authority))
        listed = authority / name / "revoked.crt"
        other, ca, node = ((authority / file).read_text() for file in (name + "-other/client.crt", "ca.crt", "node.crt"))
        listed.write_text("# a remark\r\n" + other + ca)
        seam = self.connect(certs=listed.parent)
        seam.put(self.prefix, "1")
        next(seam.watch(prefix=self.prefix))
        listed.write_text(other + node)
        said, deadline = "", time.monotonic() + 60
        while "revoked" not in said:
            self.assertLess(time.monotonic(), deadline, said)
            try:
                seam.get(self.prefix, timeout=0.5)
            except UnavailableError as error:
                said = error.message
        for damaged in "", node[:-40]:
            listed.write_text(damaged)
            self.assertRaisesRegex(InvalidError, "revoked.crt", self.connect, certs=listed.parent)

    def test_an_async_client_outlives_a_loop_but_refuses_a_second_at_once(self) -> None:
        seam = connect(AsyncClient)

        async def from_two_loops() -> None:
            await seam.commit(Transaction().add(self.prefix, 1))
            with self.assertRaisesRegex(InvalidError, "one event loop"):
                await asyncio.to_thread(asyncio.run, seam.now())

        for _ in range(2):
            asyncio.run(from_two_loops())
        asyncio.run(seam.close())
        self.assertEqual(self.values(self.prefix), ["2"])

    def test_a_client_may_be_made_before_a_fork(self) -> None:
        program = f"""
import os, seamkv, connect
seam = connect.connect(seamkv.Client)
child = os.fork()
seam.add({self.prefix!r}, 1)
child and os.wait()"""
        subprocess.run([sys.executable, "-c", program], check=True)
        self.assertEqual(self.values(self.prefix), ["2"])

    def test_every_client_is_refused_in_a_child_whose_parent_has_used_one(self) -> None:
        program = """
import os, seamkv, connect
connect.connect(seamkv.Client).now()
if not os.fork():
    try:
        connect.connect(seamkv.Client).now()
    except seamkv.InvalidError as error:
        print(error, flush=True)
    os._exit(0)
os.wait()"""
        self.assertIn("spawn", subprocess.check_output([sys.executable, "-c", program], text=True, timeout=120))
