# Merges made quiet keys forget their dated request IDs early

**How it showed.** A tester of the client found it on real processes, with no fault. A house account took more dated IDs than it had room for, and dropped its oldest. A key was then written beside it, split off, and merged with a quiet range.
The repeats of a write and of a transfer in that range got an unknown outcome, 42 s after they were made (P24, P34). Nothing applied twice.

**The cause.** The threshold up to which dated IDs are dropped is the range's. A split copies it, and a merge must take the later of two.

**The fix.** [A busy key gets a range to itself](bug-full-key-refused-its-neighbors.md), so no other key is split from it later. And a range that has dropped dated IDs that would still be kept takes no part in an automatic merge (`controller/negotiate.go`).

**The test** is `TestKeyThatForgetsDatedNamesEarlyCostsNoOtherKeyItsOwn`. Both of its cases fail without the fix, and one fails with only the first part. The tester's script passes.

**What it cost.** Such a range stays apart for up to `request.keep` after it last dropped any. An operator's `seam range merge` still joins it, and the neighbor then drops its dated IDs up to the same time.

## A second tester

A tester who attacked the fix on real processes brought the bug back with a slow move, during which the range could not split. Now a range drops dated IDs early only if it can hold no other key.
So its records grow for as long as it is kept from splitting. The test is `TestKeyThatOutgrowsItsRoomDuringAMoveCostsNoOtherKeyItsNames`. The same tester found [a case that is open](bug-span-delete-over-a-busy-key.md).

A third tester found that a quiet key which the later split left alone then dropped its dated IDs, as its half was guessed to have half of the records. Nothing is now dropped by a guessed size.
The test is `TestQuietKeyThatASplitLeavesAloneKeepsItsDatedNames`.
