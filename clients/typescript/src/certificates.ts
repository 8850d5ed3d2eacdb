// A folder of certificates, which may be renewed while the program runs, and its list of revoked ones.

import { X509Certificate } from "node:crypto";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { createSecureContext, type DetailedPeerCertificate, type SecureContext } from "node:tls";
import { invalid } from "./errors";

/** The files are read again after this long. */
const READING_LASTS_MS = 1000;
const PEM = /-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----/g;

export class Certificates {
  #readAt = performance.now();
  #files: string | undefined;
  #list: string | undefined;
  context!: SecureContext;
  /** By fingerprint. It only grows. */
  readonly revoked = new Map<string, X509Certificate>();

  constructor(readonly dir: string) {
    try {
      this.#readFiles();
      this.#readList();
    } catch (error) {
      throw invalid(`cannot load the certificates in ${dir}: ${(error as Error).message}`);
    }
  }

  refresh(): void {
    if (performance.now() - this.#readAt > READING_LASTS_MS) {
      this.#readAt = performance.now();
      for (const read of [this.#readFiles, this.#readList]) {
        try {
          read.call(this);
        } catch {
          // The last good files stay, since new ones may be half copied.
        }
      }
    }
  }

  /** Returns an error if a node's certificate is revoked, or one between that and the root. */
  vet(peer: DetailedPeerCertificate): Error | undefined {
    const chain = [peer];
    for (
      let link = peer.issuerCertificate;
      link && link.issuerCertificate !== link && !chain.includes(link);
      link = link.issuerCertificate
    ) {
      chain.push(link);
    }
    const isRevoked = (link: X509Certificate): boolean => [...this.revoked.values()].some((entry) => revokes(entry, link));
    return chain.some(({ raw }) => isRevoked(new X509Certificate(raw))) ? new Error("the node's certificate was revoked") : undefined;
  }

  #readFiles(): void {
    const role = ["client", "admin"].find((name) => existsSync(join(this.dir, `${name}.key`))) ?? "client";
    const [ca, key, cert] = ["ca.crt", `${role}.key`, `${role}.crt`].map((name) => readFileSync(join(this.dir, name), "utf8"));
    const files = [ca, key, cert].join();
    if (!ca || !key || !cert) {
      throw new Error("a file is empty");
    }
    if (files !== this.#files) {
      // The authority need not be a root.
      [this.context, this.#files] = [createSecureContext({ ca, key, cert, allowPartialTrustChain: true }), files];
    }
  }

  #readList(): void {
    const path = join(this.dir, "revoked.crt");
    const list = existsSync(path) ? readFileSync(path, "utf8") : undefined;
    if (list !== undefined && list !== this.#list) {
      for (const entry of revokedIn(list)) {
        this.revoked.set(entry.fingerprint256, entry);
      }
      this.#list = list;
    }
  }
}

/** An entry ends every certificate of its key. */
function revokes(entry: X509Certificate, other: X509Certificate): boolean {
  return entry.publicKey.equals(other.publicKey);
}

function revokedIn(list: string): X509Certificate[] {
  const text = list.replace(/^\s*#.*/gm, "");
  const [blocks, rest] = [text.match(PEM) ?? [], text.replace(PEM, "")];
  if (list === "" || rest.includes("-----") || (rest.trim() !== "" && blocks.length === 0)) {
    throw new Error("revoked.crt is empty, cut short, or no list of certificates: copy it again");
  }
  const listed = blocks.map((block) => new X509Certificate(Buffer.from(block.split("-----")[2] as string, "base64")));
  // An authority that directly follows a certificate which it issued is only that one's chain.
  return listed.filter((each, i) => listed[i - 1]?.issuer !== each.subject || listed[i - 1]?.publicKey.equals(each.publicKey));
}
