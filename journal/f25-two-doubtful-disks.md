# Two doubtful disks were each excused

**How it showed.** Two of a range's three disks were restored, or one was restored and one damaged. The third node had heard them get further, and yet the range answered with an overwritten value where it could have refused (P9, X1).

**The cause.** Each disk was judged by itself. And the count of syncs that showed a disk to be old was overwritten by that store's next report.

**The fix.** A store's record keeps the incarnations that were heard to get further than its disk holds, and gossip spreads them. A range counts neither of two such disks until it has recorded one (`raftgroup/count.go`).
This is decided in each range, and not at admission, so a second restore need wait only in the ranges that have not caught up. A damaged store is [no longer excused](f21-damaged-store-without-its-successors.md), or released for deletion, before it is replaced.

**The tests.** `TestTwoDisksThatAreKnownToBeOldGiveNoAnswer` and `TestOldDiskAndDamagedDiskGiveNoAnswer`.

**What it cost.** The range waits until an operator stops one of the two and removes it by force. Records have a new field.

**What is left.** Two disks that were restored to after the third last heard of them have the same contents, and send the same messages, as after a power cut. And the evidence is gossip: a restored disk whose log is as long as the third's could win an election before it has heard it.

## A second reader

A store that had ever rebooted 64 times, or lost `PEERS`, was never again known for an old disk, though its count of syncs fell short. Such a count is now proof in any tenure
(`TestOldDiskIsKnownWhateverItsStoreHasBeenThrough`, and the mutant `old-disk-outlasts-the-list`).

The race with gossip is real. `TestTwoOldDisksGiveNoAnswerThoughTheNewsOfThemIsLate` holds the news back and reads an old value, as an expected failure.
[The rest of X1 and X5](undecidable-disks.md) is sorted there.

A further reading found nothing against taking a short count of syncs as proof in any tenure. No existing test was changed for it.
