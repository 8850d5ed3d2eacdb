# A dated span delete loses its answer with a busy key's IDs

This is open, as the known issue `span-delete-over-a-busy-key`. The repeat gets an unknown outcome, and deletes nothing twice.

**How it shows.** A tester who attacked [an earlier fix](bug-merge-spread-early-forgetting.md) found it on real processes, with no fault. A span delete with a dated ID was confirmed. A house account in its span then dropped its oldest dated IDs.
The repeat, 40 s after the call, got an unknown outcome (P24, P27).

**The cause.** Each piece has a record at the first key of its range, and the busy key is one. Dated records are dropped by their time alone.

**Why it is not fixed.** No fix was built. The pieces need a kind of record that expires with `request.keep` and still refuses a late repeat, which changes the stored format.

**The test** is `TestDatedSpanDeleteKeepsItsAnswerThoughABusyKeyIsInItsSpan`, which is expected to fail.
