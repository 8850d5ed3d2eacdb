// A payer, as faults_test.go describes it.

import { randomInt } from "node:crypto";
import { DeclinedError, Transaction } from "seamkv";
import { connect } from "./connect";

const [prefix, accounts, workers] = [process.argv[2], Number(process.argv[3]), Number(process.argv[4])];
const seam = connect();
let [stopped, paidUntil, payments]: [boolean, bigint | undefined, number] = [false, undefined, 0];

async function payOnce(n: number): Promise<string> {
  const first = randomInt(accounts);
  const [from, to, amount] = [`account/${first}`, `account/${(first + randomInt(1, accounts)) % accounts}`, randomInt(1, 60)];
  const paid = `paid ${from} ${to} ${amount}`;
  switch (n % 4) {
    case 0:
      await seam.add(`${prefix}fees`, amount);
      return `added fees ${amount}`;
    case 1:
      await seam.transfer(prefix + from, prefix + to, amount);
      return paid;
    case 2:
      await seam.transfer(prefix + from, prefix + to, amount, { requestId: `${prefix}payment/${n}` });
      return paid;
    default:
      await seam.commit(new Transaction().transfer(prefix + from, prefix + to, amount).put(`${prefix}journal/${n}`, paid));
      return `${paid} journal/${n}`;
  }
}

async function pay(): Promise<void> {
  while (!stopped) {
    console.log(await payOnce(payments++).catch((error) => (error instanceof DeclinedError ? "declined" : Promise.reject(error))));
  }
}

async function follow(after: bigint): Promise<void> {
  for await (const { changes, checkpoint } of seam.watch({ prefix: `${prefix}journal/`, after })) {
    console.log([...changes.map(({ item }) => `fed ${item.key.slice(prefix.length)}`), "checkpoint"].join("\n"));
    if (checkpoint !== undefined && paidUntil !== undefined && checkpoint >= paidUntil) {
      return;
    }
  }
}

async function main(): Promise<void> {
  process.stdin.resume().on("end", () => {
    stopped = true;
  });
  const feed = follow((await seam.getMany([`${prefix}journal/`])).timestamp);
  await Promise.all(Array.from({ length: workers }, pay));
  paidUntil = (await seam.commit(new Transaction().scan({ prefix: `${prefix}account/` }))).timestamp;
  await feed;
  seam.close();
}

void main();
