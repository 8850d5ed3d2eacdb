# Writes to two bad pages still took the majority from every range

**How it showed.** A review of [F39's fix](f39-two-flipped-bits.md) had writes meet the two flipped bits, in place of a read and the repair. Both stores were set aside within
0.1 s, and no range had a majority any more (P11). Two unreadable sectors did the same. And a store was set aside at once, whoever needed it, if a compaction
met its bad page while it was still opening.

**The cause.** Only a read could wait for the store to be spared. An entry that needed the page ended the store at once, unless another voter was already known to be dead. If one was, the replica
halted, which left its range with one voter for good.

**The fix** takes away that distinction. A bad page of a table never sets a store aside at once, if the store can open without it.

- If an entry needs the page, the store is opened again with that replica **paused** (`raftgroup/pause.go`). It logs and votes, and applies nothing. No rule depends on how
  fast a follower applies, so this needs no new one. It follows the committed changes of its descriptor, so that its store knows when it can be spared.
  If it is elected, since its log is the longest, it leads until another voter has that log.
- A sector of a table that cannot be read still stops the store, since the whole disk may only be away. Once it has proved to be lost, the store is opened again, and takes it for a bad page.
- The engine survives a bad page from the beginning of its opening. Clearing a span no longer needs to read it.
- A failure now names its replica as well as its range. Before, it would also have halted a later replica of that range on the store, and a second failure in a range ended the node.

**The tests.** Both cases of `TestWritesToTwoBadPlacesLeaveEveryRangeItsMajority`, behind the tag `system`, fail without the fix. `TestReplicaThatNeedsABadPageVotesUntilItCanBeSpared`,
`TestPausedReplicaWithTheLongestLogHandsItOn` and `TestPausedReplicaFollowsItsRangesDescriptor` each catch a mutant. The simulator's nodes pause replicas as real ones do, but its tables are
so small that none of 69 seeds came to that. So a trial build paused two thirds of the bad disk's replicas at most of its starts: 270 seeds passed, with 435 such starts.

**The cost.** A store whose entry meets a bad page is opened once more, and is replaced about 4 s later than it was. A paused replica's log is not truncated.

**What is left.** Damage that keeps a store from opening or proving itself whole still sets it aside at once: that of its logs, its manifest, or its own records.
A table's footer or first block did too, [and no longer does](bug-two-stores-cannot-open.md). Two such stores take the majority from the ranges that they share, and `TestTwoStoresThatCannotOpenLeaveRangesTheirMajority` shows that as an expected failure
(`two-stores-cannot-open`). A store also ends at once if installing a large snapshot needs the bad page. A paused replica applies no split, so the right half has one working voter fewer.

**Changed tests.** `TestBadPageHaltsAReplicaOnlyToSaveAMajority` held the distinction that is gone. It required that the store end at once while a voter is silent, and that the replica halt if
one is gone. Its successor requires that neither happens, that the range commits with that replica's vote, and that the store ends once it can be spared.
`TestTwoFlippedBitsLeaveEveryRangeItsMajority` shares its steps with the new test, and no longer fails if a compaction finds a bit first.
It did so once in CI: the store was replaced as it opened, and the test then waited for its sound successor to be. It now notes the stores' IDs before the damage, and if either bit is found
early it reads both. Both stores must still be replaced, and every value must be right. One must be replaced within 30 s, as before, and the other, which waits for its refill, within 2 minutes.

## A second reader

The pause was read, and no way to a wrong answer was found. No new test was run against it.

- **Reads.** A current read needs a leader that has applied an entry of its own term. A replica is paused before it starts, so it never is one. A read at a timestamp is answered only up to the
  closed timestamp that it has applied, and a recent read only while that is fresh, as on any slow follower.
- **Leading.** It can be elected, but takes no request and proposes no change of members, since both need the same applied entry.
- **Counting.** It counts by the members that it has applied, and does not campaign while a committed change of them is unapplied. So it is never two configurations behind.
  What it passes over decides only when its store can be spared.

That last rule has a price, by reading. If a paused replica has passed over a change of members, and then has the longest log of a bare majority, the range has no leader until another voter returns.

The successor of `TestBadPageHaltsAReplicaOnlyToSaveAMajority` is as strict: it still requires the failure to be damage, and adds that the range commits. `TestTwoFlippedBitsLeaveEveryRangeItsMajority` was not,
as its wait for the first store had grown from 30 s to 2 minutes. The 30 s are restored, for whichever store goes first.
