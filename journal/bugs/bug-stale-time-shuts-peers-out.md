# An old vote on the time shut peers out for good

**Found by** the independent test of the last fixes.

**How it showed.** Two nodes booted a day ahead, past their certificates' expiry, and restarted with right clocks. The third refused them until its own restart.

**The cause.** It kept [the last vote](bug-expired-certificate-gets-in.md), which only those peers could correct. That lapsed only if it was past the node's own expiry.

**The fix.** A vote counts against a node's certificate for a minute. Against any other it counts until the next.

**The cost.** A node that has had no vote for a minute judges its peers by its own clock alone, as ef3e152a always did.

**The test** is `TestCertificateThatEitherClockCallsExpiredIsRefused`.
