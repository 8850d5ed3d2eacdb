// The package against nodes that follow a script.

import assert from "node:assert/strict";
import { dirname, join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { create, type DescMessage, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import { Client, Hold, Transaction } from "seamkv";

const inside = (name: string) => require(join(dirname(require.resolve("seamkv")), name));
const wire = inside("wire_pb.js");
const { Error_Reason: Reason } = wire;
/** The nodes' clock, which is years from this machine's. */
const NOW = 1_500_000_000_000_000_000n;

/** An answer to a transaction, or what befalls its whole call. */
type Step = "commit" | "replay" | "break" | "hang" | number;

/** The changes and the checkpoint of each response, by where a feed begins. The first feed then breaks, and the others fall silent. */
// biome-ignore format: a feed on each line
const feeds: Record<string, [string, bigint][]> = {
  "": [["", 1n], ["abc", 0n]],
  "1@c": [["", 1n], ["a", 2n], ["b", 0n]],
  "2@c": [["", 2n], ["bcd", 0n], ["e", 3n]],
  "5@c": [["", 5n], ["-a", 0n], ["b", 0n], ["-c", 6n]], // a dash is a round that takes long
};

interface Fake {
  seam: Client;
  /** The last is repeated. */
  steps: Step[];
  calls: number;
  /** The latest request for a feed. */
  watch: { position?: string; cursor?: string; startBytes?: Uint8Array };
  endpoints: string[];
  /** The steps are only for each node's first connection, and any other commits. */
  firstPeers?: string[];
  /** The asOf of the calls on cursors. */
  moments: Set<bigint>;
  batches: { node: number; transactions: { requestId: string; requestDate: bigint }[] }[];
}

function encode<D extends DescMessage>(schema: D, message: MessageInitShape<D>): Buffer {
  return Buffer.from(toBinary(schema, create(schema, message)));
}

function serve(fake: Fake, node: number): grpc.Server {
  const server = new grpc.Server();
  const same = (bytes: Buffer): Buffer => bytes;
  const handle = (name: string, handler: (call: grpc.ServerWritableStream<Buffer, Buffer>) => void): void => {
    const counted: typeof handler = (call) => {
      fake.calls++;
      handler(call);
    };
    server.register(`/seam.api.v1.Seam/${name}`, counted, same, same, "serverStream");
  };
  handle("Now", (call) => call.write(encode(wire.NowResponseSchema, { timestamp: NOW }), () => call.end()));
  handle("BatchCommit", (call) => {
    const { transactions } = fromBinary(wire.BatchCommitRequestSchema, call.request);
    fake.batches.push({ node, transactions });
    let step = fake.steps.length > 1 ? fake.steps.shift() : fake.steps[0];
    if (fake.firstPeers) {
      fake.firstPeers[node] ??= call.getPeer();
      step = fake.firstPeers[node] === call.getPeer() ? step : "commit";
    }
    if (step === "break") {
      call.emit("error", { code: grpc.status.UNAVAILABLE });
    } else if (step !== "hang") {
      const outcome =
        typeof step === "string" ? { committed: { succeeded: true, replayed: step === "replay" } } : { error: { reason: step } };
      call.write(encode(wire.BatchCommitResponseSchema, { outcomes: transactions.map(() => outcome) }), () => call.end());
    }
  });
  handle("ListCursors", (call) => call.write(encode(wire.ListCursorsResponseSchema, { asOf: BigInt(fake.calls) }), () => call.end()));
  for (const name of ["CreateCursor", "AdvanceCursor", "DropCursor"]) {
    handle(name, (call) => {
      fake.moments.add(fromBinary(wire[`${name}RequestSchema`], call.request).asOf);
      const step = fake.steps.length > 1 ? fake.steps.shift() : fake.steps[0];
      const metadata = new grpc.Metadata();
      if (step !== "break") {
        const detail = { typeUrl: "/seam.api.v1.Error", value: encode(wire.ErrorSchema, { reason: step }) };
        metadata.set("grpc-status-details-bin", encode(wire.StatusSchema, { details: [detail] }));
      }
      call.emit("error", { code: grpc.status.UNAVAILABLE, metadata });
    });
  }
  handle("Watch", async (call) => {
    fake.watch = fromBinary(wire.WatchRequestSchema, call.request);
    const [position, span] = [fake.watch.position ?? "", fake.watch.cursor && { startBytes: Buffer.from("a") }];
    for (const [keys, checkpoint] of feeds[position] ?? []) {
      if (keys.startsWith("-")) {
        await sleep(1200);
      }
      const changes = [...keys.replace("-", "")].map((key) => ({ item: { key } }));
      call.write(encode(wire.WatchResponseSchema, { changes, checkpoint, span, position: checkpoint ? `${checkpoint}@c` : "" }));
    }
    if (position === "") {
      call.end();
    }
  });
  return server;
}

async function start(t: TestContext, ...steps: Step[]): Promise<Fake> {
  const fake = { steps, calls: 0, moments: new Set(), batches: [] } as Fake;
  const endpoints: string[] = [];
  for (const node of [0, 1]) {
    const server = serve(fake, node);
    endpoints.push(`127.0.0.1:${await promisify(server.bindAsync).call(server, "127.0.0.1:0", grpc.ServerCredentials.createInsecure())}`);
    t.after(() => server.forceShutdown());
  }
  fake.endpoints = endpoints;
  fake.seam = new Client({ endpoints, insecure: true, timeoutMs: 60_000 });
  t.after(() => fake.seam.close());
  return fake;
}

test("each attempt goes to another node, with one ID and one date from the cluster's clock", async (t) => {
  const { seam, batches } = await start(t, "break", "hang", Reason.OUTCOME_UNKNOWN, Reason.OVERLOADED, Reason.UNAVAILABLE, "replay");
  assert.equal((await seam.transfer("a", "b", 1n)).replayed, false);
  const [first] = batches[0].transactions;
  assert.ok(batches.length >= 6 && first.requestId?.startsWith("a#") && first.requestDate === NOW);
  assert.equal(new Set(batches.map((batch) => batch.node)).size, 2);
  for (const batch of batches) {
    assert.deepEqual(batch.transactions, [first]);
  }
  await seam.transfer("a", "b", 1n);
  const [second] = batches.at(-1).transactions;
  assert.ok(second.requestId !== first.requestId && second.requestDate > NOW && second.requestDate < NOW + 10n ** 12n);
});

test("an error says that nothing changed only if no attempt may have applied", async (t) => {
  const cases: [Step[], string, string][] = [
    [["break", Reason.UNAVAILABLE], "OutcomeUnknownError", "OUTCOME_UNKNOWN"],
    [[Reason.OUTCOME_UNKNOWN, Reason.OVERLOADED], "OutcomeUnknownError", "OUTCOME_UNKNOWN"],
    [["break", Reason.PERMISSION_DENIED], "OutcomeUnknownError", "OUTCOME_UNKNOWN"],
    [["break", Reason.INVALID], "OutcomeUnknownError", "OUTCOME_UNKNOWN"],
    [[Reason.OUTCOME_UNKNOWN, Reason.TIMESTAMP_IN_FUTURE], "OutcomeUnknownError", "OUTCOME_UNKNOWN"],
    [["break", Reason.REQUEST_ID_REUSED], "InvalidError", "REQUEST_ID_REUSED"],
    [["hang"], "OutcomeUnknownError", "OUTCOME_UNKNOWN"],
    [[999], "OutcomeUnknownError", "OUTCOME_UNKNOWN"],
    [[Reason.REQUEST_ID_FORGOTTEN], "OutcomeUnknownError", "REQUEST_ID_FORGOTTEN"],
    [["break", Reason.BELOW_MIN], "DeclinedError", "BELOW_MIN"],
  ];
  const options = { requestId: "id", requestDate: NOW };
  await Promise.all(
    cases.map(async ([steps, name, reason]) => {
      const { seam } = await start(t, ...steps);
      const timeoutMs = reason === "OUTCOME_UNKNOWN" ? 2000 : undefined;
      await assert.rejects(seam.transfer("a", "b", 1n, { ...options, timeoutMs }), { name, reason, ...options });
    }),
  );
  // This one has no nodes, since an attempt that ran out of time on a busy machine would rightly leave a doubt.
  const [{ Call }, { Failure }] = [inside("retry.js"), inside("nodes.js")];
  const [call, answers] = [new Call({}, 60_000), [Reason.UNAVAILABLE, Reason.INVALID]];
  const attempt = async () => Failure.of({ reason: answers.shift(), message: "" });
  const refused = Object.assign(call, { writes: true, request: options }).run(attempt);
  await assert.rejects(refused, { name: "InvalidError", reason: "INVALID", ...options });
  const { seam } = await start(t, "break");
  await assert.rejects(seam.commit(new Transaction().get("a"), { timeoutMs: 200 }), { name: "UnavailableError" });
});

test("a call on a cursor names one moment in all its attempts, and hides no change", async (t) => {
  const [unknown, timeoutMs] = [{ name: "OutcomeUnknownError" }, 2000];
  const [creating, advancing, dropping] = [await start(t, "break"), await start(t, "break"), await start(t, "break", Reason.NOT_FOUND)];
  await Promise.all([
    assert.rejects(creating.seam.createCursor("c", { prefix: "a", timeoutMs }), unknown),
    assert.rejects(advancing.seam.advanceCursor("c", "1@c", { timeoutMs }), unknown),
    dropping.seam.dropCursor("c"),
  ]);
  for (const { moments } of [creating, dropping]) {
    assert.ok(moments.size === 1 && !moments.has(0n));
  }
  await assert.rejects((await start(t, Reason.NOT_FOUND)).seam.dropCursor("c"), { name: "InvalidError", reason: "NOT_FOUND" });
});

test("transactions that are made together go in batches", async (t) => {
  const { seam, batches } = await start(t, "commit");
  await seam.transfer("a", "b", 1n);
  await Promise.all(Array.from({ length: 2499 }, () => seam.transfer("a", "b", 1n)));
  assert.equal(Math.max(...batches.map((batch) => batch.transactions.length)), 256);
  assert.equal(new Set(batches.flatMap((batch) => batch.transactions.map(({ requestId }) => requestId))).size, 2500);
});

test("a feed that breaks or falls silent within a timestamp gives each change once", async (t) => {
  const { seam } = await start(t);
  let seen = "";
  for await (const { changes, position } of seam.watch()) {
    seen += changes.map(({ item }) => item.key).join("");
    assert.ok(position === undefined || seen === { "1@c": "", "2@c": "a", "3@c": "abcde" }[position], `${seen} at ${position}`);
    if (position === "3@c") {
      break;
    }
  }
  assert.equal(seen, "abcde");
});

test("a cursor's feed resumes by its span", async (t) => {
  const fake = await start(t);
  for await (const { checkpoint } of fake.seam.watch({ cursor: "c" })) {
    if (checkpoint === 3n) {
      break;
    }
  }
  assert.deepEqual([fake.watch.cursor, Buffer.from(fake.watch.startBytes).toString()], [undefined, "a"]);
});

test("a feed gets through slow rounds of one timestamp", async (t) => {
  for await (const { checkpoint } of (await start(t)).seam.watch({ position: "5@c" })) {
    if (checkpoint === 6n) {
      return;
    }
  }
  assert.fail("the feed ended");
});

test("a connection that keeps failing is replaced", async (t) => {
  for (const step of ["hang", Reason.UNAVAILABLE]) {
    const fake = Object.assign(await start(t, step), { firstPeers: [] });
    const seam = new Client({ endpoints: fake.endpoints.slice(step === "hang" ? 0 : 1), insecure: true, timeoutMs: 60_000 });
    t.after(() => seam.close());
    await seam.transfer("a", "b", 1n);
  }
});

test("a replaced connection finishes its calls", async (t) => {
  const nodes = new (inside("nodes.js").Nodes)((await start(t, "hang")).endpoints.slice(1), undefined);
  t.after(() => nodes.close());
  const slow = nodes.call("BatchCommit", new Uint8Array(), 600_000);
  await nodes.call("BatchCommit", new Uint8Array(), 600);
  assert.equal(await Promise.race([slow, sleep(100, "under way")]), "under way");
});

test("a write waits for another's reading of the clock only for its own time", async () => {
  const clock = new (inside("clock.js").Clock)({ call: () => sleep(600_000, undefined, { ref: false }) });
  const first = clock.read(2000);
  assert.equal((await Promise.race([first.then(() => "the first"), clock.read(10)])).reason, "UNAVAILABLE");
});

test("closing ends the calls and the feeds", async (t) => {
  const { seam } = await start(t, "hang");
  const [feed, payment] = [seam.watch({ position: "9@c" }).next(), seam.transfer("a", "b", 1n)];
  await seam.now();
  seam.close();
  await assert.rejects(payment, /OutcomeUnknownError|UnavailableError/);
  assert.equal((await feed).done, true);
  await assert.rejects(seam.put("a", "b"), { name: "UnavailableError", message: "the client is closed" });
});

test("bad input gets a clear error, and sends nothing", async (t) => {
  const fake = await start(t, "commit");
  const { seam } = fake;
  const cases: [RegExp, () => unknown][] = [
    [/whole number.*1\.5/, () => seam.transfer("a", "b", 1.5)],
    [/whole number/, () => seam.transfer("a", "b", 2 ** 53)],
    [/whole number/, () => seam.add("a", "1")],
    [/whole number/, () => seam.add("a", 1, { min: null })],
    [/2\*\*63/, () => seam.add("a", 2n ** 63n)],
    [/negative/, () => seam.transfer("a", "b", -1n)],
    [/same key/, () => seam.transfer("a", Buffer.from("a"), 1n)],
    [/either min/, () => seam.transfer("a", "b", 1n, { min: 0, allowOverdraft: true })],
    [/true or false/, () => seam.transfer("a", "b", 1n, { allowOverdraft: "false" })],
    [/no option "request_id"/, () => seam.transfer("a", "b", 1n, { request_id: "x" })],
    [/options must be an object/, () => seam.transfer("a", "b", 1n, "rent-1")],
    [/options must be an object/, () => seam.add("a", -1, Promise.resolve({ min: 0 }))],
    [/options must be an object/, () => seam.add("a", -1, new Map([["min", 0]]))],
    [/past the last/, () => seam.transfer("a", "b", 1n, { min: 0 }, { requestId: "x" })],
    [/past the last/, () => new Transaction().put("a", "b", { when: { exists: false } })],
    [/past the last/, () => new Transaction().delete("a", { when: { exists: false } })],
    [/past the last/, () => new Transaction({ requestId: "x" })],
    [/past the last/, () => new Hold("1", "a", NOW).void(1, { requestId: "x" })],
    [/no option "requestId"/, () => new Hold("1", "a", NOW).authorize(1, { requestId: "x" })],
    [/after otherwise/, () => new Transaction().otherwise().when("a", { exists: true })],
    [/after otherwise/, () => new Transaction().otherwise().before(NOW)],
    [/only one/, () => new Transaction().otherwise().otherwise()],
    [/requestId/, () => seam.transfer("a", "b", 1n, { requestId: "" })],
    [/needs a requestId/, () => seam.transfer("a", "b", 1n, { requestDate: NOW })],
    [/surrogate/, () => seam.put("a", "\ud800")],
    [/surrogate/, () => seam.put("a", "b", { requestId: "\udc00" })],
    [/a key/, () => seam.get("")],
    [/a value/, () => seam.put("a", 70)],
    [/comparison/, () => seam.put("a", "b", { when: { version: 1, value: "a" } })],
    [/comparison/, () => seam.put("a", "b", { when: {} })],
    [/an array/, () => seam.getMany("abc")],
    [/no option "prefx"/, () => new Transaction().deleteSpan({ prefx: "a" })],
    [/limit/, () => seam.scan({ limit: 0 }).next()],
    [/far over/, () => seam.put("a", "x".repeat(9 << 20), { requestId: "a", requestDate: NOW })],
    [/either certs/, () => new Client({ endpoints: ["db1:7400"] })],
    [/endpoints/, () => new Client({ endpoints: ["https://db1:7401"], insecure: true })],
    [/cannot load/, () => new Client({ endpoints: ["db1:7400"], certs: __dirname })],
  ];
  for (const [message, call] of cases) {
    await assert.rejects(async () => call(), { name: "InvalidError", message });
  }
  assert.equal(fake.calls, 0);
});
