# A damaged store was replaced late if its node also moved

**Found by** [a test that failed now and then](../reviews/changed-fault-tests.md), `TestNodeDisownsEachDamagedStoreThoughItHasSinceMoved`. Its name was `damaged-store-replaced-late`.

**How it showed.** A node set its damaged store aside, and started at a new address. Its ranges could then lack a replica for `node.dead-after`.

**The cause.** A leader replaces a store early if it sees another at the same address. One that never saw that took the old store for merely silent.

**The fix.** The new store gossips which stores its node has set aside (`Facts.set_aside`). While it is live, any of those that is silent counts as dead at once.
That is only what `node.dead-after` would bring about later. It does not make the store gone, which still needs proof, and it does nothing to a store that answers, such as the original of a damaged copy.

**The cost** is one field in gossip, which older nodes ignore.

**The test** is `TestDamagedStoreIsReplacedAtOnceThoughItsNodeHasMoved`.
