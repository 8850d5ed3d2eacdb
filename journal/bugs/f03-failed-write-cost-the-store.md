# A write that failed cost the store

**How it showed.** The disks of all three nodes refused writes for 0.3 s, and harmed nothing that had been synced. All three set their stores
aside and came back empty. A lone node exited (P2, P41).

**The cause.** After a failed sync a node drops its cached pages, so that it builds on nothing that the disk lacks. On Linux 7.3, ext4 then gives EIO
for the blocks of the engine's log that were never written, and does so for good. That passed every test for a lost sector.

**The fix.** Keeping the pages would only have hidden it, since the kernel may drop them by itself. Instead an unreadable sector of a log or a manifest is judged
as one that reads wrongly is: by the store's proof that it is whole (R21).

- When opening a store meets such a sector, and it stays unreadable while the disk works, `quarantine` makes a trial. It reads the logs with zeros for
  the lost sectors, and has the log and the engine prove themselves and vouch for each other. The trial writes nothing.
- If the store is whole, the files are written anew and the store is opened again. If it is not, nothing is changed, and the store is damaged, as before.
- The engine's logs and manifests are now read from the disk at every start, and not only when a running node reopens its store.
- The probe that shows the disk to work was read back from the page cache, so a disk that took writes and failed all reads passed it. It is now read from the disk.

**The tests.** `TestFailedWriteThatCannotBeReadBackCostsNoStore` fails without the fix, for both logs, and needs no privileges.
`TestUnreadableSectorsThatAreNeededAreNotWrittenOver` holds the other side. `TestDisksThatRefuseWritesForAMomentKeepTheirStores` and
`TestFailedSyncThenPowerCutLosesNoWrite` use ext4 on loop devices; they need root, and are behind the tag `system`.

**A wrong first version.** If the trial itself met an unreadable sector in a file that is no log, it gave no verdict, and the store was neither mended nor set aside, for ever. A seed of the
simulator found that. Such a sector is now judged like any other, and `TestUnreadableSectorsThatAreNeededAreNotWrittenOver` has the case.

**The cost.** Mending needs room for a copy of one log file, and waits if there is none. A start reads the engine's log from the disk.

**What is left.** From inside one disk, the last frames of the Raft log, after the engine's last batch, look the same whether their write failed or they were lost
later. Unless the sync counter shows that they were synced, they are given up, as they are if a bit flips there, and the rule for returning disks (R19) keeps the store from voting on what it forgot. A lone node has nobody
to ask, and [keeps a mark](bug-lone-node-gave-up-its-tail.md) instead.

## A second reader

The question was whether a store can lose an acknowledged frame to the mending and still count in full. By reading, it cannot. The sync counter is raised before any message leaves, so a log
that ends before it gets a new incarnation, as any log does after a reboot. A lone node whose counter shows the loss waits for an operator. After a reboot it cannot know, as is said above. No test was changed.

A later review found that by then [the frames had been written over](bug-mending-ignored-the-sync-counter.md).
