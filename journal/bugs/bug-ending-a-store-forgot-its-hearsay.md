# Ending a store forgot what its node had heard

`TestSalvageDoubtsARangeThatSplitAfterItsBackups` failed once in CI, and not in 92 runs by itself. Three voters were put back to before a split, which a fourth node remembered.
The salvage said of their range that nothing was missing unless a disk was an old copy. It should have said that writes are missing. The span was named as doubtful either way.

## The cause

A salvage ends each store, which opens again, and the plan is made from what the stores say then. Opening a store empties the node's directory. So the fourth node forgot the split just before it was asked.
The test had passed for another reason than its name gives: the fourth node usually met the voters first, and told them how many syncs it had heard them make. It never told the salvage itself, since a store gave such counts only for the voters of its own ranges.

A wrong guess was that the restored range had caught up with the split's generation by recording the reboots. A record leaves the generation alone. Printing the survivors before and after their end showed the cause.

## The fix

The record of a store's end now holds the descriptors and the counts of syncs that its node had heard of, for every member. So a salvage that is interrupted and run again has them too, which keeping them in the command would not have done.

The test now keeps the nodes apart, so that it no longer depends on who meets first. It requires that each sign suffice alone, in a first run and in a second. It fails every time without the record.
