# A range forgot the check that `seam check` had asked for

**Who found it.** The independent test of the operator's tools.

**How it showed.** `seam check` found a wrong replica, and said that the range would stop it. The leader then moved or restarted, and the wrong replica served on.

**The cause.** The leader answered as soon as it had proposed a check, and only its memory held that a verdict was owed. [A difference is logged](bug-difference-forgotten-by-the-next-leader.md), but that came only after the range's own digests.

**The fix.** The command names the replica that differs from the leader. The leader logs that as a difference, and answers only once it is applied. Any leader then owes the verdict, so the separate way to begin a check is gone.

**The cost.** The command waits for one entry. If the third voter is away, the range is disputed, as after any difference.

**The test** is `TestCheckThatWasAskedForOutlastsItsLeader`.
