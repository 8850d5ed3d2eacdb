# A dated span delete applied twice after a recovery

**How it showed.** A review asked what "a dated ID never applies twice" (P25) means for a write with several pieces. A span delete under a dated ID was acknowledged, and a range that it had crossed
then lost its piece in `seam range recover`. The repeat deleted the later pieces again, in ranges that had lost nothing, and with them the puts that had been acknowledged there since.

**The cause.** Only transactions compared their date with a recovery. A write to one key needs no such rule, since it is lost together with its record. But each piece of a span delete is
[named by the timestamp of the one before](f06-span-delete-pieces.md). A piece that applies anew has another timestamp, so every later one passes for a new write. It can also reach further than it did, if its range has merged.
The same follows if the survivor has the piece from a deposed leader's log, and the lost stores had committed another attempt at it.

**The fix.** A rebuilt span refuses a piece that is dated before the recovery, unless it has a record from no later than the time that the command showed. The caller gets "outcome unknown", and the error speaks of a recovery.

**The tests** are `TestDatedSpanDeleteWhoseRecordARecoveryLostDeletesNothingAgain` and `TestDatedSpanDeleteGoesOnOnlyFromAPieceThatTheSurvivorHadCommitted` in `eval`.
The mutants are `piece-before-a-recovery` and `piece-of-a-deposed-leader`.

**The cost.** Such a delete stays unknown for good, even if it was first sent during the outage, and must be made again under a new ID. What its entry does has changed, but nothing that is stored or sent.

An ID with no date was [fixed later](bug-undated-id-applied-again.md).

## Changed tests

The replay required every span delete to be answered, which a recovery now prevents for some. A dated one whose error blames a recovery is no longer repeated. The run still fails unless a recovery showed the key at which the refused piece
begins, ended after the call, and showed a time before that piece's, if it was ever answered. The judge allows for the first piece that was never answered to have happened once or not at all. That is looser than a receipt, which a span delete
cannot leave: in such a run, keys that were lost from the start of that piece, all at once, could pass for it. Runs with no recovery are judged as before.

## A second reader

The rule was read against merges and splits on either side of the loss, covered gaps, a reused ID, and followers, which have no response to look at but change nothing in either case. No second deletion was found. No new case was run.

The replay's check is looser by just what is said above, and only after a refusal that a recovery accounts for. No stricter one can hold, since the caller is told that the outcome is unknown.
It could raise a false alarm, though. The delete that reuses an ID has the first one's date, and may be refused though it was called after the recovery ended. It is now judged by the first use of its ID.
