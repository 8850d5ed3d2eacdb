# A salvage drops the keys behind a bad page that parity could rebuild

**Who found it.** The independent test of the fixes to stores.

**How it showed.** One data page of a table is bad, on a cluster's only node or its last survivor. A salvage drops the 3 to 6 keys behind it, and its report lists their span. That happened in 4 runs of 4.
When the page was first rebuilt by hand, as the XOR of the file's other pages, every key was served.

**The cause.** Only `openMending` calls `enginefs.Mend`, and only for a table that keeps the engine from opening. A page that a later read meets is never rebuilt, so the salvage takes it for a hole.

**The fix.** Once a store has ended, and in the remains of one that cannot open, a read of a table that meets damage rebuilds the page in memory. It counts only if the whole file then passes its seal.
`Mend` was not used, since it needs room on the disk, and the engine has the old file open. A table whose footer was bad had passed the checks for another copy's tables unread, so those run again.
A store that serves is unchanged: it reports the page, and is replaced.

**The cost.** A salvage reads each damaged table once more, whole. An ended store checks its tables twice as it opens.

**The tests** are `TestSalvageRebuildsABadPageFromItsTablesParity`, `TestOneBadPageOfATableCostsASalvageNothing` and the case "a page" of `TestOnlyNodeIsSalvagedThoughItsStoreCannotRun`.
`TestSalvageKeepsTheWritesBehindABadPage` now damages two pages, or it would meet no hole.
