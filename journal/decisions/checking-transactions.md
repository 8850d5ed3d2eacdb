# Checking transactions from outside

> The checks stand. The waits that they found belong to a protocol that [batches](batched-transactions.md) have replaced.

The outside checker first finds each transaction's fate, and then treats each leg as an ordinary operation on its own keys at the transaction's
timestamp. Every storm sends transactions, some from clients that die after a counted number of writes to their sockets. It found no wrong
answer, but several ways in which transactions could keep others waiting.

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
seldom meets one. The scenario `held-scan` has since been written for it.

## What it found

- **A current scan could hang after a transaction.** A Resolve that met a scan's fence marked the fence as keeping writes waiting, and only a later
  write cleared the mark. The test of the etcd API against its model hung on its first run.
- **etcd's STM failed with `Unavailable`.** It reads at a revision from the contacted node, which refuses after 30 ms if the key is held, and it
  does not repeat a `Txn`. Such a read now goes on to another replica.
- **`seam check` never finished** while transactions crowded a range over a slow network, in five runs of `bank`. It took its first digest as a
  current read, which needs a moment when nothing in the range is held, and sets back the transactions in its way. It now digests at a timestamp.
- **Overload fed on itself.** With the driver short of CPU, 20,000 transfers a second fell to 3,800, at 1.3 ms of the servers' CPU each.
  Transactions now queue in the client before they hold any key.

## The runs

Each round ran on two machines of 8 cores, with a new seed for each run. No check of any answer failed in any run whose report was read, which is all but one.

| round | runs | operations | transactions answered | lost replies | merges | failed |
| --- | --- | --- | --- | --- | --- | --- |
| the first version, four clusters on a machine | 40 | 1.8 million | 229,000 | 12,900 | 25,000 | 10 |
| with the fixes above, three clusters on a machine | 24 | 3.7 million | 285,000 | 6,300 | 30,000 | 0 |
| after the changes for speed (827c58c) | 8 | 1.3 million | 91,000 | 2,000 | 9,900 | 0 |

Five of the ten were `seam check`. Two of their seeds were played again after the fix, and passed. The other five came while the planted faults were
being run on the same machines, which made ten clusters on 8 cores: one `bank-load` did too little, two had ranges still short of a replica
after a minute, and in a storm a current read of every range failed for 8 s while the nodes said that all could serve. The fifth's report was lost unread. Overload is the likely cause, and was
not shown to be. `bank` also falls a little short of its 1,000 paid transfers on a machine that crowded.

On three separate machines, `seam-chaos record` ran through two losses of power to all of them. The script that should have restarted the nodes did not
after the second, so the run failed `recovery`. They were started later, and a scan of every key was added to the history by hand. Every check of the
answers then passed, no hold was left, and the replicas agreed.

## Speed

[performance.md](../../docs/performance.md#transfers) has the results, which miss the targets. The main job was run eight times each on the commits before and after
the protocol (8ee93b8 and 1b932c9), at saturation on nodes of 2 cores. It took 12.9 to 18.2 µs an operation before, with a median of 15.4, and 13.2 to 18.2 after,
with a median of 15.3. That is too noisy to show 3%.

With 2,000 accounts and 2,048 transfers in flight, throughput halved after some seconds, and transfers timed out. A busy account that is near its floor cannot
reserve its debits, so each took the key alone. Always making a busy debit the home did not clearly help: one of two runs had timeouts, with it and without. It
was not kept. The protocol now moves the home when a debit cannot be reserved. In one run since, the rate still fell, from 27,000 to 11,000, and 698 of 253,000 transfers timed out.
