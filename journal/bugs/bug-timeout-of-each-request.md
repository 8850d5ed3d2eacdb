# A call of several requests ran past `Config.Timeout`

**Found by** the independent test of the clients.

**How it showed.** With no deadline and a paused majority, covering reads, `CoveringInstant`, `Ranges` and `Locks` ran 0.5 to 1 s past a timeout of 1.5 s.

**The cause.** Each request of a call has the whole timeout. A covering read first waits for the high-water marks, and only then makes its requests.

**The fix.** The steps of a covering `Get` now share its deadline.

**What is left** is `timeout-of-each-request`: the calls on spans. One deadline for all their requests would end a long scan that is getting on well, and that succeeds today. They need a bound on the time without progress.

**The cost.** None.

**The tests.** `TestCoveringGetHasOneTimeoutForAllItsSteps`, and the marked `TestCoveringScanHasOneTimeoutForAllItsSteps`.
