# Deleted data could keep its space after a restart

**Found by** CI, where `TestSpaceReturnsAfterARestart` failed once under the race detector. The engine knew of 1.2 MB of garbage, and had not compacted any after a minute.

**Cause.** An engine looks once for what earlier runs deleted, by Pebble's estimate for each table. It waited until Pebble's metrics showed no table left to measure.
But Pebble takes a table off that list before it measures it. A look in between saw no garbage, and was not repeated until the next restart.

**Fix.** `recallRemovals` no longer asks the metrics. It acts only on a listing in which every table of an earlier run has been measured. That costs a listing for each call of `Reclaim` until then.

**Test.** The same test now slows the measuring of the table that holds the removal. It failed in 6 of 6 runs without the fix. A first version held the measuring until after `Reclaim`, and hung, since opening the engine needs that table too.
