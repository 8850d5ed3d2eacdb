# The restore of a prefix ignored a signal while its hold was being written

**Found by** the independent test of [the fix for late holds](late-hold.md), which had brought it in.

**How it showed.** S3 held up the write, and the command still ran 30 s after SIGTERM.

**The cause.** The command waited for a write that is no longer canceled.

**The fix.** It stops waiting.

**The cost.** If that write lands, the hold stays for a day.

**The test.** `TestInterruptedRestoreDoesNotWaitForItsHold`.
