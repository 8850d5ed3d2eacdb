"""A payer, as faults_test.go describes it."""

import itertools
import os
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from connect import connect, run_workers

from seamkv import AsyncClient, Client, DeclinedError, Transaction

mode, prefix, accounts, workers = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
payments, printing = itertools.count(), threading.Lock()
paid_until: list[int] = []


def say(*lines: str) -> None:
    with printing:
        print(*lines, sep="\n", flush=True)


async def pay_once(seam: AsyncClient, n: int) -> str:
    (payer, payee), amount = (f"account/{i}" for i in random.sample(range(accounts), 2)), random.randrange(1, 60)
    paid = f"paid {payer} {payee} {amount}"
    if n % 4 == 0:
        await seam.add(prefix + "fees", amount)
        return f"added fees {amount}"
    if n % 4 < 3:
        await seam.transfer(prefix + payer, prefix + payee, amount, request_id=f"{prefix}payment/{n}" if n % 4 == 1 else None)
        return paid
    await seam.commit(Transaction().transfer(prefix + payer, prefix + payee, amount).put(f"{prefix}journal/{n}", paid))
    return f"{paid} journal/{n}"


async def pay(seam: AsyncClient) -> None:
    while not stopped.done():
        try:
            say(await pay_once(seam, next(payments)))
        except DeclinedError:
            say("declined")


def follow(seam: Client, after: int) -> None:
    for batch in seam.watch(prefix=prefix + "journal/", after=after):
        say(*(f"fed {change.item.key.removeprefix(prefix)}" for change in batch.changes), "checkpoint")
        if paid_until and (batch.checkpoint or 0) >= paid_until[0]:
            return


with ThreadPoolExecutor() as pool, connect(Client) as reader:
    stopped = pool.submit(os.read, 0, 1)
    feed = pool.submit(follow, reader, reader.get_many([prefix + "journal/"]).timestamp)
    run_workers(mode, workers, pay)
    paid_until.append(reader.commit(Transaction().scan(prefix=prefix + "account/")).timestamp)
    feed.result()
