import { isUtf8 } from "node:buffer";
import { randomUUID } from "node:crypto";
import { type DescMessage, fromBinary, type MessageInitShape, type MessageShape } from "@bufbuild/protobuf";
import { Batcher } from "./batcher";
import { Clock } from "./clock";
import { invalid, type SeamError } from "./errors";
import { type Changes, type Cursor, cursorOf, Feed } from "./feed";
import type { Data, Integer, Span } from "./input";
import * as input from "./input";
import { Item, optionalItem } from "./item";
import { encode, Failure, Nodes } from "./nodes";
import { Call } from "./retry";
import { type Comparison, comparisonOf, Transaction, type TransferGuards } from "./transaction";
import * as wire from "./wire_pb";

const TIMEOUT_MS = 15_000;
const PAGE_ITEMS = 1000;
/** No valid request is so large, and gRPC would refuse a much larger one without saying that it has not applied. */
const MAX_REQUEST_BYTES = 4 << 20;
/** The longest prefix that a writer's certificate may have. */
const MAX_PREFIX_BYTES = 223;
const MAX_ID_BYTES = 256;

export interface Config {
  /** Some nodes of the cluster, or a load balancer, as HOST:PORT. */
  endpoints: readonly string[];
  /** A folder from `seam certs` or `seam certs issue`. */
  certs?: string;
  /** Connects without TLS, in place of `certs`. */
  insecure?: boolean;
  /** How long a call is retried. The default is 15 s. */
  timeoutMs?: number;
}

export interface CallOptions {
  timeoutMs?: number;
}

export interface WriteOptions extends CallOptions {
  /** Names the write, so that it applies once however often you send it. By default, each call gets a new ID. */
  requestId?: string;
  /** A timestamp from before the ID's first use. The default is now, which covers only this call's own retries. */
  requestDate?: bigint;
}

export interface PutOptions extends WriteOptions {
  /** Declines the write unless the key passes these. */
  when?: Comparison | readonly Comparison[];
  returnPrevious?: boolean;
}

export interface ReadOptions extends CallOptions {
  /** Reads the state at this timestamp. With neither `at` nor `recent`, a read is linearizable. */
  at?: bigint;
  /** Reads a state that is usually a few seconds old, from the nearest replica. */
  recent?: boolean;
}

export interface ScanOptions extends Span, ReadOptions {
  /** The most items in all. */
  limit?: number;
  reverse?: boolean;
  keysOnly?: boolean;
  /** Shows every write that was acknowledged before the call, and holds back none, but is not linearizable. */
  snapshot?: boolean;
}

export interface WatchOptions extends Span, CallOptions {
  /** Resumes at a saved position. With neither this nor `after`, the feed begins now. */
  position?: string;
  /** Begins after a timestamp, such as a scan's. */
  after?: bigint;
  /** Watches this cursor's span, and begins at the cursor unless there is a `position` or `after`. It does not advance it. */
  cursor?: string;
  returnPrevious?: boolean;
}

export interface Written {
  timestamp: bigint;
  /** The key existed before the write. */
  found: boolean;
  previous: Item | undefined;
}

/** What an operation returns: the `item` of a get, the `items` of a scan, the `total` of an add with `returnTotal`, or a computed `key`. */
export interface Result {
  item: Item | undefined;
  items: Item[];
  total: bigint | undefined;
  key: string | undefined;
}

export interface Committed {
  timestamp: bigint;
  /** The conditions held. If not, the operations after `otherwise` ran. */
  succeeded: boolean;
  /** An earlier call did the work. It is also false if that may have been a lost attempt of this one. */
  replayed: boolean;
  /** One for each operation that ran. */
  results: Result[];
}

export interface Page {
  timestamp: bigint;
  items: Item[];
}

export interface RequestStatus {
  /** A request that is ABSENT may still be on its way, so to settle a payment, repeat it. */
  state: "APPLIED" | "DECLINED" | "ABSENT" | "PARTIAL" | "UNKNOWN";
  /** When it was applied or declined. */
  timestamp: bigint;
}

