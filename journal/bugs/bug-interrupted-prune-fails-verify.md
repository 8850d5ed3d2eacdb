# An interrupted prune made verify fail

**Who found it.** The independent test of pruning.

**How it showed.** After a killed prune, `verify` reported a missing manifest, though every kept time could be restored.

**The cause.** Manifests were deleted eight at a time, in the folder's order.

**The fix.** They are deleted one by one, the newest first, so each that is left has its parent. `verify` also passes over a manifest that is pruned while it runs.

**What it costs.** A prune on S3 waits for each manifest in turn.

**The tests.** `TestPruningLeavesAWholePlaceAtEveryMoment` and `TestVerifyingOutlastsAPrune`.
