# A power cut that tore two logs stopped the cluster for good

**Found by** an outside test of recovery. The journal had admitted the tear, but priced it as a refill.

**How it showed.** All three machines lost power. Two had torn their next frame, and garbled two pages of its copy. Both stores were taken for damaged, and only a salvage would have helped.

**The cause.** With one sync, those bytes are the same as damage to an acknowledged frame.

**The fix.** [Two syncs again](../decisions/two-syncs-again.md).

**The test.** `TestNoTornFrameCostsTheLog`.
