// The package against a real cluster with TLS.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, createConnection, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, test } from "node:test";
import { type Client, DeclinedError, Hold, type Item, type ScanOptions, Transaction } from "seamkv";
import { connect, endpoints } from "./connect";

const seam = connect();
after(() => seam.close());

/** Returns a function that makes keys which no other test has. */
function space(): (name: string) => string {
  const prefix = randomUUID();
  return (name) => `${prefix}/${name}`;
}

function command(...args: string[]): string {
  return execFileSync(process.env.SEAM as string, args, { encoding: "utf8" });
}

async function values(...keys: string[]): Promise<(string | undefined)[]> {
  return (await seam.getMany(keys)).items.map((item) => item?.value);
}

async function scanned(options: ScanOptions): Promise<Item[]> {
  const items: Item[] = [];
  for await (const item of seam.scan(options)) {
    items.push(item);
  }
  return items;
}

function withCertificate(...grant: string[]): Client {
  const [name, dir] = [randomUUID(), process.env.SEAM_CERTS as string];
  command("certs", "issue", name, "--dir", dir, ...grant);
  return connect({ certs: join(dir, name) });
}

test("a key is put, read now and in the past, and deleted", async () => {
  const key = space()("a");
  assert.equal(await seam.get(key), undefined);
  const first = await seam.put(key, "1", { when: { exists: false } });
  await assert.rejects(seam.put(key, "2", { when: { exists: false } }), { name: "DeclinedError", reason: "CONDITION_FAILED" });
  const second = await seam.put(key, "2", { when: [{ value: "1" }, { version: 2, relation: "<" }], returnPrevious: true });
  assert.deepEqual([first.found, second.found, second.previous?.value], [false, true, "1"]);
  assert.deepEqual({ ...(await seam.get(key)) }, { key, value: "2", created: first.timestamp, modified: second.timestamp, version: 2n });
  assert.equal((await seam.get(key, { at: first.timestamp }))?.value, "1");
  await assert.rejects(seam.delete(key, { when: { modified: first.timestamp } }), { reason: "CONDITION_FAILED" });
  assert.equal((await seam.delete(key)).found, true);
  assert.equal(await seam.get(key), undefined);
  await assert.rejects(seam.get(key, { at: (await seam.now()) + 10n ** 15n }), { name: "InvalidError", reason: "TIMESTAMP_IN_FUTURE" });
});

test("text stays text, and bytes stay bytes", async () => {
  const k = space();
  for (const text of ["", "\ufeffZoë \0 😀", "x".repeat(1_500_000)]) {
    await seam.put(k("text"), text);
    assert.equal((await seam.get(k("text")))?.value, text);
  }
  const [key, value] = [Buffer.concat([Buffer.from(k("")), Buffer.of(0xff, 0xff)]), Buffer.of(0xc3, 0)];
  await seam.commit(new Transaction().put(key, value));
  const [item, ...others] = await scanned({ prefix: key });
  assert.deepEqual([item.keyBytes, item.valueBytes, others], [key, value, []]);
  assert.throws(() => item.value, /not UTF-8/);
});

test("counters are exact to 64 bits", async () => {
  const [key, most] = [space()("a"), 2n ** 63n - 1n];
  assert.equal((await seam.add(key, most)).total, most);
  await assert.rejects(seam.add(key, 1), { name: "DeclinedError", reason: "OVERFLOW" });
  await assert.rejects(seam.add(key, -most, { min: 1n }), { reason: "BELOW_MIN", total: most });
});

