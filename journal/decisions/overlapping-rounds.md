# Overlapping the coordinator's rounds

**It lost, and the coordinator still takes turns with the ranges.**

## The problem

At [the peak](batched-transactions.md#measured) the nodes use five of their twelve cores. The ranges idle while a batch runs and commits, and the coordinator idles while they lock and unlock.
The guess was that doing both at once would raise the peak by half. At light load it should have saved half a commit, since a newcomer's Locks need not wait for a Commit.

## The options

None changes what a step means. In both new ones, a transaction that waits for the last batch's Unlock keeps its other keys from younger ones.

| order | one turn |
| --- | --- |
| by turns | a round of steps, or else a batch and its Commit |
| Commit first | a batch and its Commit, and at once a round for the keys that it did not use |
| round first | the last batch's Unlocks with new Locks, and at once a batch of what the round before granted |

The commit "coordinator: try two orders in which a Commit overlaps a round" has both. "coordinator: take turns again, since overlapping lost on uneven accounts" removes them.

## Measured

`bench/transfers.sh` ran on three nodes of four cores, with a million accounts in 24 ranges, and 8,192 transfers under way at the peak. The orders alternated, with **only two runs each**, of 4 s.
The machine had 32 quiet cores, which waited 0.2 to 1.4 s for their host in each minute. The build had no compiler profile. The first and third rows ran side by side, and the last had 100,000 accounts.
No answer was wrong.

| | by turns | Commit first | round first |
| --- | --- | --- | --- |
| Zipf, a second | 46,300 †, 66,600 | 52,600, 53,300 | 60,800, 66,500 |
| even accounts | 49,700, 53,300 | 57,700, 56,700 | **66,000, 69,400** |
| Zipf in 1,000 ranges | 39,400 †, 59,300 | 42,600, 45,000 | 45,900, 48,700 |
| p50 at 50,000 a second, ms | **25, 24** | 76, 67 | 52, 62 |
| p99 there | **69, 56** | 264, 226 | 145, 244 |
| p50 at 5,000 a second | **8.0, 8.0** | 9.5, 9.4 | 9.0, 8.6 |

† The machine's first run. Its coordinator spent three times as long in system calls as in the second.

"Round first" gains 30% on even accounts. On Zipf it gains nothing that these runs can show, and doubles the median under load. Real accounts are uneven, so it goes.

## Why

These causes are argued from the profiles, and were not tried singly.

- **A hot key can be in only every second turn**, since its Unlock must follow its Commit. Three quarters of Zipf's transfers have such a key. They still need two turns for each batch, and each turn now lasts as long as the slower of its halves.
- **A cold key's Lock no longer shares an entry with the hot keys' Unlocks.** Ranges log up to twice the entries. In 1,000 ranges a transfer took 116 to 130 µs of CPU, against 90 in the better run by turns.
- **The coordinator's one goroutine is the next wall.** It takes 8 to 11 µs a transfer in every order: over a third to make the steps, a third to run the batch, and the rest to join and sort. So it alone allows about 100,000 a second.

To overlap with gain, a session would have to keep a hot key's lock from batch to batch. That changes R26 and R30, and was not built.

The p99 at 50,000 a second was 400 to 1,750 ms when batches were new. Nothing in the coordinator brought it down to these figures, and which change did was not traced.
