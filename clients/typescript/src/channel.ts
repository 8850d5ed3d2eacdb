import { isIP, type Socket } from "node:net";
import { connect, type TLSSocket } from "node:tls";
import * as grpc from "@grpc/grpc-js";
import type { Certificates } from "./certificates";

const options: grpc.ChannelOptions = {
  "grpc.enable_retries": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.dns_min_time_between_resolutions_ms": 500,
  // The default allows only 64 KiB for each round trip, and never grows.
  "grpc-node.flow_control_window": 16 << 20,
  "grpc.service_config_disable_resolution": 1,
  "grpc.use_local_subchannel_pool": 1,
  "grpc.initial_reconnect_backoff_ms": 100,
  "grpc.max_reconnect_backoff_ms": 1000,
  "grpc.keepalive_time_ms": 10_000,
  "grpc.max_receive_message_length": -1,
};

/** A gRPC channel whose sockets end with it. gRPC alone never gives up a handshake, so a frozen node would keep the program running. */
export class Channel extends grpc.Client {
  readonly openedAt = performance.now();
  readonly #handshakes: Handshakes;

  constructor(address: string, tls: Certificates | undefined) {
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
    readonly tls: Certificates | undefined,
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
      ? connect({ socket: plain, secureContext: tls.context, host, servername, ALPNProtocols: ["h2"], rejectUnauthorized: true })
      : plain;
    this.sockets.add(socket.unref().once("close", () => this.sockets.delete(socket)));
    return new Promise((resolve, reject) => {
      if (tls) {
        socket.on("error", reject).once("secureConnect", () => {
          const revoked = tls.vet((socket as TLSSocket).getPeerCertificate(true));
          return revoked ? socket.destroy(revoked) : resolve({ socket, secure: true });
        });
      } else {
        resolve({ socket, secure: false });
      }
    });
  }
}
