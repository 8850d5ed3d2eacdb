# A damaged store is replaced late if its node also moves

This bug is open.

**Found by** [a test that failed now and then](../changed-fault-tests.md), `TestNodeDisownsEachDamagedStoreThoughItHasSinceMoved`.

**How it shows.** A node sets its damaged store aside, and starts at a new address. Its ranges can then lack a replica for `node.dead-after`.

**The cause.** A leader replaces a store early if it sees another at the same address. One that never saw that takes the old store for merely silent.

**No fix** was built.

**The test** is `TestDamagedStoreIsReplacedAtOnceThoughItsNodeHasMoved`, which is expected to fail.
