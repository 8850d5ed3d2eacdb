# One clock that was set back let an expired certificate in

**Found by** the independent test of the clients' fixes.

**How it showed.** Two nodes refused a certificate that had expired. The third, whose clock was a day behind, took its put.

**The cause.** The cluster's time [could let a certificate in](bug-clock-past-the-certificates.md), but never kept one out.

**The fix.** It decides either way. It is now the vote of the wall clocks, or ranges that were left in the future would have good certificates refused.

**The cost.** If most clocks are past a certificate's expiry, every node refuses it. A node still goes by its own clock until about 2 s after it first hears a peer.

**The test** is `TestClockThatJumpsPastExpiryYieldsToTheClustersTime`.
