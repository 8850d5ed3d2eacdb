# A crowd that deleted one prefix through etcd got `Unavailable`

**Found by** the independent test of [the fix that brought it](bug-etcd-delete-halves-a-txn.md).

**How it showed.** With 1,000 callers on a prefix of 100 ranges, 223 to 918 calls failed after 15 s. With 200 callers there were about 400 deletes in a run, where ef3e152a made 13,665.

**The cause.** Each `DeleteRange` was a transaction, and those whose spans overlap go one at a time.

**The fix.** On each node, a certificate's deletes of one span wait in a line. A delete that succeeds serves all the calls that came before it began. They take effect just after it, so they delete nothing
and have its revision, as in etcd. One that fails serves nobody else. In single runs, the 1,000 callers then had no failure in 19,020 calls, of which the worst took 137 ms, and the 200 made 10,767 deletes.
[Spans that differ](bug-overlapping-etcd-deletes.md) were mended later.

**The cost.** Calls that share a transaction share its entry in the audit trail, which has the address of the one that deleted the keys.
In an outage, a call with no deadline can wait 15 s for its turn before its own 15 s begin.

**The tests.** `TestDeletesOfOnePrefixShareTransactions`, `TestDeleteIsServedOnlyByALaterOneThatSucceeds` and `TestStuckDeleteHoldsUpOnlyItsOwnLineAndNotForGood`.
