# A faster round, with the same protocol

## The problem

Three nodes of four cores peaked at about 65,000 transfers a second, and [overlapping the rounds](overlapping-rounds.md) had lost. So each phase of a round was timed.
These are milliseconds for a batch of about 3,500, in the run with the median rate.

| phase | who works | before | after |
| --- | --- | --: | --: |
| run the batch, and send the Commit | the coordinator alone | 10.6 | 6.1 |
| the Commit, of about 1 MB | the home's three replicas; the coordinator prepares the next round | 8.7 | 11.7 |
| make and send the steps | the coordinator alone | 11.9 | 2.7 |
| unlock and lock | six workers; the coordinator takes their answers | 23.9 | 17.5 |

A profile of all three nodes gave the workers 43% of the CPU and the coordinator 14%. Faulting in a new node's memory took about 10%, and so did flushes and compactions.
**Both the workers and the coordinator mostly waited for memory.** Decoding, planning, fingerprints and answers were already on other goroutines.
But a round's transactions and slots are many times a core's cache, and the coordinator passes over them ten times. A worker looked up a step's keys one after another.

## Each change by itself

`BenchmarkRound` times the coordinator alone, in nanoseconds for a transfer. Each row adds one change, and is the median of three runs on four shared cores. Runs differed by up to a third.

| | run | prepare | send | take answers | |
| --- | --: | --: | --: | --: | --- |
| before | 2,425 | 2,535 | 2,453 | 1,250 | |
| prefetch ahead of each pass, and admit only what one batch holds | 1,097 | 2,236 | 1,564 | 799 | kept |
| an index in place of the map, with hashes from the callers' goroutines | 1,116 | 1,524 | 1,165 | 839 | kept |
| sort by eight bytes of the keys at a time | 1,211 | 1,586 | 1,277 | 964 | **lost** |
| make a full round's steps during the Commit | 1,142 | 2,374 | 20 | 933 | kept |

The ranges wait for "run" and "send". Steps are made early only if the round is full, since otherwise whoever came during the Commit would miss it.
They are sent only once the Commit has succeeded, so no message has changed.

On the ranges' side:

| change | without | with | how it was measured | |
| --- | --- | --- | --- | --- |
| read a list's items in place | 182, 195 µs | 121, 126 µs | `BenchmarkCheck` | kept |
| prefetch a step's keys, 16 at a time | 14 µs a transfer | 7 µs | the engine's lookups and cache in one profile each, prefetching included | kept |
| commit and answer after each 16 KiB that steps write | 73,500 a second | 85,300 | one pair of runs at the peak | kept |
| send a round's steps together | 7.8, 8.4, 8.1 ms | 7.4, 7.5, 7.5 ms | the p50 at 5,000 a second | kept for small steps |
| followers give way to the worker's next round | 89,400 a second | 90,700 | one pair at the peak | dropped, and [brought back](#waves) |
| followers apply steps at once, and never late | 74 µs of CPU, and a p99 of 68 ms | 87 µs, and 73 ms | one pair at 50,000 a second | likewise |
| three workers on four cores | 91,200 a second, and a p99 of 100 ms | 98,600, and 106 ms | one pair at the peak, and one at 50,000 | not taken, as it was not tried on the ledger |

Three smaller changes were not measured apart. An Unlock decodes its lock once, the local store shares a step in place of a copy, and the log keeps a buffer that holds a Commit.

The sort is in "coordinator: find slots by a hash that callers have made, and try a sort by words", and the next commit removes it.
The followers' two are in "store: apply steps in pieces (trial)", and "store: keep the pieces, and let followers apply as before" removes them.

## Measured

`bench/transfers.sh` ran for 4 s with 8,192 under way, and no compiler profile. The builds alternated on a quiet 32-core machine, with two clusters side by side but for the last row, which had 20,000 accounts.
The new build still had the followers' two changes. The CPUs waited 0.3 to 0.7 s for their host in each minute, and 4.3 s in the new build's second. No answer was wrong.

| | before | after |
| --- | --- | --- |
| the peak in 24 ranges | 44,900, 65,300, 67,700 | 91,200, 85,300, 90,700 |
| CPU for a transfer there, µs | 134, 77, 76 | 66, 71, 65 |
| the peak in 1,000 ranges | 55,200, 58,800, 61,000 | 73,800, 62,400, 65,400 |
| p50 at 50,000 a second, ms | 392, 32, 31 | 24, 26, 23 |
| p99 there | 2,445, 114, 92 | 73, 100, 77 |
| p50 at 5,000 a second | 7.5, 8.6, 7.7 | 7.4, 7.5, 7.5 |

## Waves

At 5,000 a second a Commit took 0.7 ms, but a round of steps 2.3. A busy worker gathers work until its last write is durable. So each store logged its own leaders' entries first, and the other stores' appends a sync or two later.
A worker whose calls are all steps now does not gather. The first plain call ends that, so the ledger is served as before.

These are three alternate runs on a noisier host. Its CPUs waited 3 to 14 s a minute in the first column's runs, and 14 to 92 s in the second's. Followers applied late in both.

| | gathering | not in a wave |
| --- | --- | --- |
| p50 at 5,000 a second, ms | 6.9, 7.7, 7.7 | **6.6, 6.2, 5.9** |
| p50 at 50,000 | 428, 31, 30 | 60, 31, 36 |
| the peak, with 16,384 under way | 48,800, 82,000, 82,300 | 66,700, 81,900, 84,200 |

**Dropping the followers' two changes was a mistake.** Neither had gained much by itself. But with neither the ranges took 22 ms of a full round in these runs, where with both they had taken 17 to 18.
Together they move the followers' work into the time in which the coordinator runs its batch. Both are back, and apply only in a wave. That reading compares two hosts, and was not confirmed side by side.

## Transactions beside scans

`scripts/scanload -mixed` ran for 5 s with two scanners, on five nodes of four cores with ranges of 32 KiB, in the same runs. A coordinator needed over two rounds of steps for each batch.
A fenced Lock backed off past the end of its fence, and its transaction then had to ask for its other keys again, by when the next fence had come.

| | ops/s | transactions' p99, ms | scans a second | their p50, ms |
| --- | --- | --- | --- | --- |
| gathering | 1,922, 2,900, 2,425 | 113, 70, 88 | 98, 130, 120 | 20, 15, 16 |
| not in a wave | 1,888, 2,582, 2,597 | 175, 91, 80 | 103, 130, 115 | 17, 15, 18 |
| and a fenced Lock backs off only after eight refusals | 2,267, 2,360, 2,998 | 94, 63, 50 | 99, 96, 114 | 19, 22, 18 |
| and a fence that kept out only Locks costs three times its length in rest | **2,850, 3,291, 3,210** | **36, 34, 37** | 88, 91, 94 | 20, 20, 20 |

The last row is kept. It is a trade-off: reads of three keys fell from about 700 a second to 430, and their median rose from 10 to 17 ms. A slow scan of ranges that only transactions write to also rests longer, up to the usual second. The third row's gain is within the noise.
Such reads could join the batch in place of fencing. That was not built, since they would then depend on the coordinator and its home.

## What is left

- **The p99 at 50,000 a second is four times its target.** A round there takes 11 ms, and a transfer waits for two. The stalls that make the tail were not traced.
- A Commit carries each journal entry and every key in full, and is copied about ten times on its way. A smaller one needs a new format.
- One coordinator still takes turns with the ranges, so more nodes shorten only their half of a round.
