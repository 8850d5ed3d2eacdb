# Span deletes and long scans took memory on top of `node.memory`

This bug is open.

Most of it is fixed. Its limits, below, are the known issue `memory-outside-the-plan`.

**Found by** a reading of [what the journal had admitted](../runs/resilience.md#what-falls-short).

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

**The limits.** Scans can still keep three or four buffers, which the plan does not set aside, and nor does it the copies that splits make. A leader judges locks, splits and the span deletes of ranges that have few by its own store alone, so a node that follows many others can have more than its share of those.
The replicas' own bookkeeping grows with their number, and is not in the plan.

**The tests** are `TestSpanDeletesAreBoundedInAllRangesTogether`, `TestSplitsDoNotMultiplySpanDeletesWithoutEnd` and `TestLongScansKeepFewWriteBuffers`.

## Fixed: the span deletes of a follower

Among six stores, one followed two leaders that lacked each other's range, and came to 60 MiB of span deletes with a share of 32. A follower cannot refuse what is committed.
So each batch that a store sends now says whether its share is used up, and a range that has many span deletes takes no more while a healthy member says so. That follower now stops at 30 MiB.

A member that is silent, stalled or out of disk does not count, since it may never apply what would free them. An older build ignores the field, and never sets it.

**The cost.** The member with the least room now bounds a range's span deletes, where its leader did. The word takes up to two heartbeats to arrive, and what is admitted meanwhile comes on top.

**The test** is `TestFollowerOfTwoLeadersKeepsToItsShareOfSpanDeletes`, which was the expected failure. It uses stepped stores, and no real processes.

## Open: the locks of a follower

`TestFollowerOfTwoLeadersKeepsToItsShareOfLocks` is expected to fail. Each of two leaders gets a burst of 40 MiB of locks that nobody releases. The same word was tried for locks, and not kept:

| | the follower's locks, of a share of 32 MiB | ranges that then grant a small lock, of 26 |
| --- | --- | --- |
| as it is | 39 MiB | 14 |
| leaders begin no transaction while a member says that it is full | 39 MiB | 10 |

A burst is over before a heartbeat can tell of it, so the word saved nothing. And it let one node's stranded locks stop payments in ranges whose leaders had room.
A bound would need leaders to reserve room from their followers beforehand, which was not built. The plan allows locks twice their share, so it takes more than two such leaders to pass that.

## Open: the replicas' bookkeeping

Three real nodes of 512 MiB were split into empty ranges, with no other load. This is the most that any had held.

| replicas on a node | 1 | 10,001 | 20,001 | 29,509 |
| --- | --- | --- | --- | --- |
| MiB | 60 | 253 | 280 | 330 |

So those stayed well within `node.memory`, and no test shows the bookkeeping alone to pass it. But the plan gives out the same shares whatever their number.
No bound was built. It would have to refuse splits and new replicas, and so the repair of a range that has lost one.
