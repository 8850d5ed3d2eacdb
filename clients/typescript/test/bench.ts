// Pays as `seam bench transfers` does, in a closed loop, and checks every balance: node bench.js SECONDS IN_FLIGHT

import assert from "node:assert/strict";
import { Transaction } from "seamkv";
import { connect } from "./connect";

const [ACCOUNTS, OPENING, WARM_UP_MS] = [10_000, 1_000_000, 1000];
const [seconds, inFlight] = process.argv.slice(2).map(Number);
const [seam, prefix] = [connect(), `bench/${Date.now()}/`];
const keys = Array.from({ length: ACCOUNTS }, (_, i) => `${prefix}account/${String(i).padStart(5, "0")}`);
const balances: number[] = keys.map(() => OPENING);
const latencies: number[] = [];
let payments = 0;

/** An account's share of the payments is about the inverse of its rank. */
function someAccount(): number {
  return Math.floor(ACCOUNTS ** Math.random()) - 1;
}

async function pay(from: number, until: number): Promise<void> {
  for (let began = performance.now(); began < until; began = performance.now()) {
    const [payer, payee] = [someAccount(), someAccount()];
    if (payer !== payee) {
      const entry = `${prefix}journal/${payments++}`;
      await seam.commit(new Transaction().transfer(keys[payer], keys[payee], 1n).put(entry, `${payer} ${payee} 1`), { requestId: entry });
      balances[payer]--;
      balances[payee]++;
      if (began >= from) {
        latencies.push(performance.now() - began);
      }
    }
  }
}

async function main(): Promise<void> {
  await Promise.all(keys.map((key) => seam.commit(new Transaction().add(key, OPENING))));
  console.error("running");
  const [from, cpu] = [performance.now() + WARM_UP_MS, process.cpuUsage()];
  await Promise.all(Array.from({ length: inFlight }, () => pay(from, from + 1000 * seconds)));
  const { user, system } = process.cpuUsage(cpu);
  const stored: number[] = [];
  for await (const item of seam.scan({ prefix: `${prefix}account/` })) {
    stored.push(Number(item.value));
  }
  assert.deepEqual(stored, balances);
  latencies.sort((a, b) => a - b);
  const at = (share: number): string => latencies[Math.floor(share * (latencies.length - 1))].toFixed(1);
  const [rate, each] = [Math.round(latencies.length / seconds), Math.round((user + system) / payments)];
  console.log(`paid/s=${rate} p50=${at(0.5)}ms p99=${at(0.99)}ms max=${at(1)}ms cpu=${each}us`);
  seam.close();
}

void main();
