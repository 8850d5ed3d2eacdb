# Storing versions, and finding them

## The problem

At the ledger's peak a node applies 150,000 writes a second, each of which first reads the version that it replaces, and
answers 130,000 reads, half of them 2 to 5 s old. The first engine (`c5c43b8`) kept each version under key and timestamp,
with Bloom filters on the key, and opened an iterator for each lookup. It spent 33 µs of CPU on a request, and three
quarters of that in lookups.

## How it was measured

`BenchmarkLedger` in `internal/kv/eval` is that traffic without Raft or the network: Zipf keys, 40% inserts, a new seed each
run, every answer checked, a real disk, and a sweep of all history at the end. It counts the CPU of the whole process.

    GOMAXPROCS=1 go test ./internal/kv/eval -run - -bench Ledger -benchtime 80000x

That is the benchmark as of `63e8855`. [steady-state.md](steady-state.md) has the present one, and what it led to.

The machine was shared, with load averages from 7 to 150 on 32 cores, and one binary's figure moved by 40% within minutes.
Runs made one after another told nothing. So variants ran at the same time, one thread each, and **only figures in one
column may be compared**. Runs are 8 simulated seconds from a cold cache, which overstates misses. They were made before
the stall in [engine-tuning.md](engine-tuning.md) was found, which held back some compaction in all variants.

## Options

- **Suffix**: every version under key and timestamp. A write is one insert; a lookup consults every level.
- **Bare key**: the newest version under the key alone, and the older ones beside it. A lookup stops at the first level
  that has the key; an overwrite is two inserts. It was built only as far as the benchmark needs (`59214fa`).
- **A cache of versions**, and **a census** (a filter of all keys), in front of either.

CPU µs for a request, 1 million accounts, 1 GiB of cache:

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| suffix | 19.7 | 24.5 | 24.1 |
| bare key | 17.6 | 22.6 | 23.1 |
| suffix, census | 16.9 | 24.7 | 25.5 |
| suffix, cache | 12.2 | 16.6 | 15.3 |
| bare key, cache, census | 11.8 | 15.1 | 17.2 |
| **suffix, cache, census** | **9.9** | **14.2** | **13.7** |

With 3 million accounts and 96 MiB, the proportions of 60 million in 2 GiB, suffix took 23.6, 28.7 and 28.5, and bare key
26.5, 32.5 and 28.9. Nothing here was run with 60 million.

The bare key wins until there is a cache, which takes away the lookups that it is good at and leaves it the second insert.
It also has a race that the suffix does not: a sweep that deletes a dead key's newest version can hit a new one.

## The cache

A cache of newest versions alone would not do. With these keys, about 70% of reads 3.5 s old ask for a key that has been
written since (by calculation). So versions are appended to a ring of bytes, each linked to the one before, with skew-binary
jump links for the house account's tens of thousands. Old entries are simply overwritten.

A key enters only when it is read, or a write reads it, so journal entries take no room. Clearing or installing a span
starts a new epoch for that span only, because a merge storm does it thousands of times.

- The ring first lived on the Go heap. It has no pointers, but it counts toward the collector's goal, so a node would have
  let garbage grow to its whole memory limit. It is now mapped apart. The CPU is about the same (heap 14.8, 17.0, 17.6;
  mapped 15.1, 16.7, 16.3).
- Huge pages seemed to save 30% in two runs made one after the other. Side by side there was no clear gain (15.1, 16.7, 16.3
  with; 15.3, 15.8, 19.6 without), and they would make an idle node hold some 200 MiB more. They are in `97f899a` and were removed.

## The census

An insert looks for a key that is nowhere, and no cache helps with that. A Bloom filter of all keys answers in one memory
access. I expected it to save a fifth. It saves 10 to 19% with the cache in the runs above, nothing without it, and nothing
in one earlier run (16.1 and 16.7 with, 15.4 without). Part of what the lookup cost was fetching the memtable's nodes, which
the insert that follows now pays for.

It is not stored. After a restart it is rebuilt in the background, half a million keys every few seconds, and until then
inserts take the slow path.

## What is left

About 1.1 allocations a request, down from 3.2; most are the item and value that a read returns. The CPU is spread over
inserts into the memtable, lookups that miss the cache, and flushes and compactions.
