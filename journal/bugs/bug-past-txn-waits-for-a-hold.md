# A `Txn` that read only the past waited for a hold

**How it showed.** A second reader saw it. An etcd `Txn` whose reads all named a revision waited while a transaction held its first key, though the past of that key was settled.
If the transaction's home was lost, it waited until that was back. It cost time and no data.

**The cause.** Such a `Txn` still needs a revision for its header, which covers every acknowledged write. It got that by a current read of its first key, and a current read waits for holds (R28).

**The fix.** It asks for the instant of an empty span at that key. That describes no key, so the client asks the range in the way that passes holds. The revision is as good for other keys as before:
that rests on the stores' high-water marks, and a read at it waits for whatever hold it meets. A `Txn` of one key takes this way too, unless it is `serializable` and so never needed the present.

**The test** is `TestTxnThatReadsOnlyThePastWaitsForNoHold`, for one key and for two, with a covering revision and with a provisional one. All four fail without the fix.

**The cost.** The range's answer carries its account of itself. Nothing new is stored or sent.

**What is left.** A read at a revision that is later than a hold's vote waits, as it must.

**A second reader** found no wrong answer. The reads still wait for any hold that voted before their revision, and the header's revision comes by the same question to the stores.
The test's provisional cases do get provisional revisions. One thing differs: a `Txn` of one key now takes its revision before it reads, as one of several did,
so that can be earlier than the revision that it names. The guide promises no such order.
