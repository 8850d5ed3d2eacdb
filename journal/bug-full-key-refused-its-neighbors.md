# A key that was full of request IDs had its neighbors refused

**How it showed.** A tester of the client found it on real processes, with the default settings and no fault. A house account took three million adds with undated IDs, and was rightly refused more.
From then on, so was the first write to any new key that sorted after it, and any transaction whose ID did. That lasted until the IDs expired (P24, P45).

**The cause.** The room for IDs is counted by the range, on the assumption that a range splits before it is full. But it split only at a key that stored something. A refused write stores nothing, so no split followed.

**The fix.** A range whose records are over their limit for splitting, and all of one key, splits at that key and then just after it (`replica/splitkey.go`). The key then has a range to itself.

**The test** is `TestKeyThatIsFullOfNamesRefusesNoOtherKey`, which also tries a key of the greatest length. The tester's script passes.

**What it cost.** Such a key takes up to two more ranges. With the defaults the splits come at half of the room. If `request.max-bytes` is no more than twice `range.max-bytes`, the neighbors can be refused until they are made.
