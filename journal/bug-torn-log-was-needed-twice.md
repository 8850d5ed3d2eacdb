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
