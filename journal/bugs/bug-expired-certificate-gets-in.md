# One clock that was set back let an expired certificate in

**Found by** the independent test of the clients' fixes.

**How it showed.** Two nodes refused a certificate that had expired. The third, whose clock was a day behind, took its put.

**The cause.** Only the machine's own clock could keep a certificate out.

**The fix.** A chain is judged at the later of that clock and the cluster's time. That is the vote of the wall clocks, or ranges that were left in the future would have good certificates refused.
The last undisputed vote is carried forwards by the monotonic clock. The first fix let the vote decide either way, which [was unsafe](bug-clock-past-the-certificates.md).

**The cost.** If most clocks are ahead, every node judges certificates by them. A node goes by its own clock alone [as it starts](bug-expired-gets-in-at-start.md), and [for a peer](bug-stale-time-shuts-peers-out.md) after a minute with no vote.

**The tests** are `TestCertificateThatEitherClockCallsExpiredIsRefused` and `TestWallTimeIsUnsureWhileNoClockIsOutvoted`.
