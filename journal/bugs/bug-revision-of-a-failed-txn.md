# An STM missed acknowledged writes after a conflict

**How it showed.** Somebody fills an account, and then names it under another key. An STM that conflicts with the second write tries again, finds the name, and finds
the account empty (P3, P37). The account's range has only to be a little ahead of the other, by its leader's clock or because of a reader.

**The cause.** The STM's commit is a `Txn` whose `Else` reads the keys again, and its next attempt reads all other keys at that revision.
[Only a `Txn` that could not write](f04-revisions-for-other-keys.md) had a revision that covers other ranges.

**The fix.** If a `Txn` that might have written has only read, it has changed nothing. The node then makes a covering read of one of those keys, which raises its range, and runs
the `Txn` again. The caller gets the second answer, whichever branch that takes. To raise the range beforehand would slow every commit that succeeds.

**The test** is `TestSTMSeesAcknowledgedWritesAfterAConflict`, and the mutant is `covering-else`.

**The cost.** A failed compare whose branch reads takes a covering read and a second run, so an STM's conflicts cost over twice what they did. A `Txn` of one key that has both
writes and reads now takes a goroutine. Neither was measured.

**A second reader** found no way for a `Txn` to apply twice or to loop. It runs at most twice, and again only after a definite answer whose path has no put or delete. Eight callers raced 1,920 such compares,
on one key and across ranges, flat and nested, and each key's version equalled the number of successes. No existing test was changed. Two mutants of the clock were respelled, and remove the same terms.
