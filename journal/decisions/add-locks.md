# Add locks

Every node coordinates once the first coordinator falls behind, and adds share their keys (R60 to R63).
It was off by default at first, since adds could be dated out of order, and its figures were in doubt. [Tickets](tickets.md) cured the first, and [later runs](../runs/transfer-stages.md#whether-to-spread-by-default) the second.

## The problem

More machines carry few more transfers. At 0ef29376, 18 machines carried 1.6 times what three did. Three nodes of four cores peak at about 78,000 a second
with half their cores idle, because one coordinator's batches take turns. A second coordinator does not help while locks are exclusive: a fee account is
in every transfer, and three quarters of Zipf's transfers touch a hot account. A session whose home is lost also keeps that account locked for everyone.

## The options

| option | what came of it |
| --- | --- |
| Several coordinators with exclusive locks | A prototype with no affinity by key fell from 27,700 a second to 4,400 on Zipf. Affinity would send the hot accounts back to one node. |
| **Locks that many sessions hold, each with an allowance** | Chosen. A prototype peaked at 113,700, 113,800 and 94,200 on three nodes of four cores. |
| A counter in slices | Argued only. Debits find their slice empty, and every read, scan and feed must sum the slices. |
| A sequencer, or resolvers that check reads | Argued only. A floor is a read, so transfers on a hot account wait in a chain or abort. |
| Preparing in each range | Argued only. It saves two commits of three, but is a rewrite, and its hot keys would need allowances too. |

The prototype was not fit to keep. Twelve nodes did 2.0 to 2.4 times what three did, on one machine where four separate clusters did 2.3 to 3.1 times one.
Its p99 at 50,000 a second was 80 to 145 ms, against 71 to 103. Gets of a hot account starved for 8 s at saturation. It never ran beside feeds, backups or a salvage.

## The rules

An add is *quiet* if its transaction does not test, return or record the counter's value. A floor is allowed. A total must wait for every undecided add before it, so totals keep exclusive locks.

1. **Sharing.** Quiet adds may run under an *add lock*. Several sessions may hold one on a key. Add locks and any other lock or plain write exclude each other.
   A session has one lock on a key, and is refused if it asks for the other kind. Quiet adds commute, so the order of Commits is still a serial order.
2. **Allowance.** A Lock says how much it wants to take, and its highest floor. The range grants no more than the counter can spare: its value with the deferred adds,
   less the other holders' positive allowances, less the highest floor of any holder. That may be negative. A copy of the Lock changes nothing.
3. **Fitting.** A debit runs only if the batch's running sum stays within the allowance, and the lock has its floor. An allowance can prove success but never failure.
   So a debit that does not fit is not declined. It waits for another lock, and in the end for an exclusive one.
4. **Deferring.** The part holds deltas with their timestamps. Its Unlock raises the closed timestamp and *defers* them, since an earlier holder may still write beneath them.
   Every Unlock, even a bare one, turns into versions those at or below the earliest remaining grant, one version for each timestamp. R28 counts add locks, so feeds and backups need no change.
5. **Answering.** A deferred add counts as applied for R30. It goes with its key (R31), and a salvage makes a version of it. If the answer waited for the version, one lost home would stop the fee account.
6. **Current reads.** A get is answered at a later grant only if the key had no lock just before that grant. Today's rule, which takes any later grant, is wrong here.
7. **Repeats.** An add lock's grant says nothing about the first call, whose lock may still be there. A repeat lets its add locks go, and is answered once the key has no lock older than the record.
8. **Receipts.** Each deferred add keeps the grant under which it was made, and its version keeps that too. A request's record lists that grant for each key that it added to under an add lock.
   R30's audit and R32's proof look for the timestamp *and* the grant.

## Why receipts

Today the audit and the proof look for a version at the transaction's timestamp. That is sound because nobody else can write there. Under add locks two sessions can choose one timestamp.
If a salvage or an old disk then loses one's part, the other's add passes for it, and a caller is told that a lost payment was made. The model finds such a state in 16 moves.

| option | why not |
| --- | --- |
| Look for the timestamp alone, as the prototype did | It is the fault above. |
| Compare the amount too | Fees are often equal, and a shared version has only their sum. |
| Give each session its own timestamps, by their low bits | Sessions are unbounded and are named by different homes, so someone would have to hand out the bits. Timestamps would also leap. |
| Have the range remember the grants that it dropped | A range that comes back from an old disk does not know what it has lost. The evidence must be of what did apply. |
| **Store the grant with the add** | Chosen. Each Lock raises the closed timestamp, so a grant names one lock on a key, and a part applies whole. |

It costs a record eight bytes for each such key. Receipts last as long as the history, and a backup leaves them out. So in a span that is in doubt, a counter's latest version no longer vouches for an add.

## What was built

| question | chosen | and not |
| --- | --- | --- |
| When do transactions spread? | When the first coordinator's batches are large for 0.3 s, unless its rounds are very slow. | Always. That takes 1.6 times the CPU at 5,000 a second for the same latency, and has scans and exact reads meet add locks for no gain. |
| Where is a receipt? | In the version's nonce, which a transaction had no use for. A second session's at that timestamp is a record. | A new format of versions. |
| What becomes of a key that is absent, or nearly empty? | A lone Lock gets it exclusively, in the same step. So most declines take no further round. | A refusal, as in the prototype. |
| Who waits for a busy key? | Only the first coordinator has a place in line. Another waits for about three rounds, and then sends the transaction back. The client remembers the key for 0.1 to 1.6 s. | A second, exclusive session. All adds to the key then stop for each of its turns. |
| What if most transactions have a contended key? | The client stops spreading for a minute, and [later at first for a second](../runs/transfers-on-many-machines.md#what-was-serial). | Going on. That gained a tenth on separate cores, and seemed to lose where the nodes shared theirs. |
| How does a get find a gap? | It claims the key at once, and that keeps out only locks that would join another. | The prototype's claim after 10 ms, under which gets starved for 8 s. |
| Where do deferred adds wait? | In records of 256, of which a full one is written again only when it loses some. There are 512 at most. | Records under their key, which every replica would read for each Lock. |

## Measured

One virtual machine of 32 cores and one disk ran everything, with fsync and no compiler profile. There were a million Zipf accounts in 24 ranges, and each figure is one run of 4 s on a new cluster. No answer was wrong, and no transfer failed.
The processors waited 0.1 to 3 s for their host in each minute. Where there are two figures, the first is from before the allowances and the choice of node were changed. † marks runs beside a second cluster.

| three nodes of four cores | one coordinator | spread |
| --- | --- | --- |
| the peak, a second | 77,100, 69,400 | 102,000, 104,900 |
| the same, as the machine's first run | 43,800 | 53,500 (and 82,700 as its second) |
| CPU for a transfer there, µs | 74, 82 | 93, 94 |
| the peak with a fee | | 102,400 |
| the peak in 1,000 ranges † | 42,800 | 67,000 |
| the peak with a fee and statements †, on even accounts | 25,200 | 54,900 |
| the same on Zipf accounts † | 28,700 | 31,800 |
| p50 and p99 at 50,000 a second, ms | 38 and 109, 43 and 86 | 20 and 88, 19 and 69 |
| the longest transfer there | 123, 97 | 183, 156 |
| p50 and p99 at 40,000 in 1,000 ranges † | 128 and 247 | 84 and 226 |
| p50 and p99 at 5,000 †, with spreading forced | 10.8 and 24 | 9.9 and 25 |
| p99 of a get and of a decline †, at 65,000 | 81 and 379 | 79 and 162 |
| the same †, at 55,000 and at 70,000 | 72 and 161 | 73 and 182 |
| the longest transfer when the busiest coordinator is killed †, at those rates | 1,140 | 884 |

| two cores a node, spread | 3 nodes † | 12 nodes |
| --- | --- | --- |
| Zipf, with a fee | 50,700 | 73,900, **42,100** |
| even, with a fee and statements | 30,100 | 58,600 |

The second run of twelve nodes on Zipf had [a bug](../bugs/bug-backlog-kept-other-coordinators-out.md), and the first node ran 44% of its transfers. The first run forced spreading from the start, and gave that node 31%.
Separate machines were not tried. Whatever needs a nearly empty busy account still runs on one node, and this benchmark's busiest accounts often are.

These were wrong guesses, or gained nothing:

- A quarter of the spare for each holder left nothing for the later ones. A holder now gets its batch's net need, and a sixteenth of the rest.
- A lone Lock became exclusive while the spare was under half of its batch's debits. The busiest account then hardly ever left the first node.
- A round that waited only for its steps with Locks took 6.8 ms at the median, at 5,000 a second, against 6.2. It was one condition in `launch`, and was not kept.
- `legacy.Unlock` was suspected of what has been lost since ef3e152a, and is one branch. That commit still peaks at 89,300 with one coordinator, against 69,400. Each record has since gained its keys in full, which is a sixth of what is logged. That was not tested as the cause.

### The stalls

Probes logged whatever was slow on any node, at 50,000 a second. A step counts as slow from 15 ms on.

| | share of all the time | of the time with a slow step | the same with the data in memory |
| --- | --- | --- | --- |
| Go's collector, once on each node, for up to 122 ms | 6% | 49% | 47% |
| the log's upkeep, which fills new segments | 23% | 60% | 48% |
| a sync of 5 to 9 ms | 6% | 37% | none |
| the engine's checkpoint | 5% | 31% | 52% |

Some step was slow for 6% of the time, and for 2% in memory, where the p50 was 9 ms and the p99 41. They overlap, so the shares add up to more than all.
The collector stands out most. A node allocates about 8 KB for each transfer, mostly in copies of the Commit and in the engine's blocks, so it collects every few seconds.
Even so the median is 19 ms, since a transfer waits for three commits and half a round, on one disk that three nodes share. A p99 of 25 ms needs fewer commits, as preparing in each range would give.

## What the simulator found

The model had passed all of these. [Tickets](tickets.md) have since replaced what was done about the first three.

- **An add went beneath one that had been acknowledged before it was sent**, in 5 of about 200 seeds. It had used a lock that another transaction had asked for earlier.
  That is still serializable, since adds commute, but a feed would show them in the wrong order. A lock now serves only those that came before it was asked for, and a copy of a Lock serves nobody.
- **Two adds that were under way at once committed in one order, and had their timestamps in the other.** A write and a get of another key, on a clock 2 ms behind, showed which came first.
  No current read can see the state between them, so every answer is strictly serializable. To prevent it, the later one would have to ask the counter's range again once it had all its other locks, which is one more round. The guarantees now say so.
- **An add went beneath one that had committed, but had not been answered**, in seed 71,000,000,094 alone of 175. [The oracle was wrong](../reviews/changed-fault-tests.md#an-add-beneath-one-that-had-committed).
- **After a salvage, one dropped add lock made every later payment on its key "outcome unknown".** The design had called that safe but wide. Its mark now names the grant, and doubts only the adds with that receipt.
- **A plain write waited 78 ms among four sessions**, since one of them took each gap before it. Its claim now keeps out every Lock.

With spreading forced, these storms of real clusters each passed once: `bank-spread`, `bank-load-spread`, `salvage-reboot`, `salvage-two-of-five`, `feed-copy`, `backup`, `wide`, `span-queues` and `seam-chaos replay`.

## Not done

- While one node coordinates it takes no add locks, so a lost home still stops a fee account at light load. To take them always is one condition in `Service.spreading`, and would put them under every storm.
- Behind a lost home, the first coordinator's own adds to a key wait too, if one of its transactions needs that key's exact value.
- A transaction whose busy key is contended goes to the first node, and not to one chosen by the key. One with two such keys would stop both nodes in turn, as [a trial](../runs/transfers-on-many-machines.md#a-keeper-for-each-contended-key) confirmed.

## The model

`internal/testing/model/sessions` was extended, from two keys and two sessions to three of each. Its 13 earlier scenarios visit exactly as many states as before, 836,333 in all.
In every state it now also checks each call against the balance at its Commit, the floors in the history, and that an add's receipt is there if and only if the add has applied.

| scenarios | by default | states | more with `-long` | states |
| --- | --- | --- | --- | --- |
| exclusive locks, scans and spans | 13 | 836,333 | | |
| exclusive locks, with floors and a third key | 2 | 50,917 | 12 | 25,103,202 in 9 |
| add locks | 15 | 1,282,603 | 2 | 26,648,911 in 2 |
| [computed keys](computed-keys.md) | 3 | 287,077 | 1 | not known |

The last column counts only the searches that were run to their end. These were not, and had broken no check when they were stopped after seven minutes:
"a fee repeated and reshaped", "a payment repeated at another node", "lines from two sessions", "rivals".

It has 72 guards, and a check fails without each: 43 for exclusive locks, 24 for rules 1 to 7, two for receipts and three for computed keys. The default run took 23 CPU-seconds. `make model` runs the long ones.

It leaves out these things.

- A search stops once a timestamp passes 14. Amounts are 1, and floors are 0 or absent. There is no overflow, and no key that is absent or is no counter. Such keys should get no add lock.
- Only two of the keys split and merge. Homes are not at keys, so a planted mistake simply loses one. Adds share a version within a batch only under an add lock.
- No lock is really dropped and then audited. The audit's question is asked in every state instead. Old history is never collected, and nothing is restored from a backup, so what a backup does with receipts is open.
- It shows that nothing deadlocks, but not that nobody starves, which was the prototype's worst fault. The simulator tests that.
- It lets a call use any lock that its session has, and has no limit on deferred adds.
