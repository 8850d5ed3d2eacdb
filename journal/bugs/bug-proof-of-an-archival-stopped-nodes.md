# Asking about a large span delete stopped one node after another

**Found by** the independent tests of the core and of the clients. It came with the proofs of records (R32), and was in no release.

**How it showed.** A transaction archived a million keys under a request ID. A hundred statuses or repeats of it then made every range unavailable for up to 44 s. So did one status of 100 such spans.

**The cause.** The leader bore a span delete out by scanning the whole span for a live key, on its worker, as it applied the question. The node passed for hung, and the retries went on to the next.

**The fix.** The search leaps over the delete's own tombstones, and one question looks at about 3,000 keys at most. The audit of a part that finds no lock had the same scan, and shares the fix.
The hundred statuses then took 37 ms, and payments beside them 121 ms at most.

**The cost.** If a range had lost a span delete without knowing it, a key that was left behind over a thousand dead ones would no longer show that. The losses that a salvage knows of are found as before.

**The test** is `TestProofOfASpanDeleteLooksAtOnlySoManyKeys`.
