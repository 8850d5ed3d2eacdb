# Why the promise check runs out of time on a fleet

> Crowded ranges [now take turns by the clock](../bugs/bug-crowded-scans-and-transactions.md).

On 306 servers [the check](../runs/fleet.md) failed `recovery` and `sufficient`, and over half of its etcd transactions timed out.

The question was written before the machines were rented: **which of the check's requests time out under the full load, and when? Which node is busiest, and with what?**
Three nodes with as many callers had shown far fewer timeouts. Three minutes of the job on 102 machines answered it.

## Transactions and scans starve each other

The guess had been that each node coordinates its own transactions. That was wrong, and the etcd API has no part in it. These are the first 40 s, before any fault:

| on the check's own keys | median, ms | failed |
| --- | --- | --- |
| a put through the Go client | 200 to 930 | 1 to 17% |
| a get through the Go client | 6 to 41 | up to 1% |
| a get through the etcd API, which first gathers marks | 120 to 270 | up to 1% |
| a transaction through the Go client | about 2,000, which is the limit | 48 to 73% |
| one through the etcd API | the same | 68 to 84% |
| one that only reads, with a span, through the Go client | the same | 97 to 100% |

The commonest reason given was "scans have kept its keys". The busiest node was the gatherer, at 0.9 of a core, so no node was the limit.

**Nor is it the cluster's size.** The check has seven callers for each node, and aims at a fixed 2,500 requests a second on some dozens of ranges. A few callers slow down with the cluster, and two thousand do not.
Three nodes with the callers of 300, and links that take 3 to 6 ms, fail just as the fleet does.

A current scan needs all its ranges fenced and free of locks at once. A transaction needs all its ranges free of fences. Each range takes turns by itself, so with hundreds of each a second, few get all that they need.
Those that fail try again, with longer fences. Transactions with spans go one at a time, and hold back younger ones while they wait.

### What was tried

Each row is one run of 21 s on those three nodes, on two cores. The figures are of its last 14 s. Some transfers fail by design: 23% did in the calm row.

| change, by itself | put, ms | etcd reads of several keys that failed | Go transfers that failed | etcd transfers made |
| --- | --- | --- | --- | --- |
| none, twice | 517, 516 | 77, 77% | 53, 49% | 1, 0 |
| F: a scan whose caller has left still lifts its fences | 359 | 63% | 59% | 3 |
| H: a wait at the first visit does not lengthen the fences | 299 | 65% | 60% | 2 |
| A: a transaction passes fences once it is a second old | 483 | 90% | 27% | 0 |
| E: no new fence while writes have long been waiting | 271 | 79% | 58% | 2 |
| P: a scan takes its whole rest, whatever its deadline | 294 | 83% | 57% | 3 |
| all five | 280 | 96% | 33% | 0 |
| *at half the rate:* none | 486 | 76% | 56% | 1 |
| L: a scan waits out an old lock before it fences anything | 323 | 68% | 42% | 3 |
| G and P: all rests end on the same quarter of a second | 155 | 88% | 42% | 1 |
| L, F, H and P | 51 | 53% | 34% | 4 |
| **G, P, L and H** | 45 | 22% | 36% | 14 |
| the same at the full rate, twice | 124, 150 | 73, 75% | 62, 71% | 6, 3 |
| *at 15% of the rate:* none | 22 | 0% | 23% | 31 |

Leaving out the dying coordinators, the transactions with spans or the reads of the future did not cure it either.

**None was kept.** The best pays only below the check's rate, and makes a scan of busy ranges wait up to 250 ms longer in any cluster. They are in
"scan, admission, coordinator: trials of turns between fences and locks on crowded ranges".
The likelier cure is to let a small scan that meets locks ride in the coordinator's batch, so that the two no longer take turns. That was not built.

## `recovery` counts turns

`recovery` takes 64 nodes at a time. Each writes, counts the check's keys, and makes a current scan of the whole keyspace. A range rests for up to a second after a fence, so that is two rests for each 64 nodes, however well the cluster is.

| step | 306 servers, full load | 1,000 nodes, light load |
| --- | --- | --- |
| the count | 0.2 to 1.6 s | 0.3 to 3.3 s |
| the scan of everything, as a rule | 2 to 5 s | 1.3 to 3.6 s |
| the first 64 nodes had served after | 5 s | 3.5 s |
| all of them, which may take 30 s | 29.96 s, in 5 turns | 71 s, in 16 |

Two things were mended:

- A caller could join a relay's round only before its first visit, so it waited out two rests. The scan's instant is when its seals go out, so a caller may join until then, and the round seals no earlier than any of them needs.
  Both runs above have this. The 306 had taken 43 s, on other machines and with one destroyed.
- When a round ran out of its 5 s, each of its callers sealed the keyspace for itself. In the same seconds, scans took 8 s and writes waited for a second. A caller now asks the relay twice. Only the run on 306 has this, and one scan still took 9 s.

The first of those brought **a wrong answer**, which a second reader found within the hour. If the span had merged into one range, a shortcut read it with no seals, and so never shut the round.
A caller that joined after that read missed an acknowledged write. A shared round now always seals (`TestRelayOfASpanThatHasMergedMissesNoWrite`).

Sixteen turns cannot fit in 30 s while ranges rest so long. The check was left as it is, and 1,000 nodes fail it.
