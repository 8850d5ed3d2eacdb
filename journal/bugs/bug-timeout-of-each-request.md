# A call of several requests ran past `Config.Timeout`

**Found by** the independent test of the clients.

**How it showed.** With no deadline and a paused majority, covering reads, `CoveringInstant`, `Ranges` and `Locks` ran 0.5 to 1 s past a timeout of 1.5 s.

**The cause.** Each request of a call had the whole timeout. A covering read first waits for the high-water marks, and only then makes its requests.

**The fix.** The steps of a covering `Get` share its deadline. The requests of a scan, `BatchGet`, `Ranges`, `Locks`, `Merge` and `RequestStatus` share the time that they spend on retries.
An attempt that is answered uses none of it, since one deadline for all would end a long scan that is getting on well. `Pages` has the timeout anew after each page. So has each piece of a span delete, which is not better for being left half done.

**The cost.** A scan without a deadline that meets several outages fails once they add up to the timeout.

**The tests.** `TestCoveringGetHasOneTimeoutForAllItsSteps`, `TestCoveringScanHasOneTimeoutForAllItsSteps` and `TestOnlyRetriesUseUpTheTimeoutOfACallOnManyRanges`.