const writeOptions = ["requestId", "requestDate", "timeoutMs"] as const;
const putOptions = [...writeOptions, "when", "returnPrevious"] as const;
const transferOptions = [...writeOptions, "min", "max", "allowOverdraft", "mustExist", "wide"] as const;
const readOptions = ["at", "recent", "timeoutMs"] as const;

/** A client of one cluster. Share it among all of a program's calls, so that their transactions go in batches. */
export class Client {
  readonly #nodes: Nodes;
  readonly #clock: Clock;
  readonly #batcher: Batcher;
  readonly #timeoutMs: number;

  constructor(config: Config) {
    input.only(config, ["endpoints", "certs", "insecure", "timeoutMs"]);
    const { endpoints, certs } = config;
    if (input.list("endpoints", endpoints).length === 0 || !endpoints.every(isAddress)) {
      input.refuse("endpoints", 'a list like ["db1:7400", "db2:7400"]', endpoints);
    }
    if (input.flag("insecure", config.insecure) === (certs !== undefined)) {
      throw invalid("give either certs, which is a folder from `seam certs`, or insecure: true");
    }
    this.#timeoutMs = input.duration("timeoutMs", config.timeoutMs, TIMEOUT_MS);
    this.#nodes = new Nodes(endpoints, certs === undefined ? undefined : input.text("certs", certs));
    this.#clock = new Clock(this.#nodes);
    this.#batcher = new Batcher(this.#nodes);
  }

