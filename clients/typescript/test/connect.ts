import { Client, type Config } from "seamkv";

export const endpoints = (process.env.SEAM_ENDPOINTS as string).split(",");

/** Connects to the cluster that the environment names. */
export function connect(config: Partial<Config> = {}): Client {
  return new Client({ endpoints, certs: process.env.SEAM_CERTS, timeoutMs: 60_000, ...config });
}