test("a transfer refuses an overdraft and a missing account unless told otherwise", async () => {
  const [alice, bob, nobody] = ["alice", "bob", "nobody"].map(space());
  await Promise.all([seam.put(alice, "100"), seam.put(bob, "0")]);
  await seam.transfer(alice, bob, 70n);
  await assert.rejects(seam.transfer(alice, bob, 70n), { name: "DeclinedError", reason: "BELOW_MIN", total: 30n, index: 0 });
  await assert.rejects(seam.transfer(alice, bob, 70n, { min: undefined }), { reason: "BELOW_MIN" });
  await assert.rejects(seam.transfer(alice, nobody, 1n), { reason: "KEY_ABSENT", index: 1 });
  assert.deepEqual(await values(alice, bob, nobody), ["30", "70", undefined]);
  await seam.transfer(alice, bob, 40n, { min: -10n });
  await seam.transfer(alice, nobody, 5n, { allowOverdraft: true, mustExist: false });
  assert.deepEqual(await values(alice, bob, nobody), ["-15", "110", "5"]);
});

test("a request ID applies once, also through the command, and has a status", async () => {
  const [alice, bob, rent, tooMuch] = ["alice", "bob", "rent", "too-much"].map(space());
  await seam.add(alice, 100, { requestId: "opening" });
  assert.equal((await seam.add(alice, 100, { requestId: "opening" })).total, 100n);
  assert.equal((await seam.transactionStatus(rent)).state, "ABSENT");
  const options = { requestId: rent, mustExist: false };
  const first = await seam.transfer(alice, bob, 30n, options);
  assert.deepEqual(await seam.transfer(alice, bob, 30n, options), { ...first, replayed: true });
  assert.match(command("transfer", alice, bob, "30", "--min", "0", "--request-id", rent), /replay/);
  await assert.rejects(seam.transfer(alice, bob, 31n, options), { name: "InvalidError", reason: "REQUEST_ID_REUSED" });
  await assert.rejects(seam.transfer(alice, bob, 500n, { requestId: tooMuch }), { reason: "BELOW_MIN" });
  assert.deepEqual(await values(alice, bob), ["70", "30"]);
  assert.deepEqual(await seam.transactionStatus(rent), { state: "APPLIED", timestamp: first.timestamp });
  assert.equal((await seam.transactionStatus(tooMuch)).state, "DECLINED");
  assert.equal((await seam.requestStatus(alice, "opening")).state, "APPLIED");
});

test("a transaction has conditions, two branches, reads and fields", async () => {
  const k = space();
  await Promise.all([seam.put(k("status"), "open"), seam.put(k("old/1"), "a"), seam.put(k("gone"), "b")]);
  const transaction = new Transaction()
    .when(k("status"), { value: "open" })
    .when({ prefix: k("old/") }, { version: 0, relation: ">" })
    .add(k("n"), 5n, { returnTotal: true })
    .put(k("line"), [{ sequenceOf: k("n") }, " ", { balanceOf: k("n") }, " ", { commitTime: true }])
    .scan({ prefix: k("old/") })
    .deleteSpan({ prefix: k("old/") })
    .delete(k("gone"));
  const { succeeded, timestamp, results } = await seam.commit(transaction);
  assert.deepEqual([succeeded, results[0].total, results[2].items.map((item) => item.value)], [true, 5n, ["a"]]);
  assert.deepEqual(await values(k("line"), k("old/1"), k("gone")), [`1 5 ${timestamp}`, undefined, undefined]);
  await assert.rejects(seam.commit(transaction), { name: "DeclinedError", reason: "CONDITION_FAILED", index: 1 });
  const other = await seam.commit(transaction.otherwise().get(k("n")));
  assert.deepEqual([other.succeeded, other.results.map((result) => result.item?.value)], [false, ["5"]]);
  await assert.rejects(seam.commit(new Transaction().deleteSpan({ prefix: undefined })), { name: "InvalidError" });
});

