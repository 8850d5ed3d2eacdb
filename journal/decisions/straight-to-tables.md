# Straight to tables

## The problem

Each replica wrote every write to the Raft log, to Pebble's log, and into a skip list, from which a flush read it back. That was 2.6 of the 49 µs of an op.
Earlier entries turned down doing without Pebble's log, since a split or a merge must be durable in milliseconds (R18), and scans would have to merge many sorted runs.

## The design

- **A buffer** is an append-only log in memory, outside Go's heap, with a hash table for lookups and a list of leaves for scans. A leaf is sorted only when it is full or is read.
  It holds twice what a memtable did, in the same budget, so level 0 deepens half as fast.
- **A flush** writes a buffer as tables, cut where the last flush cut its own, and Pebble ingests them in one step. The ranges' progress records are in the same step.
- **A track** is one range's changes. Its plain writes are deferred. Any other change to it makes the whole track due, and the next sync logs just that, as a pack.
  The engine tells the two kinds apart itself, by the keys, so that no caller can forget to.
- **A quiet store packs everything** twice a second. Its logs are then truncated, and it restarts, as promptly as before.

What went away: the record of changed keys (64 MiB), since tables now change only by an ingest, and a buffer stays until they are listed. The copy that each scan made of its
span's buffered writes. And ingests that wait behind a memtable, which were how a running engine could wedge. An install flushes only if a buffer touches its span.

## Options that lost on paper

| | why not |
| --- | --- |
| log everything, but only when somebody syncs | Archival merges all the time, so that is the old log again. |
| put the urgent changes in Pebble's memtable under their own keys | A sealed buffer that is ingested later lies over them, and brings back what they deleted. |
| replay splits and merges from the Raft logs too | Start-up would have to order ranges by what they hand each other, and R18 would be a new protocol. |
| hand Pebble the sorted buffer as one large batch | It copies the buffer, and its log can only be turned off for all batches. |

## What it gains

`BenchmarkLedger` has one node's engine, at a twentieth of the full size. The two engines ran side by side, on two cores each of a shared machine, and changed cores each time.
The new one also [stepped aside](stepping-aside.md), which cost it a little.

    go test ./internal/kv/eval -run - -bench Ledger -benchtime 200x -ledger.scale 20 -ledger.rate 45000

| | before | after |
| --- | --- | --- |
| CPU µs a request | 10.6, 13.2, 11.1 | 8.3, 10.6, 8.9 |
| bytes of tables for a write | 1,330, 1,293, 1,357 | 861, 806, 858 |
| compaction still owed (MiB), at 0.7 bytes a write for each | 21, 47, 40 | 111, 173, 116 |
| a round's p99 (µs) | 269, 639, 277 | 225, 442, 235 |
| µs a scan | 268, 400, 261 | **379, 526, 378** |

With the debt that is 30% fewer bytes of tables. Pebble's log, which is not counted there, took about 250 more for each write.

Scans lost at first, since each sorts a leaf, and had Pebble open a table on every level only to skip it. The buffers now hold all that the listing lacks, so a scan leaves Pebble's
iterator alone. In one more run a scan then took 230 µs against 262, and a request 8.6 µs against 10.9.

Eight shapes of the tree were tried again, once each. With the debt they wrote 1,000 to 1,300 bytes a write, and the present shape 1,070, so it stays.

**The target of 22 GiB a node is missed.** After 500 s of the full rate, at a fiftieth of the size, the tables alone came to 22 to 24 GiB at full size, in every shape.
The accounts and the new journal entries are most of that, and the ledger's values do not compress. No run had 60 million accounts.

## What it costs

- After a kill, a busy node applies again what its buffers held, which is about ten seconds of the full ledger.
- The Raft logs keep that much more.
- A range that takes more than a 32nd of a buffer is packed as it goes, so that its split need not wait for much. Those bytes are written twice beside the tables, to Pebble's log and to a table of packs.
- To place an ingested table Pebble may read the one around it, which a flush never did. If that page is bad, the buffer is written again as one table that encloses all others.
