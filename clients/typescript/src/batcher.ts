// Sends the transactions that are waiting as one BatchCommit. None waits for company: batches grow only while earlier ones are out.

import { fromBinary } from "@bufbuild/protobuf";
import { encode, Failure, type Nodes } from "./nodes";
import * as wire from "./wire_pb";

/** With larger batches, the program and the cluster would take turns, and not work at once. */
const MAX_TRANSACTIONS = 256;
/** A batch of this size is within every limit of a node, so no transaction fails for another's sake. A larger one goes alone. */
const MAX_BYTES = 256 << 10;
/** Once the first number are out, only full batches are sent. */
const [USUAL_BATCHES_OUT, MAX_BATCHES_OUT] = [4, 16];

type Outcome = wire.CommitResponse | Failure;

interface Entry {
  transaction: Uint8Array;
  limitMs: number;
  state: "waiting" | "sent" | "expired";
  timer: NodeJS.Timeout;
  resolve: (outcome: Outcome) => void;
}

interface Lane {
  waiting: Entry[];
  out: number;
  scheduled: boolean;
}

export class Batcher {
  /** A batch takes as long as its slowest member. So attempts with longer limits, as of those that wait for a range, go apart. */
  readonly #lanes: Lane[] = [];

  constructor(readonly nodes: Nodes) {}

  /** Makes one attempt. It ends by the deadline, however long it has waited to be sent. */
  commit(transaction: Uint8Array, limitMs: number, deadline: number): Promise<Outcome> {
    const index = Math.ceil(Math.log2(limitMs));
    this.#lanes[index] ??= { waiting: [], out: 0, scheduled: false };
    const lane = this.#lanes[index];
    return new Promise((resolve) => {
      const expire = (): void => {
        resolve(new Failure(entry.state === "sent" ? "OUTCOME_UNKNOWN" : "OVERLOADED", "the time ran out"));
        entry.state = "expired";
      };
      const timer = setTimeout(expire, Math.ceil(deadline - performance.now()));
      const entry: Entry = { transaction, limitMs, state: "waiting", timer, resolve };
      lane.waiting.push(entry);
      this.#schedule(lane);
    });
  }

  /** Sends at the end of this turn of the event loop, with all that the turn has brought. */
  #schedule(lane: Lane): void {
    const allowed = lane.waiting.length < MAX_TRANSACTIONS ? USUAL_BATCHES_OUT : MAX_BATCHES_OUT;
    if (lane.scheduled || lane.waiting.length === 0 || lane.out >= allowed) {
      return;
    }
    lane.scheduled = true;
    setImmediate(() => {
      lane.scheduled = false;
      const batch = take(lane.waiting);
      if (batch.length > 0) {
        void this.#settle(lane, batch);
      }
      this.#schedule(lane);
    });
  }

  async #settle(lane: Lane, batch: Entry[]): Promise<void> {
    lane.out++;
    const outcomes = await this.#send(batch).catch(() => []);
    for (const [i, entry] of batch.entries()) {
      clearTimeout(entry.timer);
      entry.resolve(outcomes[i] ?? new Failure("OUTCOME_UNKNOWN", "the answer to the batch is malformed"));
    }
    lane.out--;
    this.#schedule(lane);
  }

  async #send(batch: Entry[]): Promise<(Outcome | undefined)[]> {
    const request = encode(wire.EncodedBatchSchema, { transactions: batch.map((entry) => entry.transaction) });
    const node = this.nodes.current;
    const answer = await this.nodes.call("BatchCommit", request, Math.min(...batch.map((entry) => entry.limitMs)));
    if (answer instanceof Failure) {
      return batch.map(() => answer);
    }
    const outcomes = fromBinary(wire.BatchCommitResponseSchema, answer).outcomes.map(
      ({ committed, error }) => committed ?? (error && Failure.of(error)),
    );
    const failure = outcomes.find((outcome): outcome is Failure => outcome instanceof Failure && outcome.passing);
    if (failure) {
      this.nodes.leave(node, failure);
    }
    return outcomes;
  }
}

/** Removes the next batch from those that wait. */
function take(waiting: Entry[]): Entry[] {
  const batch: Entry[] = [];
  let [taken, bytes] = [0, 0];
  for (const entry of waiting) {
    if (entry.state === "waiting") {
      bytes += entry.transaction.length;
      if (batch.length === MAX_TRANSACTIONS || (batch.length > 0 && bytes > MAX_BYTES)) {
        break;
      }
      entry.state = "sent";
      batch.push(entry);
    }
    taken++;
  }
  waiting.splice(0, taken);
  return batch;
}
