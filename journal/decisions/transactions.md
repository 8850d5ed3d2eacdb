# Transactions across ranges

> **This protocol was replaced.** A node now [coordinates](a-node-coordinates.md), and runs transactions [in batches](batched-transactions.md) over [locks in the ranges](locks-in-the-ranges.md). R25 to R33 now describe that.

A transaction holds its legs in every range but one, and a single entry in that last range's log decides it. That range, the home, is the one
with the hottest key, which is therefore never held. Adds that return no total hold a key together, so that the next hottest keys keep up too.



## The problem

A ledger moves money by a debit, a credit and a journal entry, all or nothing, and Seam changed one key at a time. The hard part is not
atomicity but heat. With a million Zipf accounts, 13% of all transfers touch the first account. A house account is in every one. A key that is
locked for the two commits that agreement takes, some 5 to 10 ms, passes a few hundred transfers a second, and the aim was 45,000.

## The first design, and what replaced it

The design on paper was Sinfonia's. Every leg votes at once, and a transaction has committed when all have; a hot key may choose to vote last.
It answers after one commit instead of two. Its price is that the decision is spread over all the legs. Each must keep its vote after it has
been resolved, until it hears that all the others have been too. A recoverer must collect votes that tile every span, through splits and merges.
And a leg's range that is away blocks the keys of all the other legs.

Here one key *always* votes last, and its vote is the decision. That is two-phase commit with the last participant as its coordinator. It was chosen
without building the other, on these grounds:

| | all vote at once | the home votes last |
| --- | --- | --- |
| commits that the caller waits for | 1, or 2 with a hot key | 2 |
| commands for three legs | 6, and 3 Closes | 5, and 1 Close that rides on a later Commit |
| kept after resolving | a vote for each leg | one decision |
| recovery asks | every leg | the home |
| whose loss blocks other keys | any leg's range | the home's |

The skewed workloads that matter need the second commit under either design. So the first would be quicker only for cold keys, and it would be a second
protocol to prove. Its rules map onto the present ones:

| The paper design's rule | Now |
| --- | --- |
| Vote, decide, resolve, the last voter | R25, R26. There is one decision, so "all voted" need not be found out. |
| Wait | R27, R33. Waiters do not block and rest by turns. They block only *younger* votes, which cannot make a cycle. |
| Recover: bar a leg with no vote | R25: bar the home. |
| Forget: keep every vote until closed | R30: keep the decision. A hold that a late Prepare leaves is later than the decision, and so is dropped (R26). |
| Once: the first leg holds the request ID | R32. The ID is a leg of its own, so reuse is found whatever keys the other transaction has. |
| Reserve, settle | R29. A decline is always exact, so there is no "fails even in the best case". |
| Reshape | R31 |
| Read at a timestamp, read now | R28 |
| Read strictly, in two visits | The sealed scan (R23) already was that. Its seal now fails on a hold. |

Votes never changing was a rule there, since anyone could add them up. Here a repeated Prepare answers with a later timestamp, and nothing minds: only
the coordinator counts votes, and it takes one answer from each range.

## Is voting last enough?

No, by arithmetic. With the hottest key of each transfer as its home, the second and third accounts are still held whenever they meet a hotter one:
about 190 times a second each at 45,000 transfers a second. At 6 ms a hold, that is more than all the time there is. So adds are reserved, and the
price is that a reserved add returns no total.

## What a hold costs

Holds live for milliseconds, and must be as durable as the entry that made them. At first each was a record in the engine, set and then deleted, and so
were decisions: six of the ten inserts into the memtable that a transfer cost. They now go in the packs that progress records use, and one that
is deleted before it is unpacked is never inserted. Inserting into Pebble fell from 14% of a server's CPU to 5%, and the packing takes back 4 or 5%. Those are
single profiles of different loads.

## What failed

- **Overload fed on itself.** At 20,000 Zipf transfers a second on slow machines, one stall left 70,000 holds in the three stores, and 3,300
  recoveries a second. Transactions were queueing at the nodes with their keys held. The more that are undecided, the nearer every floor looks, so adds
  began to wait for each other as well. The coordinator now has a window, and the queue is in front of it.
- **A hot account near its floor.** A debit that could not be reserved held its key alone for two commits, and thousands took turns at that. Some timed out after 10 s
  with no fault at all. Such a debit now moves its transaction's home to that key, where any number are judged in one entry. With 2,000 accounts
  and 2,048 callers, the worst five seconds of a run went from 6,300 transfers a second to 15,200.
- **But they were not judged in one entry.** When the key came free, the first Prepare among those that had waited took it again, and the debits behind it in the same entry had to wait another turn.
  With Prepares put last, two runs each went from 26,800 and 22,800 a second to 27,900 and 29,600, and their p99 from 418 and 575 ms to 235 and 216.
