# A salvage drops the keys behind a bad page that parity could rebuild

This bug is open.

**Who found it.** The independent test of the fixes to stores.

**How it shows.** One data page of a table is bad, on a cluster's only node or its last survivor. A salvage drops the 3 to 6 keys behind it, and its report lists their span. That happened in 4 runs of 4.
When the page was first rebuilt by hand, as the XOR of the file's other pages, every key was served.

**The cause.** Only `openMending` calls `enginefs.Mend`, and only for a table that keeps the engine from opening. A page that a later read meets is never rebuilt, so the salvage takes it for a hole.

**The fix.** None has been built, for lack of time. The salvage should mend the table that `enginefs.BadTable` names before it reports a hole.
`Mend` replaces the file, so an engine that is open must also drop its handles of the old one.
The case "no other replica" of `TestSalvageKeepsTheWritesBehindABadPage` requires that one flipped bit loses keys. With a fix it needs two bad pages in one table.

**The test** is `TestSalvageRebuildsABadPageFromItsTablesParity`, which is expected to fail.
