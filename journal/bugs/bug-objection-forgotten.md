# A wrong leader that was elected again overwrote the replica that had contradicted it

**Who found it.** A reading of the fix for [`objector-overwritten`](bug-objector-overwritten.md). It was reproduced in the simulator, and not tried on real processes.

**How it showed.** B refused the snapshot of A, which was wrong, while C was down. A restarted, C returned, and A led again and refilled B. The range became disputed, and `seam range keep` of B spread the wrong value.

**The cause.** Only the leader's memory had the objection, for one term. In the next, C was at hand to vouch, so B was not asked to compare the snapshot.

**The fix.** If the leader's log, applied or not, has a difference between it and a store, with no verdict yet, that store compares each of its snapshots. So it objects again.

**The cost.** A restart no longer ends [`dispute-behind-reboot`](bug-dispute-behind-reboot.md) if the same node leads afterwards. The third replica, which is no party, may still refill the objector when it leads.

**What is left.** A leader that stops before its log has the difference still forgets it. It then skips the comparison only if a voter that is no copy of it is at hand, and that one is compared next.

**The test** is `TestWrongLeaderThatIsElectedAgainDoesNotRefillAnObjector`.
