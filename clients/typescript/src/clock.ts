// The cluster's clock, for the dates of request IDs. This machine's may be anything.

import { fromBinary } from "@bufbuild/protobuf";
import { Failure, type Nodes } from "./nodes";
import * as wire from "./wire_pb";

const READING_LASTS_MS = 30_000;
// The monotonic clock stands still while the machine is suspended, so the wall clock gains on it.
const SLEEP_NOTICED_MS = 1000;

export class Clock {
  #reading: { timestamp: bigint; wall: number; mono: number } | undefined;
  #asking: Promise<bigint | Failure> | undefined;

  constructor(readonly nodes: Nodes) {}

  /** Returns a time that is not ahead of the cluster's, if the last reading is fresh. */
  estimate(): bigint | undefined {
    if (this.#reading === undefined) {
      return undefined;
    }
    const age = performance.now() - this.#reading.mono;
    const slept = Date.now() - this.#reading.wall - age;
    return age <= READING_LASTS_MS && slept < SLEEP_NOTICED_MS ? this.#reading.timestamp + BigInt(Math.floor(age * 1e6)) : undefined;
  }

  /** Makes one attempt at a reading, which all who need one share, each for its own limit. */
  read(limitMs: number): Promise<bigint | Failure> {
    this.#asking ??= this.nodes.call("Now", new Uint8Array(), limitMs).then((answer) => {
      this.#asking = undefined;
      if (answer instanceof Failure) {
        return answer;
      }
      const { timestamp } = fromBinary(wire.NowResponseSchema, answer);
      this.#reading = { timestamp, wall: Date.now(), mono: performance.now() };
      return timestamp;
    });
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => resolve(new Failure("UNAVAILABLE", "no node has told the time")), Math.ceil(limitMs));
      this.#asking?.then(resolve, reject).finally(() => clearTimeout(timer));
    });
  }
}
