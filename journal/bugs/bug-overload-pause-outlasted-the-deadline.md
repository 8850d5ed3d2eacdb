# A call that was refused for overload ended up to 0.7 s after its deadline

**How it showed.** A tester of the client, on real processes, had a range refuse span deletes as overloaded. Twenty calls of `Commit` with a deadline of 1 s returned late by a median of 218 to 284 ms,
and by 682 ms at most (P28). The errors were true.

**The cause.** After such a refusal a call pauses for up to 750 ms, whatever time it has left. A blocked caller watches its own context, but `Go` and the steps of a transaction have nobody who does.

**The fix.** The pause ends 5 ms after the deadline at the latest. The client's other pauses are at most 75 ms. A context that is cancelled, and so gives no warning, is still noticed only when the pause ends.

**The test** is `TestOverloadedCallEndsByItsDeadline`. In the tester's case the calls are now 5 ms late.

**What it cost.** Nothing.

**The attack.** A tester who did not write the fix saw overloaded calls end at most 5.9 ms late.
