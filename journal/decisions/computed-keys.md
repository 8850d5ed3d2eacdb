# Keys that hold a sequence number or the commit time

## The problem

A statement should come out of a scan in order. Only a line's value could hold its account's sequence number, and in one trial 145 of 200 lines were out of place.
The key should hold the number, or the commit time. But a transaction locks its keys before it runs, and it learns those only as it runs.
It must also not overwrite a line. A counter that is deleted or imported starts its numbers again, and an append-only certificate could aim its own counter's numbers at another's statement.

## The options

Only the last was built, so the costs of the others are estimates from the code.

| option | what is wrong with it |
| --- | --- |
| Let the account's lock stand for its lines | The lines' range knows of no lock, so its resolved timestamp moves on. A line then lands beneath it, and a feed or a backup misses it. The model shows this. |
| Write under a fixed key, and rename it later | Readers and feeds see both keys. |
| Lock the prefix's tail, as a transaction's span | This was the first choice, and `lines_test.go` models it. But spans go through parties, of which a caller has 32 in a round. That is a few thousand payments a second. |
| Lock the tail with a slot of its own, which transactions use in turn | It needs puts in a span's part, a part that a split divides while its slot is locked again, and a piece in doubt for each such lock that a salvage drops. Worst, to see that the key is new, the range must seek backwards through every level of its tables, with no filter, while it applies the entry. |
| **Guess the key, and lock it like any other** | Chosen. |

The first design had turned the last one down, for two reasons that proved wrong.

- *"It holds a hot account for one more commit."* A hot account's version is known from the last batch, so its lines are locked in the same round as the account. Only a cold account pays, and nobody waits for that.
- *"For a time it is circular, since the Lock raises the timestamp."* Any timestamp above the grants will do. A grant is taken when the leader proposes, and comes back a commit later.
  So a time that is one step ahead of the clock is above the grant, and has passed by the time that the transaction runs.

## The rules

1. Each draft goes through the waiting transactions in the order in which they will run, and forecasts each key's version and last timestamp. From those it guesses the computed keys, and asks for their locks with the rest.
2. A transaction computes its keys again as it runs. It may use any such key that the session has locked, so a decline leaves the next number to the next payment. If one is not locked it does not run, and keeps its other locks.
3. It takes the time that was chosen only if that is above every grant and use of its keys, and not far ahead of its ranges' clocks. After a wrong time it goes by those clocks, and its lead doubles, up to 200 ms.
4. A key that has a value declines it, as does one that it would write twice.
5. Its outcome lists the keys, so a repeat returns them, and R32's proof asks about them.

No range, stored lock or part has changed, so R25 to R33 hold as they did, and the model of sessions covers it. [A model of the guesses](../../internal/testing/model/guesses/doc.go) lets two sessions lock any keys and choose any time. It has 1.4 and 1.6 million states, by number and by time, and each of seven guards is needed. It found nothing new. `TestStatementsComeOutInOrder` puts it through the simulator's storms, and the `replay` storms through real ones.

A number takes 19 digits, so that a program can make the bound of a scan from a timestamp with no padding.

## Measurements

Three nodes with TLS had four cores each, on a 32-core machine whose processors waited under half a second for their host. A payment is two adds on 100,000 Zipf accounts under a request ID, and a line with the balance for each side.
These are three runs of only 1 s, by a driver that is not in the repository. It checked the sum of the accounts and the number of lines.

| the lines' keys | a second, from Go with 1,024 in flight | p50 of one at a time, ms |
| --- | --- | --- |
| no lines | 37,400, 42,400, 32,500 | 3.3, 3.0, 3.5 |
| no lines, but a ceiling and a deadline | 41,000, 41,700, 42,300 | |
| named by the caller | 24,600, 28,000, 22,500 | |
| by sequence number | 21,100, 23,600, 18,100 | 4.0, 4.1, 5.0 |
| by commit time | 27,800, 23,100, 20,000 | 2.3, 2.4, 3.2 |

Numbered lines with 256 in flight made 11,600, 14,700 and 17,300 a second over gRPC, and 4,900, 10,200 and 11,600 over HTTP. The first of those had a p99 of 376 ms, which was not traced.

## What is left

- A transaction with a computed key may name no span, since the key could fall in its own piece.
- If text that differs follows the number, one payment's key is of no use to another. Each decline then costs those behind it a round.
- A time in a key keeps its transaction from sharing a version of a hot counter, and from add locks.
- If leaders take over 200 ms longer than usual to propose, lines by time wait while other transactions go on.
- A cold account's version could be remembered after its lock has gone, which would save its round.
