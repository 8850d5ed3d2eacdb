# After an upgrade from 0.1, a merged range refused reads for a minute

**Found by** an outside test of upgrades, on folders that were killed amid merges.

**How it showed.** A range that merged as it opened refused all reads for about a minute, while status called it available.

**The cause.** A replica from such a release answers nothing until its digest has matched a peer's. The left range had matched, and then took in keys that had not. It went on asking about its old digest, whose answers it ignored, until `matchPatience` ended.

**The fix.** It asks for a new check as soon as all that its digest covers has matched.

**The test** is `TestInheritedRangeIsComparedAgainAsSoonAsItHasMerged`. The outside test left no script, so it was not run again.
