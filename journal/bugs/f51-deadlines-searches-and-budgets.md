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

A third reading attacked each of the three.

- **The queue held.** 20,000 transactions with deadlines or cancellations of up to 4 s met nodes that were silent, overloaded or unavailable. All ended, none more than 0.75 s late on crowded cores, and none stayed counted.
- **The search did not.** It brought forward one endpoint, by the number of searches that had found nothing. With five endpoints of which only the last had followed the cluster, and 100 addresses that dropped packets,
  it took 13 s, and 20 s for a client that paused between searches. All endpoints now take every other place early on, in a random order, which made that 3.6 and 7 s. The test is `TestEverySearchHasTimeForEachOfSeveralEndpoints`.
- **The span delete** was only read again, with the walk's own charges, which are given back whenever a piece ends. Nothing was found.
