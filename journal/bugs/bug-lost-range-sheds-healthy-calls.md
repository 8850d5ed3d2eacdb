# Calls that waited for a lost range kept an idle node shedding

**Found by** the independent test of the clients.

**How it showed.** A thousand gRPC calls waited for a range with no majority. The node then refused nearly all calls with a deadline of 1 s, on healthy ranges, for the whole outage.

**The cause.** The failover made some calls late, which rightly began the shedding. The waiting calls then counted as a queue, and each refusal prolonged the shedding.

**The fix.** A refusal for the number of open calls prolongs it only if some call also succeeds after over a tenth of its time. A real queue of that length makes calls take a fifth.

**The cost.** Calls could still be refused for about 2 s after a failover, until [a later fix](bug-refusals-after-a-lost-range.md).

**The test** is `TestOpenCallsKeepSheddingUpOnlyWhileOthersAreSlow`.
