# Stores that a passing disk error had stopped waited for a restart

**Found by** a test of three nodes that was written for a lead: two stores that stop together do not open again by themselves.

**How it showed.** Two nodes could not read their manifests, or their tables, though their disks took new files. When the files could be read again, both stores stayed shut, and their ranges had no majority until the nodes were restarted. A cluster's only node did the same.

**The cause.** A place that fails four reads on a disk that works counts as lost, and its store then [waits until every range can do without it](../decisions/giving-up-a-store.md#a-store-that-cannot-open). Two such stores wait for each other, and nothing read the place again.

**The fix.** Each time that the ranges have been asked, the node repeats the read that failed. If it succeeds, the store is opened again, with all the checks of any start. So this does nothing that a restart could not.
A store that a salvage has ended stays as it is.

A store that was stopped for wrong or missing bytes is still not opened again by itself. No one read shows that to have passed, and a check that failed while it ran may not be part of opening.

**The cost.** One read in half a second at most, while a store is held. Ranges with no majority take about 8 s to ask, so the store can come back that much later than its disk.

**The test** is `TestHeldStoresGoOnOnceTheirFilesCanBeRead`, behind the tag `system`.
