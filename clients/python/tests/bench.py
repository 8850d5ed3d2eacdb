"""Pays as `seam bench transfers` does, in a closed loop, and checks every balance: bench.py tasks|threads SECONDS IN_FLIGHT"""

import itertools
import random
import sys
import time

from connect import connect, run_workers

from seamkv import AsyncClient, Client, Transaction

ACCOUNTS, OPENING, WARM_UP = 10_000, 1_000_000, 1
mode, seconds, in_flight = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
prefix = f"bench/{time.time_ns()}/"
keys = [f"{prefix}account/{i:05}" for i in range(ACCOUNTS)]
unopened, payments = iter(keys), itertools.count()
paid: list[tuple[int, int]] = []
latencies: list[float] = []


def some_account() -> int:
    """An account's share of the payments is about the inverse of its rank."""
    return int(ACCOUNTS ** random.random()) - 1


async def open_accounts(seam: AsyncClient) -> None:
    for key in unopened:
        await seam.commit(Transaction().add(key, OPENING))


async def pay(seam: AsyncClient) -> None:
    while (began := time.monotonic()) < start + seconds:
        payer, payee = some_account(), some_account()
        if payer != payee:
            entry = f"{prefix}journal/{next(payments)}"
            await seam.commit(Transaction().transfer(keys[payer], keys[payee], 1).put(entry, f"{payer} {payee} 1"), request_id=entry)
            paid.append((payer, payee))
            if began >= start:
                latencies.append(1000 * (time.monotonic() - began))


run_workers("tasks", 1000, open_accounts)
print("running", file=sys.stderr, flush=True)
start, cpu = time.monotonic() + WARM_UP, time.process_time()
run_workers(mode, in_flight, pay)
cpu = time.process_time() - cpu

balances = [OPENING] * ACCOUNTS
for payer, payee in paid:
    balances[payer] -= 1
    balances[payee] += 1
with connect(Client) as reader:
    assert [int(item.value) for item in reader.scan(prefix=prefix + "account/")] == balances
latencies.sort()
p50, p99, longest = (latencies[int(share * (len(latencies) - 1))] for share in (0.5, 0.99, 1))
print(f"paid/s={len(latencies) // seconds} p50={p50:.1f}ms p99={p99:.1f}ms max={longest:.1f}ms cpu={1e6 * cpu / len(paid):.0f}us")
