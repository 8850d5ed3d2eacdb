# Transactions on open ranges failed while their session's home was closed

**How it showed.** In CI, a transaction on an open range failed for a minute with "the cluster is closed", naming another range. Users could meet it only while some ranges are closed and others open, as after an interrupted opening. 0.4 has the same code.

**The cause.** A node took any range that it could commit in as its session's home, and kept it unless it fell silent. A closed range answers, but refuses every Commit. The test hung just so once the home was forced there.

**The fix.** A closed range is a home only as a last resort, which the administrators' transactions on a restored cluster need.

**The test.** `TestClosedRangeIsNoHomeForTheTransactionsOfOpenOnes`.

The same run failed `TestArchiveGoesToS3AndComesBackAsAnExport`, which took its two refusals in a map's order. The second now marks the place, so they have a fixed order, and the same assertions.
