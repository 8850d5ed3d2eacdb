# A slow voter fell behind a range that kept splitting

**Found by** [the review of Raft](../reviews/review-of-raft.md#a-slow-voter-and-a-range-that-keeps-splitting). Its name is `splits-outrun-a-slow-voter`.

**How it showed.** A voter that had been away installed a snapshot a second, while a busy range split four times a second. After 100 splits it lacked 77 ranges, which were a replica short until the splits slowed down.

**The cause.** A voter that lacks a range needs a snapshot of each half after a split. A split by size waited 0.6 s for such a snapshot, and one by hand did not wait.

**The fix** is in `controller/splitwait.go`. A split waits until that voter has the range, and the voter then applies it and the next ones from the log. One by size waits for up to a minute, and one by hand for up to 8 s.
None waits for a store that is silent, stalled or out of room, or once the range is 8 MiB over its limit. After a wait in vain, the leader's store goes back to the short wait for four minutes.

It is safe because it only puts off a proposal. Nothing that is stored or sent has changed, and no read, write or repair waits for it.

**The cost.** Such a split comes later, and the range neither merges nor moves for balance meanwhile. A voter that needs longer than those limits is slower than the writes, or has a long queue of snapshots, and still catches up only afterwards.

## Attempts that failed

- The wait was cut to 3 s once a snapshot had been refused. The voter still lacked 74 ranges, since a right half's snapshot is always refused until the left half has caught up.
- A split waited for any voter that needed a snapshot. That held up the split in `subsumption_after_a_new_split` for no gain. It now waits only for a voter that has never followed this leader, as in a new right half, which is enough to end the chase.

**The tests** are `TestSlowVoterKeepsUpWithARangeThatKeepsSplitting`, `TestSlowVoterKeepsUpWithARangeThatKeepsGrowing` and `TestVoterThatNeverCatchesUpDelaysOneSplit`.
