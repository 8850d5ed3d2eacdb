# Asking about a large span delete stopped one node after another

**Found by** the independent tests of the core and of the clients. It came with the proofs of records (R32), and was in no release.

**How it showed.** A transaction archived a million keys under a request ID. A hundred statuses or repeats of it then made every range unavailable for up to 44 s. So did one status of 100 such spans.

**The cause.** The leader bore a span delete out by scanning the whole span for a live key, on its worker, as it applied the question. The node passed for hung, and the retries went on to the next.

**The fix.** The search leaps over the delete's own tombstones. The hundred statuses then took 37 ms, and payments beside them 121 ms at most.
One question looks at 2,048 keys, and gives the rest of its spans back to the coordinator, which asks again. The audit of a part that finds no lock leaps too, and searches to the end.

**A wrong first fix** took a search that had run out for one that had found nothing. A reading of it found that, and it was in no release.

- A lost delete was called applied if over a thousand dead or later keys lay before the first that it had missed, or as few as eight in a question of many spans. The simulator showed that for a status and for a repeat. The audit missed it too, and so raised no doubt.
- That took a loss which the range did not know of, as a bug in the locks would cause. By reading, a salvage or a restore was not affected. Both begin the history anew, so nothing earlier is searched, and the answer goes by the doubt that they record.
- Replicas could stop at different keys, since each collects its garbage and chooses its tombstones by itself. That could not make them diverge: only the replica that answers searches, and the search writes nothing. But the answer could depend on who led. Now only the number of questions does.

**The cost.** A delete of few keys leaves no tombstone. If its span is filled afterwards, its proof takes one question for each 2,048 of the new keys. An audit steps over them all at once, but it usually follows its part within seconds.

**The tests** are `TestProofOfASpanDeleteLooksAtOnlySoManyKeys`, `TestProofOfASpanDeleteGoesOnPastManyLaterKeys` and `TestLostSpanDeleteIsFoundBehindManyDeadKeys`.
