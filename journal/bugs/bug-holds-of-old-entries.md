# A crash during an upgrade left a replica with stale holds

It was in no release.

**How it showed.** With a power cut at each of 600 steps of an upgrade, at least 12 runs ended with replicas that disagreed. In three a balance or a value was read wrong.

**The cause.** A replica saved its holds only if their table had unsaved changes. [Package legacy](../decisions/old-folders.md) returns a new table after each old entry, and a new table has none.
So the progress was saved without the holds. After a crash the replica had holds that were resolved long ago, and lacked others.

**The fix.** A table that is not the one last saved is saved too.

**The test.** `TestOldEntriesKeepTheirResults` loads the replica from its records after every step, and fails without the fix. The mutant is `replaced-holds-are-saved`.
