// The connections, and single attempts at calls. All calls go to one node until that fails one.

import { create, type DescMessage, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import { Certificates } from "./certificates";
import { Channel } from "./channel";
import type { Reason } from "./errors";
import * as wire from "./wire_pb";

/** A node that gave no answer is passed over for this long. A connection over which a node says that it cannot serve lasts as long. */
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
  /** It takes the new calls. */
  #channel: Channel | undefined;
  /** Each channel's calls. One that has been replaced closes as the last of them ends. */
  readonly #calls = new Map<Channel, Set<grpc.ClientUnaryCall>>();
  #graceMs = LEAST_GRACE_MS;
  /** The last silence took time. A refused connection is no reason to give the next longer. */
  #timedOut = false;
  silentAt = -Infinity;

  constructor(
    readonly address: string,
    readonly tls: Certificates | undefined,
  ) {}

  /** Replaces a connection that has failed a call. Its name may have moved, a firewall forgotten it, or a balancer kept a bad node. */
  reconnect(failure: Failure): void {
    const old = this.#channel;
    if (old === undefined || failure.reason === "OVERLOADED") {
      return;
    }
    if (this.silentAt - old.openedAt > this.#graceMs || performance.now() - old.openedAt > Math.max(this.#graceMs, SHUN_MS)) {
      this.#graceMs = this.#timedOut ? Math.min(2 * this.#graceMs, MOST_GRACE_MS) : this.#graceMs;
      this.#channel = undefined;
      this.#closeIfUnused(old);
    }
  }

  call(method: string, request: Uint8Array, limitMs: number): Promise<Uint8Array | Failure> {
    return new Promise((resolve) => {
      const deadline = Date.now() + Math.ceil(limitMs);
      this.#carry((channel) =>
        channel.makeUnaryRequest(path(method), asBuffer, asBuffer, request, { deadline }, (error, response) => {
          this.#graceMs = error ? this.#graceMs : LEAST_GRACE_MS;
          resolve(error ? this.failureOf(error) : (response as Buffer));
        }),
      );
    });
  }

  stream(method: string, request: Uint8Array): grpc.ClientReadableStream<Uint8Array> {
    return this.#carry((channel) => channel.makeServerStreamRequest<Uint8Array, Uint8Array>(path(method), asBuffer, asBuffer, request));
  }

  #carry<C extends grpc.ClientUnaryCall>(start: (channel: Channel) => C): C {
    this.#channel ??= new Channel(this.address, this.tls);
    const [channel, call] = [this.#channel, start(this.#channel)];
    const calls = this.#calls.get(channel) ?? new Set();
    this.#calls.set(channel, calls.add(call));
    call.once("status", () => {
      calls.delete(call);
      this.#closeIfUnused(channel);
    });
    return call;
  }

  #closeIfUnused(channel: Channel): void {
    if (channel !== this.#channel && this.#calls.get(channel)?.size === 0) {
      this.#calls.delete(channel);
      channel.close();
    }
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
    this.#timedOut = error.code !== grpc.status.UNAVAILABLE;
    return this.silence(error.message);
  }

  silence(why: string): Failure {
    this.silentAt = performance.now();
    return new Failure("OUTCOME_UNKNOWN", `${this.address}: ${why}`);
  }

  /** Ends the connections, and their calls. */
  close(): void {
    for (const channel of this.#calls.keys()) {
      channel.close();
    }
    this.#calls.clear();
    this.#channel = undefined;
  }
}

export class Nodes {
  readonly #all: Node[];
  readonly #tls: Certificates | undefined;
  current: Node;
  closed = false;

  constructor(endpoints: readonly string[], certs: string | undefined) {
    this.#tls = certs === undefined ? undefined : new Certificates(certs);
    this.#all = endpoints.map((address) => new Node(address, this.#tls));
    this.current = this.#all[Math.floor(Math.random() * this.#all.length)] as Node;
  }

  /** Makes one attempt, which a live node answers within the limit even if it has not finished. */
  async call(method: string, request: Uint8Array, limitMs: number): Promise<Uint8Array | Failure> {
    if (this.closed) {
      return new Failure("UNAVAILABLE", "the client is closed");
    }
    this.heedRevocations();
    const node = this.current;
    const answer = await node.call(method, request, limitMs);
    if (answer instanceof Failure && answer.passing) {
      this.leave(node, answer);
    }
    return answer;
  }

  /** Ends every connection once the list has grown, so that each node is judged again. */
  heedRevocations(): void {
    const known = this.#tls?.revoked.size;
    this.#tls?.refresh();
    if (this.#tls?.revoked.size !== known) {
      for (const node of this.#all) {
        node.close();
      }
    }
  }

  /** Moves on from a node, unless another call already has. It may be the one that is cut off. */
  leave(node: Node, failure: Failure): void {
    node.reconnect(failure);
    if (node === this.current) {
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
