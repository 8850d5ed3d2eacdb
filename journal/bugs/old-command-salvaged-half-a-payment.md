# An older command salvaged half a payment

**Found by** an outside test of the operator's tools.

**How it showed.** The command of 0.3 salvaged a cluster of 0.4, and called every span sound. Up to 80 of 100 balances were wrong.

**The cause.** The command settles the locks, and it misread add locks without an error. No request said which release had sent it.

**The fix.** The first call of a salvage names the newest cluster version that its command knows, and a node refuses one that is older than its own. The refusal has the one code at which the older commands stop, and do not go on without that node.

**The test.** `TestOlderCommandsSalvageNothing`.
