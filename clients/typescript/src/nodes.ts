// The connections, and single attempts at calls. All calls go to one node until that fails one.

import type { SecureContext } from "node:tls";
import { create, type DescMessage, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import { Channel, loadCertificates } from "./channel";
import type { Reason } from "./errors";
import * as wire from "./wire_pb";

/** A node that gave no answer is passed over for this long. */
const SHUN_MS = 3000;
/** A connection has this long to answer before it is replaced, and each that fails to has twice the time of the last. */
const [LEAST_GRACE_MS, MOST_GRACE_MS] = [400, 6400];

/** Why one attempt did not succeed. It is no Error, since a whole batch may fail at once and stacks are dear. */
export class Failure {
  constructor(
    readonly reason: Reason,
    readonly message: string,
    readonly detail?: wire.Error,
  ) {}

  /** A reason that is newer than this package promises nothing. */
  static of(error: wire.Error): Failure {
    return new Failure((wire.Error_Reason[error.reason] ?? "OUTCOME_UNKNOWN") as Reason, error.message, error);
  }

  /** Whether another attempt may fare better. */
  get passing(): boolean {
    return ["OUTCOME_UNKNOWN", "UNAVAILABLE", "OVERLOADED", "REFUSED"].includes(this.reason);
  }
}

export function encode<D extends DescMessage>(schema: D, message: MessageInitShape<D>): Uint8Array {
  return toBinary(schema, create(schema, message));
}

export class Node {
  #channel: Channel;
  #openedAt = performance.now();
  #graceMs = LEAST_GRACE_MS;
  silentAt = -Infinity;

  constructor(
    readonly address: string,
    readonly tls: SecureContext | undefined,
  ) {
    this.#channel = new Channel(address, tls);
  }

  /** Replaces a connection that has fallen silent, since a load balancer would keep it with a frozen node. */
  reconnect(): void {
    if (this.silentAt - this.#openedAt > this.#graceMs) {
      this.#channel.close();
      this.#channel = new Channel(this.address, this.tls);
      [this.#openedAt, this.#graceMs] = [performance.now(), Math.min(2 * this.#graceMs, MOST_GRACE_MS)];
    }
  }

  call(method: string, request: Uint8Array, limitMs: number): Promise<Uint8Array | Failure> {
    return new Promise((resolve) => {
      const deadline = Date.now() + Math.ceil(limitMs);
      this.#channel.makeUnaryRequest(path(method), asBuffer, asBuffer, request, { deadline }, (error, response) => {
        this.#graceMs = error ? this.#graceMs : LEAST_GRACE_MS;
        resolve(error ? this.failureOf(error) : (response as Buffer));
      });
    });
  }

  stream(method: string, request: Uint8Array): grpc.ClientReadableStream<Uint8Array> {
    return this.#channel.makeServerStreamRequest(path(method), asBuffer, asBuffer, request);
  }

  /** Only a node can say that a write has not applied. Any other failure may be from a proxy, or from gRPC. */
  failureOf(error: grpc.ServiceError): Failure {
    for (const status of error.metadata?.get("grpc-status-details-bin") ?? []) {
      for (const { typeUrl, value } of fromBinary(wire.StatusSchema, status as Buffer).details) {
        if (typeUrl.endsWith("/seam.api.v1.Error")) {
          return Failure.of(fromBinary(wire.ErrorSchema, value));
        }
      }
    }
    if (error.code === grpc.status.INVALID_ARGUMENT) {
      return new Failure("INVALID", error.details);
    }
    return this.silence(error.message);
  }

  silence(why: string): Failure {
    this.silentAt = performance.now();
    return new Failure("OUTCOME_UNKNOWN", `${this.address}: ${why}`);
  }

  close(): void {
    this.#channel.close();
  }
}

export class Nodes {
  readonly #all: Node[];
  current: Node;
  closed = false;

  constructor(endpoints: readonly string[], certs: string | undefined) {
    const tls = certs === undefined ? undefined : loadCertificates(certs);
    this.#all = endpoints.map((address) => new Node(address, tls));
    this.current = this.#all[Math.floor(Math.random() * this.#all.length)] as Node;
  }

  /** Makes one attempt, which a live node answers within the limit even if it has not finished. */
  async call(method: string, request: Uint8Array, limitMs: number): Promise<Uint8Array | Failure> {
    if (this.closed) {
      return new Failure("UNAVAILABLE", "the client is closed");
    }
    const node = this.current;
    const answer = await node.call(method, request, limitMs);
    if (answer instanceof Failure && answer.passing) {
      this.leave(node);
    }
    return answer;
  }

  /** Moves on from a node, unless another call already has. It may be the one that is cut off. */
  leave(node: Node): void {
    if (this.#all.length === 1 && !this.closed) {
      node.reconnect();
    } else if (node === this.current) {
      const at = this.#all.indexOf(node);
      const others = [...this.#all.slice(at + 1), ...this.#all.slice(0, at)];
      this.current = others.find((other) => performance.now() - other.silentAt > SHUN_MS) ?? others[0] ?? node;
    }
  }

  close(): void {
    this.closed = true;
    for (const node of this.#all) {
      node.close();
    }
  }
}

function path(method: string): string {
  return `/seam.api.v1.Seam/${method}`;
}

function asBuffer(bytes: Uint8Array): Buffer {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}
