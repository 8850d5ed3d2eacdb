# Stepping aside

## The problem

Compactions overlapped 81% of the writes near the p99, and 8% of those near the median. A write needs about ten wake-ups, and each can wait out a compaction's slice.
An experiment as root halved the p99 by putting compactions in Linux's idle class.

## The options

| | |
| --- | --- |
| the idle class | Anyone may enter it, but leaving takes privilege, so a compaction that is behind cannot be promoted. Its thread is starved wherever it happens to be: under Pebble's lock, or while Go waits to stop the world. |
| **`sched_yield` between blocks** | It needs no privilege and no thread of its own, happens only where no lock is held, and ends by not calling it. A waiter waits for one block, about 60 µs. |

A task waits at most three times as long as it works, so it keeps a quarter of a core however crowded that is. It does not step aside at all once level 0 is 16 deep,
the buffers are nearly full, or somebody waits for it. Outside Linux it yields only to goroutines.

The commit "mvcc: try three ways for compactions to give up their core" has the idle class in a node, and the next takes it out.
