# The disk in the steady state

[Six minutes of the main job](../runs/six-minutes-with-runs.md) nearly filled the disk, and stalled writes for 3 s. Dead values are now bounded, sweeps cost half as much, and workers no longer pass swept keys.
**The write p99 and the disk's bytes still miss their targets.**

## How it was measured

*The short job* has the real rate and buffers, a quarter of the accounts and a quarter of the history. So three minutes have as many generations of garbage as twelve of the real job. Another file took all but 4.5 GiB of the disk at 125 s.

    bench/job.sh large --accounts 14000000 --duration 180s --faults none --set history.keep=30s -- --settle 5s

It ran once before the changes and once after, on a quiet machine of 32 cores, and waited 6 and 86 s for the host. The second run also had the trial of pacing, below.
Both builds recorded every sync, and the stacks of any worker that stood for 300 ms. They are on the branches `trial-disk-events` and `trial-disk-pace`, with `scripts/trial`.

## Why value files never shrank

| cause | how it showed |
| --- | --- |
| **Half of their growth is live.** Three quarters of the job's journal entries lie among the accounts, and are never archived. | By calculation they are 8.5 of a node's 17.5 MB/s. The earlier entry had 5.3. Only 4 to 5 MB/s died. |
| **A tally waited for an eighth of the store to be dead, or a third.** The free space counted only below 1.5 GiB. | At that rate it takes 10 to 25 minutes. The short job's first tally began at 178 s, with 1.8 GiB free, and took 22 s. |
| **Sweeps had a whole core, and fell behind.** | They took 1.4 µs for an entry, mostly to put blocks in Pebble's cache and take them out again. |

I had guessed that dead bytes were not counted. They were, but for one case: a busy store counted nothing for a wide clearing whose first entries had no pointers. It now guesses, slowly.

| option | |
| --- | --- |
| Count each file's dead bytes as sweeps meet its pointers | Not built. A file has no keys, so moving its last live values takes a pass anyway. It would spare one pass of two, and a count that was once too high must never free a file. |
| Tally during the pass that copies | Not built. The next choice would be a round out of date, which is the same as tallying half as often. |
| **Make the passes cheap, and take them sooner** | Chosen. Sweeps, tallies and copying use the [direct reader](direct-scans.md). A tally comes at a 16th of the store, or an eighth on a roomy disk, or at an eighth of the free space. |

A sweep also remembers its last search of the span deletes until the next edge of one. And a range that will be vacant within 30 s is not swept key by key because a merge has raised its threshold. Neither was measured by itself.

| the short job | before | after |
| --- | --- | --- |
| sweeps' share of a node's CPU | 11.8% | 6.4% |
| ranges swept a second, in the last minute | 35 to 81 | 91 to 121 |
| µs for an entry, with the waits for a processor | 1.3 to 2.2 | 0.6 to 0.8 |
| a tally, s | 22 | 9 |
| value files at 165 s and 180, MiB | 2,844, 3,136 | 2,902, 2,623 |
| stacks of workers that stood for 300 ms | 6 | 0 |
| write p50, p99, p99.9, longest, ms | 4.1, 25.8, 152, 536 | 4.2, 23.4, 96, 378 |
| µs an op | 33.7 | 33.2 |

Two tallies with the new rule cost less than one did. `TestBusyStoreKeepsItsDeadValuesBounded` holds the bound on a roomy disk, a half full one and a nearly full one.

### A long run of a scale model

Three nodes shared four cores, with their files in memory and buffers of 8 MiB. They had 600,000 accounts, 30,000 ops/s and 20 s of history, so eight minutes are 24 generations. No request failed, and no answer was wrong.

| a node's MiB, at second | 0 | 80 | 180 | 200 | 260 | 280 | 340 | 360 | 420 | 440 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| tables | 313 | 316 | 324 | 314 | 301 | 292 | 272 | 300 | 277 | 257 |
| value files | 137 | 208 | 310 | 254 | 315 | 289 | 350 | 305 | 364 | 343 |
| of those, known to be dead | 0 | 20 | 87 | 28 | 66 | 32 | 76 | 28 | 67 | 44 |

The dead values stay between 5 and 14% of the store, on a roomy disk. The troughs rise by 0.4 MB a second, and the entries that are never archived are 0.47 by calculation.
In the first 300 s the value files grew by 169 MiB. With the old rule and a shorter backlog they had grown by 231, and shrank once. So the old rule had a bound too, which was too loose for the job's disk.

