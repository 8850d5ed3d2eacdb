# Span deletes and long scans took memory on top of `node.memory`

This bug is open.

Most of it is fixed. Its limits, below, are the known issue `memory-outside-the-plan`.

**Found by** a reading of [what the journal had admitted](../resilience.md#what-falls-short).

**How it showed.** 256 callers repeated span deletes with bounds of 4 kB, in 32 ranges of 40 keys. In 45 s a node of 512 MiB came to 978, and with the fix to 290. Five seconds are too few to show it.
The scans' part was shown only on a stepped store.

**The causes.**

- Each range could hold a sixteenth of `node.memory` in span deletes, and nothing counted a store's total. A split then gave each half a copy.
- A scan keeps the write buffers that there were when it began. Eight that ran and 32 that waited could each keep different ones, of a sixteenth each.

**The fix.** The plan has a sixteenth for the span deletes of all ranges together (`admission/memory.go`). Ranges that have few are counted apart, and have a quarter as much again.
A range that has many does not split if its copies would bring them to over 2.25 times that share, unless a repair needs that. Once scans keep two flushed buffers, they run one at a time, and none waits with a view.

A first version kept half of one total for the ranges that have few. The independent test of the clients found that one split used that up, so that one tenant stopped everybody's span deletes.

**The cost.** A node has room for only as many span deletes as one range had. While their copies fill it, a range with many of them may outgrow its size, and a split by hand waits, until their history expires.
A scan that outlasts the filling of a whole write buffer keeps the node's other scans waiting until it ends.

**The limits.** Scans can still keep three or four buffers, which the plan does not set aside, and nor does it the copies that splits make. A leader judges span deletes by its own store, as it does locks, so a node that follows many others can have more than its share.
The replicas' own bookkeeping grows with their number, and is not in the plan.

**The tests** are `TestSpanDeletesAreBoundedInAllRangesTogether`, `TestSplitsDoNotMultiplySpanDeletesWithoutEnd` and `TestLongScansKeepFewWriteBuffers`.

**The expected failure** is `TestFollowerOfTwoLeadersKeepsToItsShareOfSpanDeletes`. Among six stores, one follows two leaders that lack each other's range, and comes to 60 MiB of span deletes with a share of 32.
A follower cannot refuse what is committed, so a fix would have it tell its leaders that it is full, as it does for its disk. That was not built. No test shows the bookkeeping.
