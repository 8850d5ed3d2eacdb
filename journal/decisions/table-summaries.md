# Filters and indexes for data far larger than memory

Each table has a Ribbon filter, of which memory holds as many columns as there is room for, and an index of about 10 bytes a block.
They replace the key filter, and let the direct table reader answer for request IDs and deleted keys too.
An uncached account costs one read of a block, and a new key or request ID costs none, until the data is so large that the filters must shrink.

> With [value files](value-files.md#memory-and-time-to-start) the indexes take a fifth as much, and idle tables keep two columns.

## The problem

The key filter had a fixed size, and was rebuilt by reading every key. The direct table reader kept Pebble's own filters and indexes, about 1.3% of the data,
and declined for every table beyond its share of memory. Request IDs never went through it. Pebble's iterator then loads a table's whole filter and index to answer for one key.

`BenchmarkLedger` ([how it works](steady-state.md)) showed it, with 6 million accounts and caches cut to a twelfth, which makes the data 40 to 55 times a node's memory.
The memtables kept their size, and all files were in the page cache. Single runs, in turn, on 4 cores of a shared machine:

| | CPU µs a request | lookups left to Pebble, a request | a worker's round, p99 (µs) |
| --- | --- | --- | --- |
| before (`4c569aa`) | 71.5 | 0.66 | 3,648 |
| **after** (`e786949`) | 31.5 | 0.12 | 1,406 |
| before, with request IDs | 148.3 | 1.24 | 9,561 |
| **after**, with request IDs | 39.4 | 0.10 | 1,857 |

What is still left to Pebble there is keys that changed since the last flush, and have already left a cache that is much smaller than a memtable.

## The arithmetic

At 50 times `node.memory`, with entries of 190 bytes, all of a node's memory is 30 bits for each entry. A quarter of it is 7.6 bits, for both the filter and the index.

| Option | Why not |
| --- | --- |
| Pebble's Bloom filters and indexes, cached | They take 10 and about 10 bits for each entry. What does not fit costs a read of 100 KB or more. |
| Filters cut into pages, loaded on demand | A missing page costs a read, which is what the filter was to save. |
| A Bloom filter with fewer bits | Its size is fixed when the table is written, and it needs 1.44 bits to halve its mistakes. |
| Sorted fingerprints, cut short | They can shrink, but cost 2 bits for each key before the first is of use. |
| **A homogeneous Ribbon filter** | Chosen. Each column takes 1.125 bits for a key and halves the mistakes, and any number of them may be dropped. |

Only the first and the last were built. The filter is about 100 lines of Seam's own, since the columns must be separable. Building it is about 8% of a compaction's CPU.
Pebble cannot use it, and is told instead, by a property of each table, which tables to skip.

Large levels get fewer columns than small ones, and so do tables that are seldom asked. `TestLookupsStayCheapWithFarMoreDataThanMemory` and
`TestFiltersAreWidestWhereTheyAreAsked` count the blocks that a lookup reads, with data 50 times the memory:

| | blocks |
| --- | --- |
| a new key, or a new request ID, with four levels of like size | 0.28 to 0.29 |
| a new key, in one level of smaller entries | 0.25 |
| the same, once it has been seen that new keys fall in a twentieth of the keyspace | 0.001 or less |
| an account that is in the lowest of four levels | 1.18 |
| an account with a version in each of the four | 1.00 |

So **at 50 times, with new keys spread evenly, about one in four still costs a read**. By calculation, 12 columns fit up to about 24 times.

## One read for an account

A lookup cannot stop at the first table that has the key, because a compaction may move a newer version below an older. It used to read them all.
Each block now records its latest timestamp, and the index keeps one byte for that, so a block with nothing newer is not read.
A table's latest timestamp would not do: keys elsewhere in it have usually come down later.

## With everything cached

The cache of versions used to have half of the engine's memory, and Pebble's block cache three eighths, which lookups did not use. The cache of versions now has seven eighths, less what the summaries
take. It yields by skipping the end of its ring, so nothing in it is lost.

| | before | after |
| --- | --- | --- |
| CPU µs a request, 6 million accounts, three pairs in turn | 18.1, 16.9, 16.2 | 14.1, 15.7, 14.4 |
| a worker's round, p99 (µs) | 1,328, 1,112, 554 | 358, 516, 1,216 |
| CPU µs a request, 30 million accounts, one run each on two machines | 12.5 | 9.5 |
| a worker's round, p99 (µs) | 568 | 225 |

The three pairs also differ in running one compaction at a time, and a build shared the cores of the last run. The same binary moved by a fifth between machines and minutes, so the size of the gain is uncertain. **Loading is slower**, by about a sixth in most pairs, and by nearly half in the worst:
a new key now asks a filter on each level, where the key filter took one look.

## Bulk work and the page cache

Compactions, sweeps, exports and long scans read with `RWF_DONTCACHE`, and with the kernel's read-ahead off. On the machines measured it was set to 8 MiB,
which a request's read could have to wait behind. Three variants ran in turn on each of six machines, with 12 million accounts, 3 GB of tables and about 0.8 GB of page cache:

| range of six runs | reads from the disk, a second | CPU µs a request | a worker's round, p99 (µs) |
| --- | --- | --- | --- |
| before | 7,791 to 8,809 | 20.1 to 27.0 | 1,163 to 2,956 |
| **after** | 6,803 to 7,235 | 19.3 to 22.1 | 1,111 to 2,126 |
| after, with ordinary reads for bulk work | 6,533 to 7,123 | 17.1 to 25.9 | 856 to 2,690 |

**That showed no gain from the flag or the smaller reads.** Those disks answer in 0.1 ms whatever else they do, and the kernel already keeps pages that are read twice ahead of those that are read once.
Both stay, for disks with less bandwidth, where they were not measured.

Tables that are written do pass through the page cache. Dropping them was not built: they are where a busy account's blocks move to, and a node cannot easily tell
whether the machine has room for them.
