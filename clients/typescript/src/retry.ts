// Repeats a call until it has an answer. Every attempt at a write has the same request ID and date, so it applies once.

import { setTimeout as sleep } from "node:timers/promises";
import {
  DeclinedError,
  declines,
  InvalidError,
  mistakes,
  OutcomeUnknownError,
  type Reason,
  type SeamError,
  UnavailableError,
} from "./errors";
import { Failure, type Nodes } from "./nodes";

/** An attempt is this short at first, so that a frozen node costs little. */
const ATTEMPT_MS = 500;
/** Once so many have run out of time, the work may just be long, and each gets twice the time of the last. */
const SHORT_ATTEMPTS = 3;
/** A retry with less time would only leave a write in doubt. */
const LEAST_RETRY_MS = 50;
const MAX_PAUSE_MS = 200;
/** A node that says it is overloaded is left alone this much longer. */
const OVERLOAD_FACTOR = 10;

/** One call of the user's. */
export class Call {
  readonly deadline: number;
  /** These are set for a call that changes something, from just before it is first sent. One on a cursor has no ID. */
  writes = false;
  request: { requestId: string; requestDate: bigint } | undefined;
  /** An attempt at the write may have applied. */
  inDoubt = false;
  #failures = 0;
  #timeouts = 0;

  constructor(
    readonly nodes: Nodes,
    timeoutMs: number,
  ) {
    this.deadline = performance.now() + timeoutMs;
  }

  async run<T>(attempt: (limitMs: number) => Promise<T | Failure>): Promise<T> {
    for (;;) {
      const began = performance.now();
      const limit = Math.min(ATTEMPT_MS * 2 ** Math.max(0, this.#timeouts + 1 - SHORT_ATTEMPTS), this.deadline - began);
      const answer = await attempt(Math.max(limit, 1));
      if (!(answer instanceof Failure)) {
        return answer;
      }
      if (performance.now() - began > limit / 2) {
        this.#timeouts++;
      }
      await this.failed(answer);
    }
  }

  /** Waits for the next attempt, or throws the error that ends the call. */
  async failed(failure: Failure): Promise<void> {
    this.inDoubt ||= this.writes && failure.reason === "OUTCOME_UNKNOWN";
    if (failure.passing && !this.nodes.closed) {
      const pause = Math.min(2 ** this.#failures++, MAX_PAUSE_MS) * (failure.reason === "OVERLOADED" ? OVERLOAD_FACTOR : 1);
      const jittered = pause * (0.5 + Math.random());
      if (performance.now() + jittered + LEAST_RETRY_MS < this.deadline) {
        return sleep(jittered);
      }
    }
    throw Object.assign(this.#errorOf(failure), this.request);
  }

  #errorOf(failure: Failure): SeamError {
    const { message, detail } = failure;
    const reason = failure.reason;
    if ((declines as readonly Reason[]).includes(reason)) {
      const total = detail?.wideTotal === undefined ? detail?.total : BigInt(detail.wideTotal);
      return Object.assign(new DeclinedError(reason, message), { index: detail?.index, total });
    }
    if (reason === "REQUEST_ID_FORGOTTEN") {
      return new OutcomeUnknownError(reason, message);
    }
    // A refusal may be one node's, or of one moment. Only the ID's record, which a decline comes from too, speaks for earlier attempts.
    // If there is no cursor, nothing is left of what they did.
    if ((mistakes as readonly Reason[]).includes(reason) && (!this.inDoubt || reason === "REQUEST_ID_REUSED" || reason === "NOT_FOUND")) {
      return new InvalidError(reason, message);
    }
    if (this.inDoubt) {
      return new OutcomeUnknownError("OUTCOME_UNKNOWN", `the write may or may not have applied: ${message}`);
    }
    return new UnavailableError(reason === "OVERLOADED" || reason === "REFUSED" ? reason : "UNAVAILABLE", message);
  }
}
