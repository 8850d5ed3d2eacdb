# The Raft log: shared segment files, or Pebble

## The problem
Every write waits for this log. A busy store takes 150,000 small appends a second
over 8,000 ranges, nearly all of them dead within seconds; a quiet one should cost
next to nothing, since hundreds may share a machine.

## Options
1. **A Pebble database of its own** (`internal/storage/raftlog/pebblelog` in 9c186d3, removed
   in 93ff262): 64 MiB memtables, no compression, unsynced commits by the writers and
   one shared sync of its WAL, point deletes for short truncations and range deletes
   for long ones. About 300 lines, and it was tested only by the benchmark.
2. **Segment files, appended to**: option 3 with filling and reuse turned off.
3. **Segment files, filled in advance and reused.**

`go test -run - -bench Store -benchtime 15x ./internal/storage/raftlog` offers an open-loop
load of new random values of 100-250 bytes to skewed ranges, truncates each range
once a second, then reopens the log and checks what it holds. CPU is the whole
process's, making the load included. The options ran in turn, on a virtual machine
whose cores and disk were shared with other heavy work (load average 8-35).

Busy: 8 writers, 8,000 ranges, 150,000 appends/s; 6 cores, four runs of 15 s.

| | CPU an append, us | p50, ms | p99, ms | disk, MiB | reopen, s |
| --- | --- | --- | --- | --- | --- |
| Pebble | 24.9, 22.1, 24.6, 16.8 | 1.9, 2.6, 1.8, 2.4 | 11, 70, 13, 49 | 368-419 | 1.3-2.2 |
| appended | 5.8, 6.1, 5.7, 4.6 | 1.2, 2.4, 1.0, 1.7 | 7, 39, 21, 35 | 216-231 | 0.6-1.0 |
| **reused** | 5.7, 6.8, 6.2, 6.8 | 0.7, 0.8, 1.0, 1.0 | 13, 48, 7, 8 | 245 | 0.7-1.1 |

Light: 1 writer, 80 ranges, 1,500 appends/s; 2 cores, three runs of 10 s.

| | CPU an append, us | p50, ms | p99, ms | disk, MiB | reopen, ms |
| --- | --- | --- | --- | --- | --- |
| Pebble | 149, 202, 192 | 0.7, 1.1, 0.9 | 21, 29, 28 | 2.9 | 77-120 |
| appended | 137, 168, 198 | 1.7, 1.0, 0.8 | 57, 37, 35 | 4 | 10-19 |
| **reused** | 114, 139, 179 | 0.6, 1.7, 0.8 | 26, 32, 34 | 4 | 12-15 |

**The p99 columns measure the neighbors, and decide nothing**: an idle-sized load
shows the same tails as a busy one. (A trial run before these gave 42 ms for the
reused files and 27 ms for Pebble, and a profiled one after them 94 ms.) They need
repeating on a quiet disk. What holds in every busy run is that Pebble takes three to
four times the CPU (2.5 in its best run) and about twice the median latency. When lightly loaded, the sync is
all of the cost and there is no winner.

To see past the noise, I also wrote 16,000 bytes and synced, to several files in
turn, 2,000 times each (ext4; two runs):

| file | p50, us | p99, ms | CPU, us |
| --- | --- | --- | --- |
| appended to | 1,056, 601 | 8.7, 7.1 | 423, 208 |
| **filled in advance** | 553, 290 | 2.8, 4.0 | 198, 113 |
| filled, and written with O_DIRECT | 544, 272 | 3.2, 2.8 | 192, 104 |

Filling halves the sync. With 700-byte writes it saves only a tenth, as most of those
need no new block. O_DIRECT gains too little to go round `vfs.FS` for.

## Choices within the design
- **A position is an offset in one stream, not in a file.** Writers get theirs with one
  copy under one lock, before anyone has chosen a segment, and compaction can point an
  index at bytes that are still queued. An append with its commit index takes 150 ns
  and no allocation; the index takes 16 bytes an entry, without pointers.
- **With no spare ready, the last file grows.** The writers' path never creates, renames
  or deletes a file. Spares follow the recent rate: 2 MiB of files when empty.
- **Segments are freed oldest first**, once the files hold twice what is live. Picking
  the emptiest would copy less, but then a dropped range needs a tombstone that
  outlives all its records. This was argued, not measured.
- **Compaction never waits for a range's owner.** A range with changes in an unwritten
  batch is ahead of the stream, so its state may not be recorded yet; the next write
  of that batch records it instead.

## What the crash test found
A model cuts the power before every change to a file, while ranges go on changing in
the middle of compaction. It passed six seeds at once, and failed one of 100: recovery
returned a frame that an earlier recovery had dropped as torn.

My first guess was that the next frame happened to carry the same data. Making the data
nearly constant brought no failures in 120 runs, so I dumped the bytes instead. The torn
frame's *header* had straddled two blocks and lost the first. Its successor, at the same
place, begins with the same segment number, position and sequence, so a second crash that
kept only that block made the old frame whole. `Open` now erases the header after the
last sound frame. With more frequent restarts the same test failed three times in 75 s
before that, and not once in 240 s (2,000 seeds) after it.

That failure could not be replayed, because Pebble's `CrashClone` draws in map order. The
model now makes its own crashes, by 512-byte sectors, and can also keep an unsynced removal.

Of nine guards taken out one at a time, the tests missed three: a drop that is not yet
written, an entry replaced while being copied, and a writer that stalls between queueing
and indexing. Each now has a scripted test in `compact_test.go`.

## Limits
Damage to the very last frame, or the loss of the last file, looks like a torn tail. The
sequence then falls behind the witness, and the store asks its peers (R19).
