# A current read of a few keys, without fences

## The problem

A program that read two balances with one `BatchGet`, beside 1,000 adds a second, had a p99 of 150 to 860 ms on busy cores. A transaction that read the same two keys
took 10 to 45. The read was a [sealed scan](scans.md), and a seal fails at any write to its *range*. So it fenced both ranges, and a fence that keeps writers waiting for over
5 ms makes the range rest for a hundred times the excess. The two keys themselves were almost never being written.

## The options

| option | verdict |
| --- | --- |
| Read the keys in a transaction, always. | A reader's certificate may not lock. It costs three commits, needs the coordinator, and does nothing for a small scan. It is kept as the second try. |
| Make fences as narrow as their spans. | The rationing has 19 constants already, and would need them for each span. Not built. |
| Have the seal look at its own keys. | The seal is judged on the worker, which may not wait for the disk. Old nodes would not do it either. |
| Take the largest closed timestamp, and ask each range whether its keys have been written since. | **Wrong**, though it was the first idea, and has only two rounds. One range answers, and is then written. A write that follows that one in real time lands in another range, below the timestamp, before the question gets there. The read shows the second without the first. |
| Raise all the ranges first, and then ask. | Right, in three rounds, but one busy key fails it, and a ledger has those. |
| **Read all, read the busiest again, raise the others, and ask about those.** | Chosen. The instant is that of the second read, so that piece may change as it likes. |

The last needs nothing new from a node: `if_unchanged` was there for provisional revisions, and `not_before` for high-water marks. So it also works against nodes of 0.3.
The busiest piece is guessed from the newest item that the first round shows. A wrong guess costs only the attempt.

Small spans whose keys are busy in two ranges still go to fences, and not to locks. A lock on a span is not rationed, and what many such scans would cost transfers was not measured.

## What it gained

Three nodes on one crowded machine had four ranges and 1,000 adds a second, half of them to two hot keys. Each kind of read ran 300 times a second for 8 s.
The old and the new client took turns against the same nodes, twice. Times are in ms.

| read | old p50 | old p99 | new p50 | new p99 |
| --- | --- | --- | --- | --- |
| two cold keys | 8.9, 1.8 | 199, 3.7 | 1.9, 2.1 | 4.0, 3.8 |
| a hot and a cold key | 15, 6.7 | 32, 966 | 3.0, 2.0 | 13, 4.8 |
| two hot keys | 18, 15 | 950, 32 | 6.8, 2.9 | 28, 6.4 |
| a scan of 8 keys in two ranges | 16, 17 | 33, 695 | 2.6, 2.6 | 12, 4.0 |

The adds' p99 was 2.1 to 3.8 beside the old reads. Beside the new it was 2.2 to 4.0 in the second turn, and 2.7 to 13 in the first, when the reads were slower too and other work may have had the cores.

**The cost.** A scan of up to twelve ranges that turns out to be large has spent one round, of at most 64 keys from each. One whose keys are busy has spent four, and an entry.
A scan of two idle ranges takes seven requests where it took six, and `TestScansAskNoMoreThanTheyNeed` now says so.

## How it is checked

`optimistic_test.go` runs the real code against a model of three ranges, through every order of its reads and three writes. Four mutants each take out one step.
The floor of the second read survived until the model had deletions, since without those the busiest piece is already late enough.
Half of the simulator's scans go this way, and are judged as before.

The simulator's first run failed 8 seeds of 200, and the oracle was wrong. It took the validating read for a current one, whose timestamp must follow every acknowledged write.
But that read answers as of the timestamp that it is given, and a span delete that found nothing had been acknowledged since. No key had changed. That read had never been simulated.
