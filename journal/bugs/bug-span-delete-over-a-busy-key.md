# A dated span delete loses its answer with a busy key's IDs

This was the known issue `span-delete-over-a-busy-key`. The repeat got an unknown outcome, and deleted nothing twice.

**How it shows.** A tester who attacked [an earlier fix](bug-merge-spread-early-forgetting.md) found it on real processes, with no fault. A span delete with a dated ID was confirmed. A house account in its span then dropped its oldest dated IDs.
The repeat, 40 s after the call, got an unknown outcome (P24, P27).

**The cause.** Each piece has a record at the first key of its range, and the busy key is one. Dated records were dropped by their time alone.

**The fix.** [No record is dropped early any more](bug-redated-id.md).

**The test** was expected to fail, and did. It is now a part of `TestBusyKeyForgetsNoRequestID`.