- **A cold key passed for the house.** Heat was counted by hash, in 4,096 slots. One transfer in two thousand had a key in the house's slot, took that for its home, and held the house.
  At ten such transfers a second the house was held much of the time, with hundreds of committed adds waiting to be written. It showed as conflicts in a workload that should have none. A slot now belongs to one key.
  In a closed loop, two runs each went from 21,500 and 22,000 a second to 23,800 and 28,800.
- **Patience that followed latency.** A coordinator asked for four times its usual latency. Under contention that is mostly waiting, so the busier a caller was,
  the longer its death would have blocked others. More than 350 ms now takes three bars.
- **A fence counted a Resolve as a write that it held up**, and then told every later scan to stay away. The tests of etcd's STM found that.
- **A repeated Commit that was born years ahead of the clock** waited for that time to come. The simulator found it, as a call that never ended.
- **Seven of the first 48 mutants survived their scripts.** Mostly the leader's own look at its holds kept the conflict out of the log, or a cache hid a version that had been written twice.

## Speed

The targets were missed: three servers of four cores carry about 30,000 transfers a second, not 45,000, and not within 20 ms.
[performance.md](../../docs/performance.md#transfers) has the runs, beside PostgreSQL's.

A transfer costs 230 to 330 µs of CPU over three nodes at saturation. It is five commands, each evaluated on three replicas, and it stores three versions and a record. The profile is flat:

| Share of a server's CPU, Zipf accounts | |
| --- | --- |
| compactions and flushes | 28% |
| evaluating the steps, a third of it lookups that miss the processor's cache | 18% |
| the rest of the workers: Raft, decoding, publishing | 25% |
| draining the buffer into Pebble | 12% |
| sockets, the log, the collector | 17% |

These were tried:

- **Resolves that wait for an entry to ride in**, up to 45 ms, when their coordinator is busy. They are kept, since they can only save entries, but no run was quiet enough to show a gain.
- **Answers of a hot range shared among goroutines.** One connection's reader took the answer to every Commit at the house account, and started all that follows from each. Four clients in place of one did no better, so that was probably not yet the limit.
- **More workers.** A node of four cores has two, and they are its busiest threads. Commit 42c939d let an operator set more, and was taken back. With four, the house account passed 32,700 a second against
  30,500 and 32,300, and Zipf accounts 26,000 against 31,000, on a host that was short of CPU for that run. On separate machines it was 22,100 against 26,900.

The design that would change the cost was not built: a coordinator that joins many transfers into one transaction, as PostgreSQL's client does. It would save the
Commit, the decision and the hold on the journal for each transfer. It would not save the accounts' steps, which go to a thousand different ranges, and each transfer would need a
decline and a request ID of its own inside one decision.

The main job pays one test for each write and each read. At 100,000 ops a second, the commit that added transactions took 38.2, 39.5 and 39.6 µs of CPU for an op, and the one before it 39.6, 36.1 and 38.3, in
alternating runs. That cannot tell 3% from nothing.

## The schedules

The paper design listed fourteen. The scripts are in `internal/testing/sim/scenario/testdata`.

| Schedule | Script |
| --- | --- |
| 1. Recovery aborts, and a late vote then commits. 2. The coordinator gives up while a recoverer finds the commit. | `txn_one_decision` |
| 3. A Prepare is repeated, perhaps after a split. 5. Old steps arrive after the Close. | `txn_repeated_steps` |
| 4. The decision is collected while a leg is away. 6. A paused coordinator hears that its attempt is forgotten. | `txn_decision_outlasts_history` |
| 7. Two processes send one request ID, or a declined one is repeated after a deposit. | `txn_request_ids` |
| 8. A write lands beneath a transaction that only read its key. | `txn_holds_keep_order` |
| 9. A merge loses the right range's holds. | `txn_reshaping` |
| 10. A debit counts on a credit that aborts, or gets beneath another's floor. 11. Adds are resolved out of order. | `txn_reserved_adds` |
| 12. A scan picks a time beneath an acknowledged transaction. 13. A get waits only for the holds that it found. 14. A scan sees a later write without an earlier. | `txn_reads`, `scan_keeps_real_time_order` |

The paper design's model left out Raft, snapshots, spans and deletes, and the last of those needed a rule. A span delete that is resolved late may be older than the GC threshold,
and a collection that began before it would have dropped its tombstone with the data still there (R31).

Three runs of the simulator, on the code of the time, played 6,000, 10,000 and 6,000 seeds with transactions, and answered 2.6 million. In the first two, 123,000 callers died and 82,000
paused. The first run had two failures. One was [the oracle's](../reviews/changed-fault-tests.md#the-oracle-for-transactions). In the other, seed 8000202396, a learner on a slow node kept a
range from splitting for 30 s; that had nothing to do with transactions, and [is fixed](slow-machines.md#a-slow-learner-held-up-a-split). The other runs had none. Every mutant of R25 to R33 is caught.

## What is not done

- A transaction that only reads takes shared holds like any other. The etcd API has a cheaper path for those.
- Callers are trusted to follow the protocol. One that forged a Resolve could apply half of its own transaction.
- A check on a span reads all of it while its range waits.
