# A snapshot installed beside a bad page dropped its neighbors' keys

One replica lost data without any error, and could then give wrong answers until the next comparison of replicas.

## How it showed

Seed 6000700113 of the simulator, at 6a6ec5d: a store with a damaged table installed a snapshot, and its replica of the range next door then differed from the others. It lacked the versions that had been in that table,
and reading it gave no error.

## The cause

An install has Pebble excise the snapshot's span, which cuts each table that lies across an end of it. Pebble seeks in the table to find what is left on either side, and does not ask the iterator for its error
(`determineLeftTableBounds` and `determineRightTableBounds`, in version 2.1.7). A page that cannot be read thus passes for "nothing is left", and that whole side of the table is dropped, sound pages and all.
Later reads miss keys, or find the older versions that those hid. Cutting a table to make room for a compaction is an excise too.

Any other failed read stops the engine before its manifest is written. A bad page does not, since a damaged store goes on while its ranges need it.

## The fix

A bad page that is met while Pebble cuts a table now fails the engine, so the cut never reaches the manifest. Such an engine gives no more values or views either, since its tables in memory have been cut.
Pebble may put a cut off until a flush or the next start, and tells nobody, so the error's path looks at the stack. If Pebble renames that function the test fails.

`TestInstallBesideABadPageKeepsTheKeysAroundIt` damages one page after another, and compares every key before and after a restart.

## What it cost, and what is left

A damaged store that is sent such a snapshot stops and is set aside, even if a range needs its vote. That was already so if the bad page held the table's index.
The better cure is for Pebble to return the error.

## A second reader

The first fix guarded `Get` and views, but not `TryGet`, by which a request reads a key, nor the reads of a batch. Between the bad cut and the store's stop, a read could still miss a key or find
an older version. The guard is now where every lookup and every iterator passes. The test asks `TryGet` too, and fails on the first fix.

The test also passes when built with the release's profile and `-trimpath`, and with `-race`. Inlining does not hide a frame from `CallersFrames`. A reader that shares another's failed read is told on its own stack.
By reading, Pebble's checks for overlap and its loading of an ingested table ask for the iterator's error. A compaction does not after its first seek, but gets it on closing, which
`TestBadPageFailsAReadOrLeavesItRight` covers. That was no full audit of Pebble.

## When flushes began to cut

[Runs](../decisions/runs.md) turned on Pebble's `IngestSplit`, so an ordinary flush may now cut a table. The guard took every read of a cut for one of the two seeks, and so a bad page in the table's
index or properties stopped a store that would have gone on before. Of a table's last 16 pages, two did, and none with `IngestSplit` off.

Pebble returns the errors of those other reads. The guard now looks only for the two functions that do not, and the flush falls back on one enclosing table, as it does for any other bad page.
`TestFlushOfARunOutlivesABadPageInTheTableThatItCuts` failed before, and the install's test fails if either name is left out.

One page could still stop the store: that of the last block before a gap, if the table that went there was not a run's. A run's look ahead reads it first.
Each table of a flush now seeks to just before its first key, so the flush meets the page and falls back. `TestSmallFlushOutlivesABadPageBeforeItsGap` failed before. A page that goes bad between that seek and the cut still stops the store.
