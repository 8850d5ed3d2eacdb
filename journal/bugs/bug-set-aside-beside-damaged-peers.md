# A store was set aside though its damaged peers could not read its keys

**Who found it.** The independent test of the fixes to stores saw it once, with no loss. A test of three nodes then repeated it with one.

**How it showed.** Two stores had each lost the same value from a table, and the third had other damage. The third was set aside. Nothing could refill it, and a salvage lost three keys that only `store.aside` had.

**The cause.** [The gate](../decisions/giving-up-a-store.md) asked only for a majority of voters that are up to date. A damaged store votes, whatever it can read.

**The fix.** If all of a range's other voters that are up to date say that they drain, as a damaged one does, one of them must also read the whole range. Otherwise the store stays, and serves or is salvaged.
To wait for a voter that is not damaged would have been simpler, but three stores with a mended page each would then never be replaced.

**The cost.** When every store is damaged, the first is replaced only after its peers have read its ranges, several times.

**The test** is `TestStoreStaysWhileItsDamagedPeersCannotReadItsKeys`.

## Three damaged stores then stayed for good

The independent test of this fix found two ways. The fix had brought in the first.

- The store with the lowest ID goes first, so the others waited for one that had to stay. They now pass over a store without which some range could not be read.
- When every voter drains, the leader stays where it is, even if it cannot read its range. No refill then ended. A leader that drains now hands over once its snapshots keep failing.

The test of both is `TestThreeDamagedStoresAreReplacedFromTheOneThatCanRead`. A range that no one replica can read whole is still not refilled, and needs a salvage.

## The only whole store went first

The same test found this (`whole-store-goes-first`), in 6 runs of 8. One store had a mended page of its log, and the other two each had a bad page of a table that they had not met. The first was set aside, and the refill never ended. Nothing was lost.

**The cause.** A voter that did not drain was taken to be whole, though it had only not looked.

**The fix.** Whether or not they drain, one of the other voters must read each range. That covers old versions and records too, since a snapshot needs them. A peer that meets a bad page thereby finds that it is damaged, and goes first.
Only a range that already has all its voters without the store is not read. The majority is confirmed again after the reading, which may be long.

**The cost.** Every store that is given up first waits for its peers to read as much data as it holds, one range at a time. A reading counts for ten minutes, unless that peer finds damage. A peer that still runs ef3e152a reads only the current values.
No check can cover a page that goes bad afterwards, so the folder is still kept until every range has been refilled.

**The test** is `TestOnlyWholeStoreStaysThoughItsPeersHaveNotMetTheirDamage`.

## Two stores went at once

The independent test of the later fixes found this (`two-go-at-once`), with three damaged stores and one link that refused. The second store could not reach the third, and concluded that the first had the last copy and would stay.
But the first could reach it, so both stopped, and the ranges lost their majority.

A store is now passed over only if each of the others has itself said that it cannot read the range. The cost is that the second waits while the link is down. The test is `TestSilenceDoesNotShowThatAStoreHasTheLastCopy`.

## A damaged store waited for a restore

The same test found that the reading had brought this in (`damaged-during-restore`). Ranges that were closed for a restore refused it, so one damaged store stayed, and the restore could wait for that node in turn.
A closed range now answers that read, for a node or an admin. It costs nothing. The test is `TestRangeThatIsClosedForARestoreShowsThatItCanBeRead`.
