# A power cut and a restart could cost a sound store

**How it showed.** It was found by reading Pebble's recovery, and then made to happen. After a power cut the engine opened, and at the start after that it said that its log was damaged. The store would have been set aside.

**The cause.** Pebble allows only its last log a torn end. That is safe because it flushes all that it has replayed before it begins a new log, but in one case it does not. A batch that would fill half a memtable
bypasses the memtable, and if it has many small entries it is too small in bytes to call for a flush. Garbage collection makes such batches. If one came straight after an ingest and was the last thing replayed, it stayed in memory,
and the torn log was then no longer the last. The engine flushes such leftovers at once, but not on a full disk, and a second cut could come first.

**The fix.** An ingest is always followed by a small step, and a batch that might bypass the memtable now waits until that step has been taken. Those batches wait for as long as an ingest takes; no others do.

**The tests.** `TestRecoveryNeedsNoLogOnceItHasBegunAnother` fails without the fix.

`TestPowerCutsThatTearAnyWriteCostNothingSynced` cuts the power before each write and sync of a run that commits, clears, ingests, flushes, compacts and changes manifests. Any of the unsynced sectors may survive. Each disk
that is left must open twice, with no report of damage, in the exact state after one of the steps and none before the last sync. One cut in 50 is followed by another at each write of the recovery.
With `-torn.seeds 8 -torn.steps 30` that is about 6,000 first cuts, and it found nothing else. It does not reach the case above, which needs two writers.

## A second reader

Two other ways in were reproduced and closed. Each is now a case of `TestRecoveryNeedsNoLogOnceItHasBegunAnother`, and failed before.

- **A cut.** When a compaction finds no room, the engine cuts its tables. If a memtable has a range deletion there, Pebble logs the cut as it would an ingest, and no small step followed it. That needed no race,
  and happens only on a full disk, where leftovers are not flushed and garbage collection is busy. A cut now goes the way of an ingest.
- **Less memory at the restart.** A batch that was small for the old memtables could bypass the new ones. If there is more than one log, opening now reads the old size from Pebble's file of options. If that was larger, the engine is first
  opened and closed with it. The cost is a second opening in that case. Options that are garbled or unreadable are passed over.

The mutant `R18 ingest` still takes away the same sync, and is as strict as it was.

## A later reader

Opening twice keeps the engine's note of the Raft log, so a lost tail is still found. A cut that waits for a large batch cannot keep compactions back for good, since their backoff ends by itself.
The tests of this and of a wedged engine's cache passed 40 times, and also with the race detector. The changed tests only add demands. No bug was found.