test("a scan goes through pages, both ways, at one timestamp", async () => {
  const k = space();
  const keys = Array.from({ length: 2100 }, (_, i) => k(String(i).padStart(4, "0")));
  await Promise.all(keys.map((key) => seam.commit(new Transaction().put(key, "v"))));
  const keysOf = async (options: ScanOptions): Promise<string[]> => (await scanned(options)).map((item) => item.key);
  assert.deepEqual(await keysOf({ prefix: k(""), reverse: true, limit: 1001 }), keys.toReversed().slice(0, 1001));
  assert.deepEqual(await keysOf({ start: keys[5], end: keys[7], keysOnly: true, snapshot: true }), keys.slice(5, 7));
  const seen: string[] = [];
  for await (const { items, timestamp } of seam.pages({ prefix: k("") })) {
    seen.push(...items.map((item) => item.key));
    await seam.delete(keys[2099]);
    assert.equal((await keysOf({ prefix: keys[2099], at: timestamp })).length, 1);
  }
  assert.deepEqual(seen, keys);
});

test("one bad transaction does not harm its batch", async () => {
  const k = space();
  const huge = new Transaction();
  for (let i = 0; i < 70_000; i++) {
    huge.get("a");
  }
  const all = [new Transaction().add(k("a"), 1), new Transaction(), huge, new Transaction().put(k("b"), "x".repeat(2 << 20))];
  const outcomes = await Promise.allSettled([...all, all[0]].map((transaction) => seam.commit(transaction)));
  const names = outcomes.map((outcome) => (outcome.status === "fulfilled" ? "ok" : outcome.reason.name));
  assert.deepEqual(names, ["ok", "InvalidError", "InvalidError", "InvalidError", "ok"]);
  assert.deepEqual(await values(k("a")), ["2"]);
});

test("a feed resumes at a saved position, and only in its own cluster", async () => {
  const k = space();
  const first = seam.watch({ prefix: k("") });
  const { position } = (await first.next()).value;
  await first.return();
  await seam.put(k("a"), "1");
  const { timestamp } = await seam.delete(k("a"));
  const seen: unknown[] = [];
  for await (const { changes, checkpoint } of seam.watch({ prefix: k(""), position, returnPrevious: true })) {
    seen.push(...changes.map(({ item, deleted, previous }) => [item.key, item.value, deleted, previous?.value]));
    if (checkpoint >= timestamp) {
      break;
    }
  }
  assert.deepEqual(seen, [
    [k("a"), "1", false, undefined],
    [k("a"), "", true, "1"],
  ]);
  const foreign = position.slice(0, -1) + (position.endsWith("1") ? "2" : "1");
  await assert.rejects(seam.watch({ prefix: k(""), position: foreign }).next(), { name: "InvalidError", reason: "OTHER_CLUSTER" });
});

test("a cursor says where a feed begins", async () => {
  const k = space();
  const name = k("reader");
  const made = await seam.createCursor(name, { prefix: k(""), ttlSeconds: 600 });
  await seam.put(k("a"), "1");
  for await (const { changes, position } of seam.watch({ cursor: name })) {
    if (changes.length > 0) {
      assert.deepEqual([changes[0].item.key, changes[0].archived], [k("a"), false]);
      assert.ok((await seam.advanceCursor(name, position)).expires > made.expires);
      break;
    }
  }
  assert.deepEqual([made.new, (await seam.createCursor(name, { prefix: k("") })).new], [true, false]);
  assert.ok((await seam.listCursors()).some((cursor) => cursor.name === name));
  await seam.dropCursor(name);
  await assert.rejects(seam.watch({ cursor: name }).next(), { reason: "NOT_FOUND" });
});

test("a certificate for a prefix needs no request IDs of the caller's, and a reader's cannot write", async () => {
  const k = space();
  const [writer, reader] = [withCertificate("--prefix", k("")), withCertificate("--role", "reader")];
  const long = k("é".repeat(300));
  await writer.add(long, 5);
  await writer.transfer(long, k("b"), 2, { mustExist: false });
  await assert.rejects(writer.put("elsewhere", ""), { name: "InvalidError", reason: "PERMISSION_DENIED" });
  await assert.rejects(reader.transfer(long, k("b"), 1), { reason: "PERMISSION_DENIED" });
  assert.equal((await reader.get(long))?.value, "3");
  writer.close();
  reader.close();
});

