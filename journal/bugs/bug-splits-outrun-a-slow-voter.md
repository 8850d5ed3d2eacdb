# A slow voter falls behind a range that keeps splitting

This bug is open.

**Found by** [the review of Raft](../review-of-raft.md#a-slow-voter-and-a-range-that-keeps-splitting). Its name is `splits-outrun-a-slow-voter`.

**How it shows.** A voter that had been away installs a snapshot a second, while a busy range splits four times a second. After 100 splits it lacks 77 ranges. It catches up once they slow down, and the ranges are a replica short until then.

**The cause.** A voter that lacks a range needs a snapshot of each half after a split. A split waits 0.6 s for such a snapshot, which is too little for this one.

**No fix** was built. It would have to put off splits for as long as the slow voter needs, while the range and so its snapshot grow, or else hold the writes to that voter's pace.

**The expected failure** is `TestSlowVoterKeepsUpWithARangeThatKeepsSplitting`.
