# The salvage of a copy could end an original whose store was broken

**Found by** an independent test of the fixes, as a lead. A test of three nodes then showed it.

**How it showed.** A copy of one folder ran at another address, while two originals were down and the third had mislaid its log. A salvage through the copy took in the third, which nobody had named. It would then never have served again, even with its log put back.

**The cause.** A node that is not named must be heard by one that is. Stores that are gone or ousted are excused, as they speak to nobody, and a broken store passed for one of those.

**The fix.** The command refuses, and gives the addresses, until each broken store is named in `--endpoints`.

**What it cost.** An operator must name those nodes, as their logs already said.

**The test** is `TestSalvageEndsABrokenStoreOnlyIfItIsNamed`.
