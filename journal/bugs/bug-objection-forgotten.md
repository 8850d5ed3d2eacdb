# A wrong leader that was elected again overwrote the replica that had contradicted it

**Who found it.** A reading of the fix for [`objector-overwritten`](bug-objector-overwritten.md). It was reproduced in the simulator, and not tried on real processes.

**How it showed.** B refused the snapshot of A, which was wrong, while C was down. A restarted, C returned, and A led again and refilled B. The range became disputed, and `seam range keep` of B spread the wrong value.

**The cause.** Only the leader's memory had the objection, for one term. In the next, C was at hand to vouch, so B was not asked to compare the snapshot.

**The fix.** The entry that notes a difference now marks an objector, by an opinion that no replica has. Earlier versions only compare opinions, so the entry does the same there.
While the leader's log, applied or not, has an objection to it and no verdict, that store compares each of its snapshots. So it objects again.

A first attempt did so for any difference, even one of digests. That left ranges unrepaired which had healed by themselves (`TestReplicaThatGoesWrongAgainKeepsAnotherCopy`).

**The cost.** A restart no longer ends [`dispute-behind-reboot`](bug-dispute-behind-reboot.md) if the same node leads afterwards. The third replica, which is no party, may still refill the objector when it leads.

**What is left.** A leader that stops before its log has the objection still forgets it, as does one that had seen another difference first. It then skips the comparison only if a voter that is no copy of it is at hand, and that one is compared next.

**The test** is `TestWrongLeaderThatIsElectedAgainDoesNotRefillAnObjector`.
