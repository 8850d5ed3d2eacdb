// A feed of changes that resumes by itself, and gives each change once.

import { fromBinary, type MessageInitShape } from "@bufbuild/protobuf";
import type { ClientReadableStream, ServiceError } from "@grpc/grpc-js";
import { UnavailableError } from "./errors";
import { Item, optionalItem } from "./item";
import { encode, Failure, type Node, type Nodes } from "./nodes";
import { Call } from "./retry";
import * as wire from "./wire_pb";

/** A node is left after a silence of this length, which follows the time between its checkpoints. */
const [LEAST_PATIENCE_MS, MOST_PATIENCE_MS] = [1000, 16_000];
/** A feed that has begun outlasts an outage as long as the history that a cluster keeps by default. */
const OUTAGE_MS = 120_000;

type Stream = ClientReadableStream<Uint8Array>;

/** What one write did to one key. */
export interface Change {
  /** If the key was deleted, only its key and `modified` are set. */
  item: Item;
  deleted: boolean;
  /** It was deleted because it was moved to an archive. A mirror that keeps history should keep it. */
  archived: boolean;
  /** What it replaced, with `returnPrevious`. */
  previous: Item | undefined;
}

export interface Changes {
  /** By timestamp, and then by key. */
  changes: Change[];
  /**
   * Save this together with your results from all changes so far, and pass it to `watch` after a restart.
   * It is undefined if the next batch goes on with the same timestamp, so that a transaction may be half delivered.
   */
  position: string | undefined;
  /** The position's timestamp. Every change through it has been delivered, and no later one. */
  checkpoint: bigint | undefined;
}

/** Keeps the history of a span from its timestamp on. */
export interface Cursor {
  name: string;
  timestamp: bigint;
  position: string;
  /** When it ends, unless it is advanced. */
  expires: bigint;
  /** The name in its creator's certificate. */
  by: string;
  /** It has never been advanced, so its reader must begin with a copy at its timestamp. */
  new: boolean;
}

/** @internal */
export function cursorOf({ name, timestamp, position, expires, by, new: isNew }: wire.Cursor): Cursor {
  return { name, timestamp, position, expires, by, new: isNew };
}

/** @internal */
export class Feed {
  #request: MessageInitShape<typeof wire.WatchRequestSchema>;
  /** Bounds the search for a node. There is none while the feed flows. */
  #search: Call | undefined;
  #patienceMs = LEAST_PATIENCE_MS;
  /** The changes after the request's position that the caller has. A resumed stream begins with the same ones. */
  #delivered = 0;

  constructor(
    readonly nodes: Nodes,
    request: MessageInitShape<typeof wire.WatchRequestSchema>,
    readonly timeoutMs: number,
  ) {
    this.#request = request;
    this.#search = new Call(nodes, timeoutMs);
  }

  async *follow(): AsyncGenerator<Changes, void> {
    while (!this.nodes.closed) {
      this.nodes.heedRevocations();
      const node = this.nodes.current;
      const stream = node.stream("Watch", encode(wire.WatchRequestSchema, this.#request));
      const failure = yield* this.#read(node, stream);
      if (failure !== undefined) {
        this.nodes.leave(node, failure);
        this.#search ??= new Call(this.nodes, Math.max(this.timeoutMs, OUTAGE_MS));
        await this.#search.failed(failure);
      }
    }
  }

  async *#read(node: Node, stream: Stream): AsyncGenerator<Changes, Failure | undefined> {
    const messages: AsyncIterator<Uint8Array> = stream[Symbol.asyncIterator]();
    try {
      for (let received = 0; !this.nodes.closed;) {
        const next = await this.#next(node, stream, messages, received);
        if (next instanceof Failure) {
          return this.nodes.closed ? undefined : next;
        }
        const { changes, checkpoint, position, span } = next;
        if (checkpoint !== 0n && position === "") {
          throw new UnavailableError("REFUSED", "the node's release is older than this package, and gives a feed no position");
        }
        if (span) {
          // The cursor's name may come to mean other keys.
          this.#request = { ...this.#request, cursor: undefined, startBytes: span.startBytes, endBytes: span.endBytes };
        }
        const fresh = changes.slice(Math.max(0, this.#delivered - received)).map(changeOf);
        received += changes.length;
        this.#delivered = Math.max(this.#delivered, received);
        if (position !== "") {
          this.#request = { ...this.#request, after: undefined, position };
          [this.#delivered, received] = [this.#delivered - received, 0];
        }
        if (position !== "" && this.#delivered === 0) {
          yield { changes: fresh, position, checkpoint };
        } else if (fresh.length > 0) {
          yield { changes: fresh, position: undefined, checkpoint: undefined };
        }
      }
      return undefined;
    } finally {
      stream.on("error", () => {}).cancel();
    }
  }

  async #next(node: Node, stream: Stream, messages: AsyncIterator<Uint8Array>, received: number): Promise<wire.WatchResponse | Failure> {
    this.nodes.heedRevocations();
    const [began, patience] = [performance.now(), this.#patienceMs];
    const giveUp = (): void => {
      this.#patienceMs = Math.min(2 * patience, MOST_PATIENCE_MS);
      stream.cancel();
    };
    const watchdog = setTimeout(giveUp, Math.min(patience, (this.#search?.deadline ?? Infinity) - began));
    const next = await messages.next().catch((error: ServiceError) => node.failureOf(error));
    clearTimeout(watchdog);
    if (next instanceof Failure) {
      return next;
    }
    if (next.done) {
      return node.silence("the feed ended");
    }
    const response = fromBinary(wire.WatchResponseSchema, next.value);
    // A stream's first response is quick, however slow the rounds after it are. So are all but the first of one round's.
    if (this.#search === undefined && response.position !== "" && received === 0 && performance.now() - began < patience / 4) {
      this.#patienceMs = Math.max(patience / 2, LEAST_PATIENCE_MS);
    }
    this.#search = undefined;
    return response;
  }
}

function changeOf({ item, deleted, archived, previous }: wire.Change): Change {
  return { item: new Item(item as wire.Item), deleted, archived, previous: optionalItem(previous) };
}
