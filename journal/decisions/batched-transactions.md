# Transactions in batches

[Locks in the ranges](locks-in-the-ranges.md) has the ranges' side. This is the coordinator's: package `kv/coordinator`, and how transactions reach it.

## The problem

With [votes and decisions](transactions.md), a transfer took five steps, 2.7 log entries and 15 writes to each replica's engine. Three nodes of four cores
carried 26,000 to 32,000 a second, and PostgreSQL with a client that batches carried more on a tenth of the CPU. Hot accounts needed reserved adds,
ages, bars and standing aside, and each of those had had bugs.

Now one node locks the keys of all its waiting transactions, runs them in memory, and commits them with one entry.

## Measured

`bench/transfers.sh`, with a million accounts on three nodes of four cores. The old protocol is 16a4e62d, with 2,048 transfers under way, and the new has 8,192.
They ran in turn, for 5 s each, with two clusters side by side on a quiet 32-core machine and no compiler profile. No answer was wrong.
The new build also has that day's faster engine, frames and request path, so **the protocol's gain by itself was not measured**.

| | old, a second | new, a second | CPU for a transfer, old and new |
| --- | --- | --- | --- |
| Zipf, 24 ranges | 21,800, 28,800, 29,600 | 68,000, 59,800, 61,100 | 354 to 472 µs, and 77 to 84 |
| a house account, 24 ranges | 25,700, 27,700, 24,300 | 64,000, 52,200, 56,500 | 270 to 318, and 73 to 83 |
| even, 24 ranges | 30,600, 32,800, 28,600 | 47,600, 44,300, 45,500 | 319 to 370, and 93 to 102 |
| Zipf, 1,000 ranges, at first | 15,700, 20,000, 17,500 | **379, 292, 220** | 517 to 647 |
| the same once that was mended, for 4 s | | 48,300, 51,000, 58,500 | 92 to 126 |
| even, 3 nodes of 2 cores, 500,000 accounts in 96 ranges | 15,000, 10,200 †, 11,200 † | 26,600, 32,500, 32,100 | 341 to 463, and 100 to 120 |
| the same on 12 nodes | 13,300, 25,700 †, 23,500 † | 39,500, 45,900, 47,000 | 691 to 1,307, and 143 to 239 |

† The machine's CPUs waited over 20 s for their host in that run, against 3 s at most in the others.

| offered, Zipf in 24 ranges | old | new |
| --- | --- | --- |
| p50 at 5,000 a second | 9.6, 8.5, 8.5 ms | 8.4, 10.0, 11.7 ms |
| p99 there | 16.8, 17.5, 14.3 ms | 19.1, 19.4, 22.4 ms |
| p99 at 50,000 a second | past its peak | 402, 1,686, 1,754 ms |

So batches stay. They carry 1.5 to 3 times as much on a quarter of the CPU, and **cost about 2 ms at light load**, where a transaction waits for the round before it.

The nodes use about five of their twelve cores at the peak. On a crowded machine the coordinator's one goroutine took 11 µs a transfer, spread thinly over cache misses,
and the ranges wait for two thirds of that. Sorting and joining the next round during the Commit moved a fifth of it out of their way, and changed the rate there by less than its noise.
The next steps are to run a batch while the last one's steps are in flight, and then to have several coordinators. The runs above had room for 8,192 in a round, which is now 4,096.

## Choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who coordinates? | The lowest store ID that answers and leads a range. Every client works that out alone. | The first range's leader gives agreement for free, but needs a second rule for when that range is lost, and a timeout for each lost range in a row. |
| Does a node that forwards also retry? | No. It passes back the failure of its one attempt. | Only the first sender knows whether an earlier attempt is in doubt. A forwarder's "forgotten" could otherwise be taken for a refusal, and the call be dated again. |
| Who reads a span? | The coordinator, in pages, at the piece's grant. | Checks in the range stopped its worker for 0.2 s over 500,000 keys, and were a second evaluator. |
| May a session's locks overlap? | No. Spans are cut around the transaction's own keys. | At first a key inside the session's span got the span's grant. A late copy of a span's Lock could then have given a grant under which the key's part never applied. |
| Does a repeat commit? | No. A grant later than the record's timestamp shows that the first call's part has applied. | The first model ran a repeat in a batch, which takes three commits. One closes `repeat-needs-longer`. [The later model](locks-in-the-ranges.md#the-model) has this shortcut. |
| How old is a call? | The older of two ages: the time that has passed at each hop, counted back from the range's own timestamp, and its caller's date against the range's threshold. | The coordinator's clock used to come into both. A node that had just started with a slow one took a call for younger than it was. Elapsed time alone would miss a wait in a socket. |
| Do adds that a statement records share a version? | Yes. `SequenceOf` orders them. | A version for each would give a house account millions, in a range that cannot split. |

## What failed

**Letting go of everything at the first "busy" livelocked.** Forty sessions that wanted the same two keys each got one, and gave it up: 12 of 40 committed in a minute.
Three changes cured that, and the simulator's tests were run after each.

| change | what then failed |
| --- | --- |
| A transaction keeps the locks of lower keys while it waits, and the holder's refusal is "busy" and not "fenced". | All forty commit. With three sessions and ten callers, 10 calls of 186 were late, since two sessions could alternate. |
| A range keeps its waiting sessions in order, and not only the first. | None is late. But a newcomer behind forty rivals got no turn in 4 s. Sessions that had asked once, and were now waiting for another key, held places. |
| A session has a place only once it asks again. | nothing |

**A home that was lost while its session was idle trapped the next transaction's keys.** The Locks were granted, and the Commit was then in doubt for as long as the
home was away. A transaction on sound ranges had never depended on another range before. Now an empty Commit goes with the Locks whenever the home has not answered for 50 ms.
A current read was tried as that probe, and passed: it is confirmed between stores, and says nothing of the range's own log.

**With a thousand ranges it fell to 300 a second.** A new coordinator learned of one range from each round's answers. Its transactions timed out, clients took them to a second node,
and two sessions with thousands waiting did little but refuse each other. It now takes routes from the node's directory, and a node that is not the first sends back a transaction whose key is busy.

**It did not get over the backlog of an outage.** A minute later it paid 700 a second, of 12,000 offered. Timeouts still spread the backlog over three coordinators. Reminders waited behind large
batches, so leaders kept ending live sessions. And transactions that had lingered took no room, so ever more were let in. Now a client leaves a node only if that does not answer,
a reminder is answered at once, a round is half the size, and what cannot finish in time is refused. Together those cleared the backlog in 10 s, and were not tried singly. On a busier machine the next run failed as before:
round trips took 300 ms, a reminder had 150, and a session was ended every second. A reminder now waits for as long as its node answers pings, up to 5 s.

**A commit's time was first averaged over every late step.** A range that returned with a hundred steps would have doubled it a hundred times. One step of each round counts.

## What is left

- **Under load, a home that loses its majority keeps one batch's keys locked**, and a house account is in every batch. Give a cluster of five nodes or more five replicas.
- **There is one coordinator.** Several can run, and are safe, but nothing spreads transactions over them.
- The oldest transaction may hold all its values at once: 192 MiB if it reads 128 of the largest. Others share 32 MiB.
- Two transactions that only read one span take turns. They used to share it.