test("a cluster is not trusted without its authority", async () => {
  const dir = join(process.env.SEAM_CERTS as string, randomUUID());
  command("certs", "--dir", dir, "127.0.0.1");
  const stranger = connect({ certs: dir, timeoutMs: 500 });
  await assert.rejects(stranger.put("a", "b"), { name: "UnavailableError" });
  stranger.close();
});

test("a node is not trusted at an address that its certificate lacks", async (t) => {
  const [host, port] = endpoints[0].split(":");
  const relay = createServer((socket) => pipeline(socket, createConnection(Number(port), host), socket, () => {}));
  t.after(() => relay.close());
  await once(relay.listen(0, "127.0.0.2"), "listening");
  const misled = connect({ endpoints: [`127.0.0.2:${(relay.address() as AddressInfo).port}`], timeoutMs: 500 });
  t.after(() => misled.close());
  for (let message = ""; !message.includes("altnames");) {
    message = await misled.now().then(assert.fail, (error) => error.message);
  }
});

test("a revoked node is not trusted", async (t) => {
  const [name, dir] = [randomUUID(), process.env.SEAM_CERTS as string];
  command("certs", "issue", name, "--dir", dir);
  command("certs", "issue", `${name}-other`, "--dir", dir);
  const [certs, list] = [join(dir, name), join(dir, name, "revoked.crt")];
  const [other, ca, node] = [`${name}-other/client.crt`, "ca.crt", "node.crt"].map((file) => readFileSync(join(dir, file), "utf8"));
  writeFileSync(list, `# a remark\r\n${other}${ca}`);
  const wary = connect({ certs });
  t.after(() => wary.close());
  await wary.now();
  writeFileSync(list, other + node);
  for (let message = ""; !message.includes("revoked");) {
    message = await wary.now({ timeoutMs: 500 }).then(String, (error) => error.message);
  }
  for (const damaged of ["", node.slice(0, -40)]) {
    writeFileSync(list, damaged);
    assert.throws(() => connect({ certs }), { name: "InvalidError", message: /revoked.crt/ });
  }
});

test("closing ends a handshake that a frozen node leaves unanswered", async (t) => {
  const frozen = createServer();
  t.after(() => frozen.close());
  await once(frozen.listen(0, "127.0.0.1"), "listening");
  const waiting = connect({ endpoints: [`127.0.0.1:${(frozen.address() as AddressInfo).port}`] });
  const refusal = assert.rejects(waiting.now(), { name: "UnavailableError" });
  const [socket] = await once(frozen, "connection");
  const closed = once(socket.resume(), "close");
  await Promise.race([once(socket, "data"), closed]);
  waiting.close();
  await Promise.all([refusal, closed]);
});

test("a statement comes out in order, within its bounds", async () => {
  const key = space();
  const [a, b, lines] = [key("a"), key("b"), key("lines/")];
  const pay = () =>
    new Transaction()
      .balanced()
      .transfer(a, b, 1n, { allowOverdraft: true, mustExist: false, max: 150n })
      .put([lines, { sequenceOf: b }], [{ balanceOf: b }]);
  const answers = await Promise.allSettled(Array.from({ length: 200 }, () => seam.commit(pay())));
  const keys = answers.flatMap((answer) => (answer.status === "fulfilled" ? [answer.value.results[2]?.key] : []));
  const items = await scanned({ prefix: lines });
  assert.deepEqual(
    items.map((item) => [item.key, item.value]),
    keys.sort().map((each, i) => [each, `${i + 1}`]),
  );
  assert.equal(items.length, 150);
  await assert.rejects(seam.commit(pay()), { reason: "ABOVE_MAX", index: 1, total: 150n });
  await assert.rejects(seam.add(b, 1n, { max: 150n }), { reason: "ABOVE_MAX" });
  await assert.rejects(seam.commit(pay().add(a, 1n)), { name: "InvalidError", message: /not balanced/ });
  await seam.delete(b);
  await assert.rejects(seam.commit(pay()), { name: "DeclinedError", reason: "KEY_EXISTS" });
});

