# One wrong follower had its range disputed as that grew to five

**Found by** the independent test of the core.

**How it showed.** One follower had a wrong value, and `replicas` was set to 5. Up to half the ranges were disputed, and served nothing until an operator chose a replica.

**The cause.** The voters are compared before copies of the leader get votes, but that wait ended at the first follower that agreed. The change of members spoiled the check, and two independent replicas are no majority of five.

**The fix.** That step waits for every voter that can answer, within the same time limit as before.

**What it cost.** A range grows as fast as its slowest voter computes a digest, and not its fastest.

**The test** is `TestWrongFollowerIsOutvotedBeforeItsRangeGrowsToFive`.
