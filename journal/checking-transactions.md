# Checking transactions from outside

The outside checker first finds each transaction's fate, and then treats each leg as an ordinary operation on its own keys at the transaction's
timestamp. Every storm sends transactions, some from clients that die after a counted number of writes to their sockets. It found no wrong
answer, and two ways in which transactions could keep others waiting for ever.

Whoever wrote the checker and its workload had not seen the protocol's code, only its messages.

## The problem

The checker judged keys apart, and then looked for one order across them. Transactions broke three of its assumptions.

- An operation had one key, so a lost reply left one write in doubt. Now it leaves many, which must all have happened or none.
- Every add returned its total, which put a counter's adds in order. An add in a transaction returns nothing, may share its timestamp with
  another, and may have an earlier timestamp than one that was acknowledged before it began.
- A caller that died left nothing behind. Now it leaves holds, and the step at which it dies matters.

## The options

| | |
| --- | --- |
| Check only that the balances add up | It misses a transfer that is lost whole, or applied twice, and says nothing of order. |
| Search for a serial order of all keys at once | Porcupine's search is exponential in the operations that overlap, and there are hundreds. Not tried. |
| Infer the order from values, as Elle does with lists | Seam reports each version's timestamp, so there is nothing to infer. The timestamps need only be held to real time. |
| **Find the fate, then reuse every check** | Chosen. It is about 450 lines, and a transaction is checked against single writes, scans and follower reads on the same keys. |

Each branch that writes puts a **receipt**, which nothing overwrites. If the reply is lost, the receipt says whether the transaction happened, which
branch, and when. One with no receipt has a request ID, and is repeated until it is answered. A balance is then known at every timestamp, and
each read of it must be exactly that sum, which is more than a constant total. In the order across keys a transaction is one node, and a
balance's adds are ordered against its reads but not against each other.

To kill callers, the workload could have spoken the protocol and stopped at each message. That would test a second coordinator, and go stale. It
counts the real client's writes to its sockets, drops all after the n-th, and closes the client.

## Does it catch anything?

A model bank makes one of eleven mistakes, once in 300 operations. All 220 such histories fail, and 300 right ones pass. A mistake in a
transaction whose reply is also lost can leave no trace, so the model makes none there.

Then eleven guards were taken out of the real nodes, one at a time, for one run each of the scenario `bank`.

| planted fault | caught by |
| --- | --- |
| a read at a timestamp ignores holds | `balanced` |
| a current get ignores holds | `linearizable` |
| recovery does not bar the attempt | `balanced`, `durable`, and seven more |
| a reserved debit ignores the other debits | `floor` |
| reserved adds are written out of order | `balanced`, `floor` |
| a hold that reads keeps nobody out | `no-exit`, `durable`, and more |
| a merge drops the right range's holds | `balanced`, `durable`, and six more |
| a snapshot carries no holds | `balanced`, `durable`, `self-check`, and more |
| a decline leaves no record of its request ID | `once`, `balanced`, and more |
| a leg that only read does not raise its range's timestamp | **missed at first**; now `balanced`, `conditions`, `linearizable` |
| a scan's seal ignores holds | **missed**, in two runs |

The first miss was the workload's fault. On one machine all ranges share a clock, so a later write is above the commit anyway. Callers now read
300 ms into the future now and then, which takes one range's time ahead. The second stands: a fence waits for the holds to go, so the seal
seldom meets one. That guard is left to the simulator's script.

## What it found

- **A current scan could hang after a transaction.** A Resolve that met a scan's fence marked the fence as keeping writes waiting, and only a later
  write cleared the mark. The test of the etcd API against its model hung on its first run.
- **etcd's STM failed with `Unavailable`.** It reads at a revision from the contacted node, which refuses after 30 ms if the key is held, and it
  does not repeat a `Txn`. Such a read now goes on to another replica.
- **`seam check` never finished** while transactions crowded a range over a slow network, in five runs of `bank`. It took its first digest as a
  current read, which needs a moment when nothing in the range is held, and sets back the transactions in its way. It now digests at a timestamp.
- **Overload fed on itself.** With the driver short of CPU, 20,000 transfers a second fell to 3,800, at 1.3 ms of the servers' CPU each.
  [transactions.md](transactions.md) has the cure.

## The runs

RUNS
