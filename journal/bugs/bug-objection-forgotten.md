# A wrong leader that was elected again overwrote the replica that had contradicted it

**Who found it.** A reading of the fix for [`objector-overwritten`](bug-objector-overwritten.md). It was reproduced in the simulator, and not tried on real processes.

**How it showed.** B refused the snapshot of A, which was wrong, while C was down. A restarted, C returned, and A led again and refilled B. The range became disputed, and `seam range keep` of B spread the wrong value.

**The cause.** Only the leader's memory had the objection, for one term. In the next, C was at hand to vouch, so B was not asked to compare the snapshot.

**The fix.** The entry that notes a difference now marks an objector, by an opinion that no replica has. Earlier versions only compare opinions, so the entry does the same there.
While the leader's log, applied or not, has an objection to it and no verdict, that store compares each of its snapshots. So it objects again.

A first attempt did so for any difference, even one of digests. That left ranges unrepaired which had healed by themselves (`TestReplicaThatGoesWrongAgainKeepsAnotherCopy`).

**The cost.** A restart no longer ends [`dispute-behind-reboot`](bug-dispute-behind-reboot.md) if the same node leads afterwards. The third replica, which is no party, may still refill the objector when it leads.

**The test** is `TestWrongLeaderThatIsElectedAgainDoesNotRefillAnObjector`.

## An objection that no log has

A leader could still stop before its log had the objection, or never hear it, or have logged another difference first. No leader can remember what it has not heard, so the objector now does.
It saves the sources of the snapshot that it refused, beside its own. It compares any later snapshot from one of them, asked or not, until it is no voter or the snapshot carries a verdict.

It does not refuse unseen, since that store may have been rebuilt meanwhile. Nor does every replica compare every snapshot, which would stop a range that needs a wrong follower after a reboot.

The cost is one more field in a record that is not replicated. ef3e152a ignores it. If the objector also stops before that is on its disk, both stores are as if the snapshot had not yet been sent.
The test is `TestObjectorIsNotRefilledByALeaderThatHasForgottenIt`, in which both restart.

The independent test of the core met the same on real processes, where the leader had only lost its term, as the objector was killed or rebooted. In both cases the objector is no longer refilled.

The leader itself still forgot, and answered until the objector returned and objected again. Those runs showed such reads. It now [saves the difference](bug-wrong-replica-served-on.md#a-replica-forgot-a-difference-with-its-term), as the objector does.