## The stall

The figures of the old run say that one node stood, and not the disk. A thousandth of its writes is 54,000, and those were due within the stall's first 1.07 s. That is a third of the rate.

In the short job all three nodes' workers stood at once for 300 ms, with plenty of room, and later one stood for 1.4 s. Each was inside Pebble's iterator, stepping over deleted entries.
A clearing lists the first 2,048 entries of its span. An archived range that has been swept in part begins with up to a million deleted ones, and **nothing bounded those**. Any merge then waits for that worker, and holds up all the others.
A clearing or a span delete now reads at most 512 KiB into any table, which the indexes in memory can tell.

**That is the likely cause of the 3 s, and is not proved**: that run kept no stacks, and these were cut off above the iterator. They did not come back after the change. A late flush [can still hold up a node's workers](../runs/six-minutes-with-direct-sweeps.md#the-disk). Two other ways were closed:

- Gathering read its pointers again under the flusher's lock, and commits wait once a flush is 4 s late. That took up to 0.7 s even with the direct reader, and now comes before the lock.
- Below 3 GiB free, a worker may be the last to let go of replaced tables, and then evicts their blocks five at a time. Sweeps no longer fill that cache.

Little free space did not stall anything: the first run went down to 1.8 GiB, and its longest sync took 45 ms.

## Two syncs in flight

A small program had three logs of 40 MB/s with their copies, beside three writers and deleters of tables. The two ways took turns each half second, for 12 s.

| syncs in flight | from a record's arrival until it is durable: p50, p99, p99.9, ms | MB/s |
| --- | --- | --- |
| one | 0.63, 2.05, 8.9 | 303 |
| two | 0.82, 2.45, 10.6 | 316 |

Three logs already keep this disk busy, and a slow moment delays both syncs. So it was not built, and its proof was not modelled. It would need four shelves, and so a new format. A disk for each node might judge otherwise.

## Pacing

Replicas flush and compact at the same moments, since they take the same writes. In the short job, 6.6% of a log's time went in syncs of over 2.5 ms. A compaction was writing as 47% of those began, against 12% of all syncs; a value file 42% against 15%; and a deletion 22% against 9%.
In the second run three ways took turns of 3 s:

| | a sync's mean, by time, ms | time in syncs of over 5 ms | GiB of tables written | write p99 of the median second |
| --- | --- | --- | --- | --- |
| as it was | 1.49 | 5.7% | 11.8 | 10.5 |
| flushes and compactions rest 2 ms after each piece | 1.10 | 2.0% | 5.9 | 9.5 |
| and deletions rest 14 ms, with no sync | 0.92 | 1.0% | 7.1 | 9.1 |

The first row also did the work that the others had put off, so that overstates the gain. As built, a writer rested for 1 ms if the log was inside a sync. A flush aimed to end when the next buffer was half full, and hurried if anybody waited for it.
Compactions stopped resting at 12 sublevels, and deletions rested 10 ms until 256 MiB were waiting. They kept their sync, without which a file system with a journal would gather them up again.
A load of 2 million accounts on four shared cores took 25 and 24 s with it, and 26 and 25 without.

**At full size it gained nothing, and was taken out.** It took turns of 10 s through [six minutes](../runs/six-minutes-with-direct-sweeps.md), so that little work was put off:

| | a sync's mean, by time, ms | time in syncs of over 5 ms | GiB of tables written | write p99 of the median second |
| --- | --- | --- | --- | --- |
| paced | 2.09 | 10.3% | 22.5 | 15.1 |
| not paced | 2.08 | 10.1% | 24.2 | 14.6 |

So slow syncs follow how much is written, and not how evenly, at least at this grain. The commit "storage: have flushes, compactions and deletions give way to a busy log" has it, and "storage: take out the pacing of flushes, compactions and deletions" removes it.

## Garbage

28 of the second run's 180 seconds had a write p99 of over 20 ms, and up to 140, though no sync took over 32. That is about as many as the nodes had [collections](rarer-collections.md).
In a profile of a scale model, the lists of a sweep's deletions and of gathering's moves were 12% of a node's garbage, Pebble's block iterator 9%, and the log's shelves 2%. None of them allocates now. That was not timed by itself.
