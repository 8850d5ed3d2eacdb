# Three things that outlasted their time

**A queued transaction outlasted its deadline** (P28). The client's queue was looked at only at its ends, so one in the middle waited for as long as
older ones might. The whole queue is now looked over: at every tick while it has up to 10,000, and less often the longer it is, down to twice a second.
The test is `TestQueuedTransactionEndsWithItsCallersPatience` in `clientlogic/txn`.

**A client took minutes to find a cluster that had moved.** A search has time for about thirty nodes, and asks those that are down last. An endpoint
that had failed once thus came after a hundred addresses whose packets were dropped, though its name led to a live node again. One of the endpoints is now
among the first five of every search. The test is `TestFindsAClusterThatHasMoved` in `client`.

**A `DeleteRange` that timed out leaked its connection's budget** (P45). `Client.DeleteSpan` went on reporting pieces after it had returned, and the etcd API
charged them to an account that it had already released. `DeleteSpan` now waits for the reports that are under way, and starts no more. The test is
`TestNoPieceIsReportedAfterDeleteSpanHasReturned` in `client`.

**The cost.** A span delete that fails returns only once its `EachPiece` callbacks have.

## A second reader

The three changes were read, and nothing was found in them. But a covering read that was started with `Go` noticed its deadline only when a round of questions ended, which can
take a second (P28). The round now looks its calls over as it waits (`TestCoveringReadEndsAtItsDeadlineThoughTheRoundGoesOn`).

Another reading looked for a transaction that waits in the queue with no tick to come, a piece that starts or is reported after `DeleteSpan` has returned, and a search that never reaches an endpoint. It found none, and ran no new case.