test("a hold is captured in part and voided, and cannot be released early", async () => {
  const key = space();
  const [alice, shop] = [key("alice"), key("shop")];
  await seam.commit(new Transaction().put(alice, "100").put(shop, "0"));
  const hold = new Hold("1", alice, (await seam.now()) + 3600n * 10n ** 9n, key("hold/"));
  await assert.rejects(seam.commit(hold.authorize(101n)), { reason: "BELOW_MIN" });
  await seam.commit(hold.authorize(80n));
  await seam.commit(hold.capture(shop, 30n));
  await assert.rejects(seam.commit(hold.capture(shop, 51n)), { reason: "BELOW_MIN" });
  await assert.rejects(seam.commit(hold.release(50n)), { reason: "CONDITION_FAILED" });
  await assert.rejects(seam.commit(hold.void(80n)), { reason: "CONDITION_FAILED" });
  await seam.commit(hold.void(50n));
  await assert.rejects(seam.commit(hold.capture(shop, 1n)), { reason: "KEY_ABSENT" });
  assert.deepEqual(await values(alice, shop, hold.key), ["70", "30", undefined]);
  assert.throws(() => new Hold("1", alice, BigInt(Date.now())), { name: "InvalidError" });
});

test("of a capture and an expiry, only one gets the money", async () => {
  const key = space();
  const [alice, shop, prefix] = [key("alice"), key("shop"), key("hold/")];
  await seam.commit(new Transaction().put(alice, "1000000").put(shop, "0"));
  const unlessDeclined = (transaction: Transaction) =>
    seam.commit(transaction).catch((error) => (error instanceof DeclinedError ? undefined : Promise.reject(error)));
  let captured = 0;
  const race = async (id: number): Promise<void> => {
    let hold: Hold;
    let lasts = 10n ** 8n;
    do {
      lasts *= 2n;
      hold = new Hold(`${id}`, alice, (await seam.now()) + lasts, prefix);
    } while (!(await unlessDeclined(hold.authorize(10_000n))));
    const capture = async (): Promise<void> => {
      for (let got = await unlessDeclined(hold.capture(shop, 1n)); got; got = await unlessDeclined(hold.capture(shop, 1n))) {
        assert.ok(got.timestamp < hold.expiresAt && ++captured);
      }
    };
    const release = async (): Promise<void> => {
      for (let left = await seam.get(hold.key); left; left = await seam.get(hold.key)) {
        const got = await unlessDeclined(Hold.of(left.key, prefix).release(BigInt(left.value)));
        assert.ok(!got || got.timestamp >= hold.expiresAt);
      }
    };
    await Promise.all([capture(), id % 2 ? release() : undefined]);
  };
  await Promise.all(Array.from({ length: 10 }, (_, id) => race(id)));
  while ((await scanned({ prefix })).length > 0) {
    for await (const item of seam.scan(Hold.expired(await seam.now(), prefix))) {
      await unlessDeclined(Hold.of(item.key, prefix).release(BigInt(item.value)));
    }
  }
  assert.deepEqual(await values(alice, shop), [`${1_000_000 - captured}`, `${captured}`]);
});

test("a wide counter has 128 bits", async () => {
  const key = space();
  const [a, b, ether] = [key("a"), key("b"), 10n ** 18n];
  const opening = new Transaction().put(b, "0").add(a, 30n * ether, { wide: true, returnTotal: true });
  assert.equal((await seam.commit(opening)).results[1]?.total, 30n * ether);
  await seam.transfer(a, b, 10n * ether, { wide: true });
  await assert.rejects(seam.transfer(a, b, 21n * ether, { wide: true }), { reason: "BELOW_MIN", total: 20n * ether });
  await assert.rejects(seam.transfer(a, b, 1n), { reason: "NOT_A_COUNTER" });
  await assert.rejects(seam.transfer(a, b, 2n ** 127n, { wide: true }), { name: "InvalidError" });
  assert.deepEqual(await values(a, b), [`${20n * ether}`, `${10n * ether}`]);
});
