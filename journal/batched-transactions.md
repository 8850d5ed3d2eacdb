# Transactions in batches

[Locks in the ranges](locks-in-the-ranges.md) has the ranges' side. This is the coordinator's: package `kv/coordinator`, and how transactions reach it.

## The problem

With [votes and decisions](transactions.md), a transfer took five steps, 2.7 log entries and 15 writes to each replica's engine. Three nodes of four cores
carried 26,000 to 32,000 a second, and PostgreSQL with a client that batches carried more on a tenth of the CPU. Hot accounts needed reserved adds,
ages, bars and standing aside, and each of those had had bugs.

Now one node locks the keys of all its waiting transactions, runs them in memory, and commits them with one entry.

## Measured

See [performance.md](../docs/performance.md#transfers).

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

**A commit's time was first averaged over every late step.** A range that returned with a hundred steps would have doubled it a hundred times. One step of each round counts.

## What is left

- **Under load, a home that loses its majority keeps one batch's keys locked**, and a house account is in every batch. Give a cluster of five nodes or more five replicas.
- **There is one coordinator.** Several can run, and are safe, but nothing spreads transactions over them.
- The oldest transaction may hold all its values at once: 192 MiB if it reads 128 of the largest. Others share 32 MiB.
- Two transactions that only read one span take turns. They used to share it.