  /** Reads a key, and returns undefined if it is absent. */
  async get(key: Data, options: ReadOptions = {}, ...surplus: never[]): Promise<Item | undefined> {
    input.none(surplus);
    input.only(options, readOptions);
    const request = encode(wire.GetRequestSchema, { keyBytes: input.key(key), ...timeOf(options) });
    const answer = await this.#newCall(options).run(async (limitMs) => {
      const answer = await this.#nodes.call("Get", request, limitMs);
      return answer instanceof Failure && answer.reason === "NOT_FOUND" ? undefined : answer;
    });
    return answer && new Item(fromBinary(wire.ItemSchema, answer));
  }

  /** Reads up to 1,000 keys at one timestamp, and returns them in their order. */
  async getMany(
    keys: readonly Data[],
    options: Omit<ReadOptions, "recent"> = {},
    ...surplus: never[]
  ): Promise<{ timestamp: bigint; items: (Item | undefined)[] }> {
    input.none(surplus);
    input.only(options, ["at", "timeoutMs"]);
    const keysBytes = Array.from(input.list("the keys", keys), input.key);
    const request = encode(wire.BatchGetRequestSchema, { keysBytes, at: timeOf(options).at });
    const { timestamp, results } = await this.#unary(this.#newCall(options), "BatchGet", request, wire.BatchGetResponseSchema);
    return { timestamp, items: results.map((result) => optionalItem(result.item)) };
  }

  /** Reads a span in order, at one timestamp. */
  async *scan(options: ScanOptions = {}, ...surplus: never[]): AsyncGenerator<Item, void> {
    input.none(surplus);
    for await (const page of this.pages(options)) {
      yield* page.items;
    }
  }

  /** Is `scan`, a page at a time and with the timestamp. The timeout is for each page. */
  async *pages(options: ScanOptions = {}, ...surplus: never[]): AsyncGenerator<Page, void> {
    input.none(surplus);
    input.only(options, [...input.spanOptions, ...readOptions, "limit", "reverse", "keysOnly", "snapshot"]);
    const scan = {
      ...input.span(options),
      ...timeOf(options),
      reverse: input.flag("reverse", options.reverse),
      keysOnly: input.flag("keysOnly", options.keysOnly),
      snapshot: input.flag("snapshot", options.snapshot),
    };
    let left = Number(input.optionalInteger("limit", options.limit) ?? Infinity);
    if (left < 1) {
      input.refuse("limit", "at least 1", options.limit);
    }
    let pageToken = "";
    do {
      const limit = Math.min(left, PAGE_ITEMS);
      const request = encode(wire.ScanRequestSchema, { ...scan, pageToken, limit, stopAtLimit: limit === left });
      const page = await this.#unary(this.#newCall(options), "Scan", request, wire.ScanResponseSchema);
      [pageToken, left] = [page.nextPageToken, left - page.items.length];
      yield { timestamp: page.timestamp, items: page.items.map((item) => new Item(item)) };
    } while (pageToken !== "" && left > 0);
  }

  async put(key: Data, value: Data, options: PutOptions = {}, ...surplus: never[]): Promise<Written> {
    input.none(surplus);
    const write = { ...writeOf(key, options), valueBytes: input.bytes("a value", value) };
    const [call, request] = await this.#newWrite(wire.PutRequestSchema, write, options);
    return writtenOf(await this.#unary(call, "Put", request, wire.WriteResponseSchema));
  }

  async delete(key: Data, options: PutOptions = {}, ...surplus: never[]): Promise<Written> {
    input.none(surplus);
    const [call, request] = await this.#newWrite(wire.DeleteRequestSchema, writeOf(key, options), options);
    return writtenOf(await this.#unary(call, "Delete", request, wire.WriteResponseSchema));
  }

  /** Adds to a counter, which is decimal text and 0 if absent. It is declined if the total would be below `min` or above `max`. */
  async add(
    key: Data,
    amount: Integer,
    options: WriteOptions & { min?: Integer; max?: Integer } = {},
    ...surplus: never[]
  ): Promise<{ timestamp: bigint; total: bigint }> {
    input.none(surplus);
    input.only(options, [...writeOptions, "min", "max"]);
    const [min, max] = [input.optionalInteger("min", options.min), input.optionalInteger("max", options.max)];
    const add = { keyBytes: input.key(key), amount: input.integer("the amount", amount), min, max };
    const [call, request] = await this.#newWrite(wire.AddRequestSchema, add, options);
    const { timestamp, total } = await this.#unary(call, "Add", request, wire.AddResponseSchema);
    return { timestamp, total };
  }

  /** Moves an amount between two counters. By default it refuses an overdraft and a missing account. */
  async transfer(
    from: Data,
    to: Data,
    amount: Integer,
    options: WriteOptions & TransferGuards = {},
    ...surplus: never[]
  ): Promise<Committed> {
    input.none(surplus);
    input.only(options, transferOptions);
    const { min, max, allowOverdraft, mustExist, wide } = options;
    return this.#commit(new Transaction().transfer(from, to, amount, { min, max, allowOverdraft, mustExist, wide }), options);
  }

  async commit(transaction: Transaction, options: WriteOptions = {}, ...surplus: never[]): Promise<Committed> {
    input.none(surplus);
    input.only(options, writeOptions);
    if (!(transaction instanceof Transaction)) {
      input.refuse("the transaction", "a Transaction", transaction);
    }
    return this.#commit(transaction, options);
  }

  /** Says what became of the request ID of a transfer or a transaction. */
  async transactionStatus(requestId: string, options: Omit<WriteOptions, "requestId"> = {}, ...surplus: never[]): Promise<RequestStatus> {
    input.none(surplus);
    return this.#status({ transaction: true }, requestId, options);
  }

  /** Says what became of the request ID of a put, a delete or an add, which is unique only for its key. */
  async requestStatus(
    key: Data,
    requestId: string,
    options: Omit<WriteOptions, "requestId"> = {},
    ...surplus: never[]
  ): Promise<RequestStatus> {
    input.none(surplus);
    return this.#status({ keyBytes: input.key(key) }, requestId, options);
  }

  /** Gives every change to a span once and in order, through failures of nodes, until you stop or close the client. */
  async *watch(options: WatchOptions = {}, ...surplus: never[]): AsyncGenerator<Changes, void> {
    input.none(surplus);
    input.only(options, [...input.spanOptions, "position", "after", "cursor", "returnPrevious", "timeoutMs"]);
    const request = {
      ...input.span(options),
      position: options.position === undefined ? undefined : input.text("position", options.position),
      after: input.optionalInteger("after", options.after),
      cursor: options.cursor === undefined ? undefined : input.text("cursor", options.cursor),
      returnPrevious: input.flag("returnPrevious", options.returnPrevious),
    };
    yield* new Feed(this.#nodes, request, input.duration("timeoutMs", options.timeoutMs, this.#timeoutMs)).follow();
  }

  /**
   * Keeps a span's history from now on, for up to `ttlSeconds` behind. If you have that cursor already, it stays where it is.
   * One that has lapsed is NOT_FOUND until you drop it, since its reader has missed changes.
   */
  async createCursor(name: string, options: Span & CallOptions & { ttlSeconds?: Integer }, ...surplus: never[]): Promise<Cursor> {
    input.none(surplus);
    input.only(options, [...input.spanOptions, "ttlSeconds", "timeoutMs"]);
    const ttlSeconds = input.optionalInteger("ttlSeconds", options.ttlSeconds);
    const cursor = { name: input.text("the name", name), span: input.span(options), ttlSeconds };
    const call = this.#newCall(options);
    const request = encode(wire.CreateCursorRequestSchema, { ...cursor, asOf: await this.#beginOnCursor(call) });
    return cursorOf(await this.#unary(call, "CreateCursor", request, wire.CursorSchema));
  }

  /** Gives up a cursor's history before a position. Call it once the changes through there are saved, and at most every few seconds. */
  async advanceCursor(name: string, position: string, options: CallOptions = {}, ...surplus: never[]): Promise<Cursor> {
    input.none(surplus);
    input.only(options, ["timeoutMs"]);
    const request = { name: input.text("the name", name), position: input.text("the position", position) };
    const encoded = encode(wire.AdvanceCursorRequestSchema, request);
    const call = this.#newCall(options);
    call.writes = true;
    return cursorOf(await this.#unary(call, "AdvanceCursor", encoded, wire.CursorSchema));
  }

  /** Lists the cursors whose keys you may read, the furthest behind first. */
  async listCursors(options: CallOptions = {}, ...surplus: never[]): Promise<Cursor[]> {
    input.none(surplus);
    input.only(options, ["timeoutMs"]);
    const { cursors } = await this.#unary(this.#newCall(options), "ListCursors", new Uint8Array(), wire.ListCursorsResponseSchema);
    return cursors.map(cursorOf);
  }

  async dropCursor(name: string, options: CallOptions = {}, ...surplus: never[]): Promise<void> {
    input.none(surplus);
    input.only(options, ["timeoutMs"]);
    input.text("the name", name);
    const call = this.#newCall(options);
    const request = encode(wire.DropCursorRequestSchema, { name, asOf: await this.#beginOnCursor(call) });
    await this.#unary(call, "DropCursor", request, wire.DropCursorResponseSchema).catch((error: SeamError) => {
      if (error.reason !== "NOT_FOUND" || !call.inDoubt) {
        throw error;
      }
    });
  }

  /** Reads the cluster's clock, for a `requestDate` or a read of the past. */
  async now(options: CallOptions = {}, ...surplus: never[]): Promise<bigint> {
    input.none(surplus);
    input.only(options, ["timeoutMs"]);
    return (await this.#unary(this.#newCall(options), "Now", new Uint8Array(), wire.NowResponseSchema)).timestamp;
  }

  /** Ends the connections and the feeds. A write that is under way ends with an unknown outcome. */
  close(): void {
    this.#nodes.close();
  }

  #newCall({ timeoutMs }: CallOptions): Call {
    return new Call(this.#nodes, input.duration("timeoutMs", timeoutMs, this.#timeoutMs));
  }

  /** Returns the moment before a call's first attempt, so that no attempt can undo what is done after the call. */
  async #beginOnCursor(call: Call): Promise<bigint> {
    const { asOf } = await this.#unary(call, "ListCursors", new Uint8Array(), wire.ListCursorsResponseSchema);
    call.writes = true;
    return asOf;
  }

  /** Encodes a write with its ID and date, which no attempt changes. An ID that it makes begins with `near`. */
  async #newWrite<D extends DescMessage>(
    schema: D,
    write: MessageInitShape<D>,
    options: WriteOptions,
    near?: Uint8Array,
  ): Promise<[Call, Uint8Array]> {
    const call = this.#newCall(options);
    if (options.requestId === undefined && options.requestDate !== undefined) {
      throw invalid("requestDate needs a requestId");
    }
    const requestId = options.requestId === undefined ? newId(near) : idOf(options.requestId);
    const requestDate = dateOf(options) ?? this.#clock.estimate() ?? (await call.run((limitMs) => this.#clock.read(limitMs)));
    call.writes = true;
    call.request = { requestId, requestDate };
    return [call, encode(schema, Object.assign(write, call.request))];
  }

  async #unary<D extends DescMessage>(call: Call, method: string, request: Uint8Array, schema: D): Promise<MessageShape<D>> {
    checkSize(request);
    return fromBinary(schema, await call.run((limitMs) => this.#nodes.call(method, request, limitMs)));
  }

  async #commit(transaction: Transaction, options: WriteOptions): Promise<Committed> {
    const [message, near] = [transaction.message(), transaction.firstWritten];
    const needsNoId = near === undefined && options.requestId === undefined && options.requestDate === undefined;
    const [call, request] = needsNoId
      ? [this.#newCall(options), encode(wire.TransactionSchema, message)]
      : await this.#newWrite(wire.TransactionSchema, message, options, near);
    checkSize(request);
    const answer = await call.run((limitMs) => this.#batcher.commit(request, limitMs, call.deadline));
    return {
      timestamp: answer.timestamp,
      succeeded: answer.succeeded,
      replayed: answer.replayed && !call.inDoubt,
      results: answer.results.map(({ item, items, total, wideTotal, key }) => ({
        item: optionalItem(item),
        items: items.map((each) => new Item(each)),
        total: wideTotal === undefined ? total : BigInt(wideTotal),
        key,
      })),
    };
  }

  async #status(
    subject: { transaction: true } | { keyBytes: Uint8Array },
    requestId: string,
    options: WriteOptions,
  ): Promise<RequestStatus> {
    input.only(options, ["requestDate", "timeoutMs"]);
    const request = encode(wire.RequestStatusRequestSchema, { ...subject, requestId: idOf(requestId), requestDate: dateOf(options) });
    const { state, timestamp } = await this.#unary(this.#newCall(options), "RequestStatus", request, wire.RequestStatusResponseSchema);
    return { state: (wire.RequestStatusResponse_State[state] ?? "UNKNOWN") as RequestStatus["state"], timestamp };
  }
}

function isAddress(endpoint: string): boolean {
  return typeof endpoint === "string" && /^([\w.-]+|\[[\da-f:.]+\]):\d{1,5}$/i.test(endpoint);
}

function checkSize(request: Uint8Array): void {
  if (request.length > MAX_REQUEST_BYTES) {
    throw invalid(`the request has ${request.length} bytes, which is far over the limits for keys, values and transactions`);
  }
}

function timeOf({ at, recent }: ReadOptions): { at?: bigint; recent: boolean } {
  return { at: input.optionalInteger("at", at), recent: input.flag("recent", recent) };
}

function idOf(requestId: string): string {
  const size = Buffer.byteLength(input.text("requestId", requestId));
  return size > 0 && size <= MAX_ID_BYTES ? requestId : input.refuse("requestId", `from 1 to ${MAX_ID_BYTES} bytes`, requestId);
}

function dateOf({ requestDate }: WriteOptions): bigint | undefined {
  const date = input.optionalInteger("requestDate", requestDate);
  return date === undefined || date > 0n ? date : input.refuse("requestDate", "a timestamp", requestDate);
}

/** A transaction's ID is stored at the key of its spelling. Beside a key that it writes, it needs no other range or prefix. */
function newId(near: Uint8Array = new Uint8Array()): string {
  let start = Buffer.from(near.subarray(0, MAX_PREFIX_BYTES));
  while (!isUtf8(start)) {
    start = start.subarray(0, -1);
  }
  return `${start}#${randomUUID().replaceAll("-", "")}`;
}

function writeOf(key: Data, options: PutOptions): MessageInitShape<typeof wire.DeleteRequestSchema> & { $typeName?: never } {
  input.only(options, putOptions);
  return {
    keyBytes: input.key(key),
    conditions: options.when === undefined ? [] : [options.when].flat().map(comparisonOf),
    returnPrevious: input.flag("returnPrevious", options.returnPrevious),
  };
}

function writtenOf({ timestamp, found, previous }: wire.WriteResponse): Written {
  return { timestamp, found, previous: optionalItem(previous) };
}
