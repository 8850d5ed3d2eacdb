# Transfers spread over every node, and the cluster then could not carry them

**Found by** an outside test of many busy nodes. It has the symptoms of [the collapse on 303 servers](../runs/half-a-million-ranges.md).

**How it showed.** One coordinator carried 2,000 transfers a second on 54 nodes. After a burst of 3 s, a zone's cut or three pauses, up to two thirds failed for as long as the load lasted.

**The cause.** Three large batches took the clients from one coordinator to all. A round costs a step for each range that it touches, so nearly every key became a Raft entry of its own.
Any batch of two then kept the spreading on. When it did lapse, the backlog's large batches began it again.

**The fix.** [The number of coordinators follows what they gain](../decisions/how-many-coordinators.md). The first coordinator also takes add locks for as long as others coordinate, and no longer only while it is sent spread calls.

**The tests.** `TestPastItsPeakAClusterServesAboutItsPeak` and `TestLoadIsCarriedAgainAfterABurstOrAFault`.
