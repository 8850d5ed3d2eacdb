# A store was set aside though its damaged peers could not read its keys

This bug is open.

What is left is damage that neither peer has met yet.

**Who found it.** The independent test of the fixes to stores saw it once, with no loss. A test of three nodes then repeated it with one.

**How it showed.** Two stores had each lost the same value from a table, and the third had other damage. The third was set aside. Nothing could refill it, and a salvage lost three keys that only `store.aside` had.

**The cause.** [The gate](../giving-up-a-store.md) asked only for a majority of voters that are up to date. A damaged store votes, whatever it can read.

**The fix.** If all of a range's other voters that are up to date say that they drain, as a damaged one does, one of them must also read the whole range. Otherwise the store stays, and serves or is salvaged.
To wait for a voter that is not damaged would have been simpler, but three stores with a mended page each would then never be replaced.

**The cost.** When every store is damaged, the first is replaced only after its peers have read its ranges, several times.

Damage that neither peer has met yet is not looked for. The folder is then never deleted, since its ranges cannot be refilled, and a salvage names it.
The independent test of this fix showed that in 6 runs of 8, as an outage. Having every peer read its ranges first should end it, and has not been built. It has no expected failure yet.

**The test** is `TestStoreStaysWhileItsDamagedPeersCannotReadItsKeys`.

## Three damaged stores then stayed for good

The independent test of this fix found two ways. The fix had brought in the first.

- The store with the lowest ID goes first, so the others waited for one that had to stay. They now pass over a store without which some range could not be read.
- When every voter drains, the leader stays where it is, even if it cannot read its range. No refill then ended. A leader that drains now hands over once its snapshots keep failing.

The test of both is `TestThreeDamagedStoresAreReplacedFromTheOneThatCanRead`. A range that no one replica can read whole is still not refilled, and needs a salvage.
