# Catching up without holding up

## The problem

When a node came back, the *other two* had writes wait 100 to 400 ms, although their majority did not need it. A log of every
worker round of over 1.5 ms showed rounds of 30 to 50 ms on the leaders, in the second after the return.

A follower that was away is sent entries from the log's files. The ranges' entries are interleaved there, so each is a system
call. When a follower acknowledges one message, Raft sends it as much as its window holds, 4 MiB or some 16,000 entries, in one step;
and all of a worker's ranges hear from the returned store at once.

## Options

1. **A smaller window.** It would also bound a busy range's ordinary writes, and does nothing about thousands of ranges at once.
2. **Put off the messages of followers that are behind,** a few to a round. One step could still read 4 MiB.
3. **Read in the background.** The worker would never wait for a disk, even with a cold page cache. But the log's upkeep moves entries
   and frees files under such a reader, and every message would take two more hops. Not built.
4. **An allowance for each round.** Raft asks the log for entries, and takes "compacted" to mean that it can send nothing now, since it
   is never given a snapshot either. So the log says that once the round has read 96 entries, and the leader queues for a later round.

Seam does the fourth (`raftgroup/replay.go`, `3200aa7`). Rounds follow each other without a pause while any leader is queued, so the
catching up is no slower than the worker can read.

## The returned node

It applies its backlog with an empty cache, so every write is a lookup, and these went the slow way for two reasons. The
[shortcut](steady-state.md) first listed the tables a second after the start. And if Pebble had left any recovered write in a memtable,
the shortcut took every key to have changed until the next flush. The engine now flushes and lists as it opens (`cf332d9`).

## What it gained

4 million accounts in 256 ranges at 170,000 ops/s, on 3 nodes of 4 cores. One node is stopped for 3 s. The write p99 of the worst second
in the 5 s after its return, in ms, alternately and before the flush at start-up was added:

| | | the whole run's p99.9 |
| --- | --- | --- |
| before (`7326ed0`) | 240, 146, 140 | 198, 106, 199 |
| after | 23, 51, 15 | 18, 47, 17 |

Ten more runs of the new code, with other settings under trial, gave 14 to 84, and one of them 120 in the 5 s after those.

## What is left

The reads are still on the worker. If the log has left the page cache, 96 of them can take a round tens of milliseconds.
