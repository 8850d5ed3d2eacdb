# A key that was full of request IDs had its neighbors refused

**How it showed.** A tester of the client found it on real processes, with the default settings and no fault. A house account took three million adds with undated IDs, and was rightly refused more.
From then on, so was the first write to any new key that sorted after it, and any transaction whose ID did. That lasted until the IDs expired (P24, P45).

**The cause.** The room for IDs is counted by the range, on the assumption that a range splits before it is full. But it split only at a key that stored something. A refused write stores nothing, so no split followed.

**The fix.** A range whose records are over their limit for splitting, and all of one key, splits at that key and then just after it (`replica/splitkey.go`). The key then has a range to itself.

**The test** is `TestKeyThatIsFullOfNamesRefusesNoOtherKey`, which also tries a key of the greatest length. The tester's script passes.

**What it cost.** Such a key takes up to two more ranges.

## A second tester

A tester who attacked the fix on real processes found three ways around it. All are fixed.

- A range does not split while it has a learner, so during a slow move its other keys were refused as before.
- Where `request.max-bytes` was at its floor, a range of many keys was refused just before each split.
- A later piece of a span delete has its record at its range's first key. If that key was full, the span stayed half deleted.

Now the limit binds only once a key has its range to itself. A range that is kept from splitting has twice the room, and past that all its keys are still refused until it has split.
A later piece is taken by a full key, since its caller's ID has had room elsewhere. That changes what an entry does. The tests are `TestKeyThatOutgrowsItsRoomDuringAMoveCostsNoOtherKeyItsNames` and `TestFullKeyTakesALaterPieceOfASpanDelete`.

A third tester confirmed both on real processes, and showed that builds from either side of that change can differ in one cluster. No build with the present formats came out before it, and the test of upgrades starts after it.
By reading, any caller can mark its span delete as a later piece, and so add a small record to a full key. Only the limit on span deletes that await collection bounds that.
