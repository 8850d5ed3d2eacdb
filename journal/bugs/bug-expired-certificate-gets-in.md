# One clock that was set back let an expired certificate in

**Found by** the independent test of the clients' fixes.

**How it showed.** Two nodes refused a certificate that had expired. The third, whose clock was a day behind, took its put.

**The cause.** Only the machine's own clock could keep a certificate out.

**The fix.** A chain is judged at the later of that clock and the cluster's time. That is the vote of the wall clocks, or ranges that were left in the future would have good certificates refused.
The last undisputed vote is carried forwards by the monotonic clock. The first fix let the vote decide either way, which [was unsafe](bug-clock-past-the-certificates.md).

A vote that is past the node's own expiry counts for only a minute. It keeps out the peers too, so the node would else never learn that their clocks had been put right.

**The cost.** If most clocks are ahead, every node judges certificates by them. A node goes by its own clock alone until about 2 s after it first hears a peer, and after that minute.

**The tests** are `TestCertificateThatEitherClockCallsExpiredIsRefused` and `TestWallTimeIsUnsureWhileNoClockIsOutvoted`.
