# A record vouched for parts that were lost

**Found by** the review of [the fix for lost parts](bug-two-owners-of-a-span.md).

**How it showed.** In the simulator, a forged Unlock took a lock from under a committed transaction. A repeat that came before the loss was found was told that the transaction had applied.
`RequestStatus` said so even afterwards, while the key's range was in doubt and a repeat got "outcome unknown". By reading, a salvage can leave the same state, with no bug before it.

**The cause.** A record is one of a transaction's parts. It shows that the transaction has committed, and was taken to show that the other parts had applied.

**The fix.** The record lists what the transaction did to each key and span. Before a repeat or a status is answered, the node asks the range of each one that changed (`coordinator/proof.go`, `eval/effects.go`).
The range waits for a part that is on its way. It then goes by its doubt and its marks of dropped locks, and by its history while that lasts. Unless all bear the record out, the outcome is unknown.
A repeat has locked its keys, so it asks only about those for which the grant does not settle the matter.

| what else was weighed | why not |
| --- | --- |
| apply the record's part last | Every transaction would take another round. An ID is often also a key, which would stay locked while another range was away. |
| have the client ask the ranges | It would learn keys outside its prefix, and the earlier client would not ask. |
| read the keys at the timestamp | That says nothing of a doubt once the history has gone, as it has after a salvage. |

A loss that nothing finds within `history.keep` leaves no trace to go by. That is the case `unproven` of the earlier fix.

**The cost.** The status of a transaction takes a question, through the log, to each range that it changed. It is unavailable while one of those ranges is, as a repeat always was.
A node has at most 128 such questions under way to one range, and [others wait in line](bug-status-crowd.md). Records are larger by their keys. All of it begins at cluster version 3.

**The tests** are `TestRecordAnswersNobodyBeforeItsLostPartIsFound`, `TestStatusIsUnknownWhereARepeatIs`, `TestRecordAnswersThoughItsKeysHaveChangedSince` and `TestRangeBearsOutOnlyTheEffectsThatItHas`.
