# A bad last page of every log passed for a torn write

What is left of this bug is [outside the fault model](../../docs/guarantees.md#outside-the-fault-model): it takes the loss of synced writes on most of a range's disks. Its expected failure has been deleted.

What is left (`tail-lost-with-its-mark`) [cannot be detected](#what-no-store-can-detect).

**Who found it.** The independent test of the fixes to stores.

**How it showed.** All three nodes were killed and lost their sync counters, as in a power cut, and the last page of each one's Raft log was damaged.
The cluster then served without 1 to 4 confirmed writes, and reported no loss. That happened in 4 runs of 6, and in 2 of 3 with two bad disks and a third node that lagged.
With two such disks and the third gone, a salvage said that nothing was missing.

**The cause.** Without the sync counter, a node took a bad last page for a write that the power cut had torn, and that was therefore never confirmed.
Only a log that voted alone wrote [the mark](bug-lone-node-gave-up-its-tail.md) that tells the two apart. The rest relied on their peers, which the same power cut had reached. Parity was up to 5 s late.

**The fix.** Every log is marked: nothing is acknowledged until its frame is synced, and then its mark in `store/SYNCED`. A torn frame has no mark, so a plain power cut needs no operator.

- The mark also holds the XOR of the last segment's pages, so one bad page is rebuilt and nothing is lost. Without that, the fix would have turned one bad page and a power cut into a salvage, since rebooted nodes wait for all their peers.
- A log that has lost more does not open. Its ranges wait, and a salvage names their spans.
- A mark holds the checksum of the other mark's parity. That tells a destroyed newer mark from a destroyed older one, so no two bad pages hide a loss.
- Each frame says that its log has marks, so a store that has lost their whole file does not open either.
- A start marks a last frame that a crash left unmarked, since it may now be acknowledged. It does so only once the log is known to be the store's own, or a wrong disk could raise the mark for good.

| other option | why not |
| --- | --- |
| Doubt a log that ends badly, until a whole peer vouches | Under load a power cut can tear all three logs, and then nobody vouches. And a page of zeros looks like a clean end. |
| Write the mark without a sync | It passes a test that only kills processes. A real power cut takes it. |
| Mark after the acknowledgement | The last confirmed writes are the ones at stake. |
| Write a copy of the frame in the same sync | It doubles the bytes, and damage to the end of the file takes both, in silence. |

**The cost.** Every write waits for two syncs on each voter, one after the other, where it waited for one. Each sync of the log writes 8 KiB more, and each logged byte takes one more XOR.
With 6 million accounts at 400,000 ops/s, the median write took 4.21, 4.98 and 4.63 ms, against 3.33, 3.12 and 3.38 ms for ef3e152a in alternate runs.
With `--log-dir` the second sync goes to the data disk, behind its compactions. The mark stays there since it then also shows a log's disk that was put back alone.
A copy of a running node's folder that is not atomic is more often refused, and a store without `SYNCED` always is. The first 12 bytes of a mark are as before, so ef3e152a reads them.

**The tests** are `TestBadLastPageOfEveryLogLosesNoWrite`, `TestAnyOneBadPageIsMendedAndNoTwoHideALoss` and `TestAdoptedFrameIsMarked`. Every seed of `TestCrashAtEveryFileOperation` now marks every frame, and no power cut is taken for damage.
The first case lost writes in 3 runs of 3 before the fix, and in none of 3 after it.

**Changed tests.** The cases of `TestTwoStoresThatCannotOpenAreKeptAndSalvagedWhole` and `TestStaleOrSwappedLogIsNeverServedFrom` that lose their parity now lose the mark's too, or the stores would open. `TestFailedMarkAcknowledgesNothing` fails its sync only once the log is open, since opening now syncs that file.
The test that only a sole voter has a mark now demands one of every store. `TestHalvesOfAStoreVouchForEachOther` copies the mark with its log.
`TestUnreadableEndOfALogThatWasAcknowledgedIsNotWrittenOver` puts back the first mark where it deleted the file, so that still only the sync counter can refuse.

**A mended end is not damage after a reboot.** The independent test of this fix garbled the page that was being written as the power failed. The store was whole, yet was replaced, and a second cut during its refill stopped the cluster.
That page now only gets a warning if the sync counter is gone (`TestLastPageThatAPowerCutGarbledCondemnsNoStore`).

## What no store can detect

Let most of a range's disks lose the log's last frame, and also its mark, by giving back what each place held before. Compare a history in which the power failed just before that frame was written.
Every byte of every disk is the same, and the second cluster must come back by itself. A third record would only add one more place to the same argument. `TestLogThatIsLostWithItsMarkHidesNoLoss` is expected to fail.
