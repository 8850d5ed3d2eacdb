# A repeat stayed behind every newcomer for up to a minute

It cost time and no data (P35).

**How it showed.** A trace of [N25](bug-repeat-needs-longer.md) on real, starved nodes showed repeats whose age lay up to 57 s in the future. One of them was still unanswered after 75 s.
In the simulator, such a transaction then went unanswered through 30 s of repeats on a sound cluster, while forty other callers took turns at its keys.

**The cause.** A transaction that [stands aside](bug-queue-outlasts-its-callers.md) counts as younger by twice the wait of the last caller that left. After an outage those callers are old, so that is the full minute.
[A repeat takes over the age](bug-repeats-began-anew.md) of the call before, which was meant only to help it. It took over the delay too, and so fared worse than a first call, or a repeat through another client.

**The fix.** A repeat is no younger than a first call would be. It ages from there, and does not stand aside again. Standing aside makes way for callers that still have time, and a repeat is one of those.

**The test** is `TestRepeatOfATransactionThatStoodAsideIsNotBehindNewcomers`, and the mutant is `repeat-after-standing-aside`.

**The cost.** None was seen. Nothing stored or sent changes, and no answer depends on an age. One long call that stands aside can still be overtaken for a minute, as is documented.

**The attack.** A tester who did not write the fix made about 5,000 named transactions with short deadlines, under contention and pauses of a majority. Each applied once, as it did on the build before.
