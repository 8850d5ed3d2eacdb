import { existsSync, readFileSync } from "node:fs";
import { isIP, type Socket } from "node:net";
import { join } from "node:path";
import { connect, createSecureContext, type SecureContext } from "node:tls";
import * as grpc from "@grpc/grpc-js";
import { invalid } from "./errors";

const options: grpc.ChannelOptions = {
  "grpc.enable_retries": 0,
  "grpc.service_config_disable_resolution": 1,
  "grpc.use_local_subchannel_pool": 1,
  "grpc.initial_reconnect_backoff_ms": 100,
  "grpc.max_reconnect_backoff_ms": 1000,
  "grpc.keepalive_time_ms": 10_000,
  "grpc.max_receive_message_length": -1,
};

export function loadCertificates(dir: string): SecureContext {
  const role = ["client", "admin"].find((name) => existsSync(join(dir, `${name}.key`))) ?? "client";
  const read = (name: string): Buffer => readFileSync(join(dir, name));
  try {
    return createSecureContext({ ca: read("ca.crt"), key: read(`${role}.key`), cert: read(`${role}.crt`) });
  } catch (error) {
    throw invalid(`cannot load the certificates in ${dir}: ${(error as Error).message}`);
  }
}

/** A gRPC channel whose sockets end with it. gRPC alone never gives up a handshake, so a frozen node would keep the program running. */
export class Channel extends grpc.Client {
  readonly #handshakes: Handshakes;

  constructor(address: string, tls: SecureContext | undefined) {
    const handshakes = new Handshakes(address.replace(/:\d+$|[[\]]/g, ""), tls);
    super(address, handshakes, options);
    this.#handshakes = handshakes;
  }

  override close(): void {
    super.close();
    this.#handshakes.closed = true;
    for (const socket of this.#handshakes.sockets) {
      socket.destroy();
    }
  }
}

class Handshakes extends grpc.ChannelCredentials {
  readonly sockets = new Set<Socket>();
  closed = false;

  constructor(
    readonly host: string,
    readonly tls: SecureContext | undefined,
  ) {
    super();
  }

  _isSecure(): boolean {
    return this.tls !== undefined;
  }

  _equals(other: grpc.ChannelCredentials): boolean {
    return other === this;
  }

  _createSecureConnector(): grpc.experimental.SecureConnector {
    return {
      connect: (socket) => (this.closed ? Promise.reject(new Error("the channel is closed")) : this.#shake(socket)),
      waitForReady: async () => {},
      getCallCredentials: () => grpc.CallCredentials.createEmpty(),
      destroy: () => {},
    };
  }

  #shake(plain: Socket): Promise<grpc.experimental.SecureConnectResult> {
    const { host, tls } = this;
    const servername = isIP(host) ? undefined : host;
    const socket = tls
      ? connect({ socket: plain, secureContext: tls, host, servername, ALPNProtocols: ["h2"], rejectUnauthorized: true })
      : plain;
    this.sockets.add(socket.unref().once("close", () => this.sockets.delete(socket)));
    return new Promise((resolve, reject) => {
      if (tls) {
        socket.on("error", reject).once("secureConnect", () => resolve({ socket, secure: true }));
      } else {
        resolve({ socket, secure: false });
      }
    });
  }
}
