# An empty bound let every key expire

**Who found it.** [A review](../reviews/attack-on-archives-and-expiry.md). No release had the bug.

**How it showed.** `seam policy set "$START" "$END" --expire-after 24h`, with variables that were never set, deleted every key of the cluster that was a day old.

**The cause.** An empty bound was harmless while a policy only moved replicas. `seam del-range` has a guard, which expiry did not get.

**The fix.** The two commands share that guard. An expiry with an empty bound needs `--from-start` or `--to-end`. To end one needs neither.

**The test.** `TestExpiryTakesNoEmptyBoundByMistake`.
