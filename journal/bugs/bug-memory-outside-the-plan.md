# Some memory comes on top of `node.memory`

This bug is open.

**Found by** a reading of [what the journal had admitted](../resilience.md#what-falls-short).

**How it shows.** A node with very many span deletes, long scans or replicas can pass 1.25 times `node.memory`.

**The cause.** No share of that setting counts span deletes, the write buffers that a long scan keeps, or the replicas' own bookkeeping.

**No fix** was built.

**No test** shows it yet. Five seconds of span deletes with bounds of 4 kB, from 64 callers, kept a node of 512 MiB within that limit.
