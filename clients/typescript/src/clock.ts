// The cluster's clock, for the dates of request IDs. This machine's may be anything.

import { fromBinary } from "@bufbuild/protobuf";
import { Failure, type Nodes } from "./nodes";
import * as wire from "./wire_pb";

const READING_LASTS_MS = 30_000;

export class Clock {
  #reading: { timestamp: bigint; wall: number; mono: number } | undefined;
  #asking: Promise<bigint | Failure> | undefined;

  constructor(readonly nodes: Nodes) {}

  /** Returns a time that is not ahead of the cluster's, if the last reading is fresh. */
  estimate(): bigint | undefined {
    // The wall clock judges its age, since the other stands still while the machine is suspended.
    if (this.#reading === undefined || Math.abs(Date.now() - this.#reading.wall) > READING_LASTS_MS) {
      return undefined;
    }
    return this.#reading.timestamp + BigInt(Math.floor((performance.now() - this.#reading.mono) * 1e6));
  }

  /** Makes one attempt at a reading, which all who need one share. */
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
    return this.#asking;
  }
}
