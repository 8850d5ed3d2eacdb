# Wedged engines kept their memory, and could pile up

**How it showed.** It had been admitted (A14), and was followed up by reading. Pebble repeats for ever the flush of an ingest that must cut a table which cannot be read. Such an engine is [left behind](../decisions/damaged-disks.md#not-hanging).

- One that wedged while it ran kept its caches, a third of the node's memory, beside those of its successor.
- One that wedged as it opened was never closed, even once the disk worked again.
- If the disk could not be written either, nothing could prove the store damaged. Each try to open it, one every 5 s, then left another behind with its open files.

**The fix.** An engine that is left behind gives up its cache of versions and its tables' summaries. One that was opening is closed as soon as Pebble gets free. While tries end in a wedged engine, the pause between them
doubles without limit, so a week has about 20. The pause still ends as soon as the disk gains room.

**The tests.** `TestAbandonedEngineHasNoCachesAndGivesNoWrongAnswer`, `TestWedgedOpenLetsGoOfItsFilesOnceTheDiskWorks` and `TestTriesThatLeaveAWedgedEngineBehindAreFew`.

**The cost.** After such a fault has passed, the store may stay shut for as long again, unless its node is restarted.

**Pebble's memtables**, up to an eighth of the node's memory, were at first left as `wedged-engine-memory`, in the belief that Pebble cannot be closed during a flush. It can. What never ends is its `Open`, which waits for that flush and so gives nobody anything to close.
That is the only place where an engine can still wedge, since only 9dd52c34 logged an ingest. Seam now sets `ReadOnly` in Pebble's private copy of its options until `Open` is past the wait, and then closes it.
That depends on a private field, which `TestWedgedOpenIsClosedThoughTheDiskNeverWorks` guards. An engine that an earlier release left with two logs is opened twice.
The expected failure had wedged a running engine, by an ingest that no release since 9dd52c34 makes, and that test takes its place.

## A second reader

Pebble's cache of blocks could be freed after all, by reserving all of it, and now is (`TestWedgedEngineCachesNoBlocks`, which fails without that).

Nothing is used after it is freed, as far as reading shows. The cache of versions is emptied under its locks, keeps its mapping, and has no good position left. A table's summary goes only once no lookup pins its listing.
An engine that gets free late has failed, so it writes nothing, and one that never opened deletes nothing. No test was changed.
