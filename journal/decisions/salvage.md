# Salvage

[No command lets a range go on without a safe quorum](lost-majority.md), so a cluster whose disks will not return needs another way out. `seam salvage` ends it, and writes what is left to files.
It must keep every acknowledged write of a range with a quorum, and lose nothing at all if one disk is dead and another machine has only rebooted. The rules are R36 and R37, and [the guide](../../docs/salvage.md) has the steps.

## How a cluster ends

| option | for | against |
| --- | --- | --- |
| Each range that has a quorum commits a last entry. | Committing it proves that the span is sound. | It changes what applying means, and so the format. It meets frozen ranges, open splits and full disks. It does nothing for a dead disk beside a reboot, where no range can commit. |
| **Each store saves one record, and stops.** | It needs no quorum and no new entry. The plan is a pure function of the disks, so an interrupted run keeps no state. | Soundness must be worked out from the logs. |

The first was the plan, and was never built. The case of a reboot needs the logs to be compared anyway, with the splits and merges in their tails, so the entry would have been a second mechanism for the easy case.

The second is sound because an ended store looks like a paused one. The ended disks are thus a state of the cluster. Any replica whose log is no earlier than a majority's could be elected, and would commit its whole tail.
If every range does that while all other messages are delayed, the result is a state too, and the rules of transactions hold in it.

That gives three kinds of doubtful span, and not one. A majority with an unrecorded disk is right unless that disk was restored. So its tail's decisions are applied, and reported. Dropping them, as a minority's are,
would leave the home's legs without the others after a mere reboot (the mutant `majority-tail-decides`).

An ended store's data is never written again. Tails and decisions go into a batch that is not committed, and the export reads the engine through it. A later salvage with more disks can therefore choose differently.

## Whom it ends

Lost disks that turn up together are a majority. So an ended store answers every batch with the news, and the receiver ends too. But someone who tries a salvage on a copy of a folder must not end the cluster that is in use. Two rules keep those apart.

- A store believes the news only from an incarnation that its ranges have recorded. A copy runs in a new one. The price is that a survivor which had rebooted cannot pass the end on.
- The command finds nodes through their lists of peers, and a copy's list names the originals. It refuses to end a node with replicas that gossip does not link to its endpoints, unless that node is named too.

## Settling

`TestEveryStateOfAPaymentIsSettledSafely` runs one payment with two attempts through the real evaluation and the real settling. Its 414 states are each left in every way: sound, rebooted, behind, restored unseen, or with a deposed leader's Commit.
That is 101,943 salvages with one range that loses entries, and 378,847 with two (`-lossy-ranges 2`).

These were wrong at first.

| mistake | how it was found | now |
| --- | --- | --- |
| A deposed leader's Commit was kept with its home's legs, and its holds were dropped. If the attempt had been barred, its request ID was free in a sound span, and a retry paid the home's leg again. | While writing the enumeration's checks. The mutant `id-refutes` shows it. | A Commit says which held leg is the request ID (`held_id`, 3 bytes). If that ID is neither held nor recorded, the entry was never committed, and the tail is cut there. |
| The pieces of a span delete are named after the timestamp of the piece before. A deposed leader's record has another timestamp, so a repeat would delete again in sound spans. | By reading what recovery in place had guarded against. The mutant `piece-in-a-tail` shows the record. | Such a record says "outcome unknown". |
| After a mere reboot, every attempt that was under way got "outcome unknown" for a day. | At 5,000 transfers a second on real processes, 361 attempts were listed, most of them so. | If the ID's own span is doubtful, that doubt is enough, and the retry applies once it is cleared. |
| Every open decision with a leg in a minority's span was called partial, even one that the survivor had applied long before. | Most of 32 runs of the payments test refused a repeat that had lost nothing. | Only those later than the span's `until` are. |
| A partial attempt's request ID was found only by its hold or its applied record, and not in a tail. Its repeat was confirmed. | At least 19 of 300 runs. None fails now. | The tail's steps are searched too. |

The record of a request ID also proves a decision, which completes a hold whose home is lost or has closed. Records are not indexed by attempt, so that costs a pass over the data. It is made only if some attempt is in doubt.

## What is weaker than before

Recovery in place refused to confirm any repeat of a transaction that it had divided. That took gaps, proofs and a fourth commit. Now **a transaction that had finished, and then lost a leg with a majority, gives a repeat its first answer** if its ID's record survives.
Nothing is paid twice, and the span and its time are reported. Two remedies were considered. Refusing every repeat that touches a doubtful span would also refuse them all after a mere reboot. Masking every record later than a span's `until` fails because
an idle range's `until` is its last write. The cluster is closed until the operator has reconciled instead.

A span with no replica is left empty, and `--yes` agrees to that with the rest of the plan. An undecided attempt is dropped, and the operator makes its writes by hand if they are wanted.

## Measurements

On four shared cores, with three nodes under TLS, 3.1 million accounts in 3,340 ranges, one node dead and one rebooted under transfers:

| | |
| --- | --: |
| the plan, for 2,402 ranges | 0.4 s |
| ending, two passes to settle, and 20 MB of files | 2.9 s |
| a read of the ended cluster, until it is told why | 0.03 s |

`scripts/salvage-time.sh` times larger ones, with their restore.

## Changed fault tests

[lost-majority.md](lost-majority.md#deleted-with-what-they-tested) lists the faults that the deleted tests played. These play them now.

| fault | test | judged |
| --- | --- | --- |
| Two of three disks are lost, and turn up later. The command is interrupted. | `TestSalvageFromOneSurvivor` | They must end, and make a salvage that is sound. |
| Up to three disks are lost during a split, a merge or a move. | `TestSalvageAtBadMoments`, `TestStormsThatEndInSalvage`, and 15% of the seeds without damage or mistakes | By the oracle as before, now with transactions, and also in spans whose majority has rebooted. |
| Two of five fail under transactions, with slow clocks, or twice. | `TestRepeatsAfterASalvageAreAnsweredTruly` | As before, but for the weaker promise above, and new IDs may be refused in a doubtful span. Callers do not outlive the cluster. It also requires that every half is explained, and that a reboot divides nothing. |
| The same under span deletes. | `TestRepeatedSpanDeletesSpareWhatWasPutSinceASalvage` | As before. |
| Holds, votes, decisions or request IDs are lost at each step, or are missing from old disks. | `TestEveryStateOfAPaymentIsSettledSafely` | No write of a sound span is lost, nothing is paid twice there, and no half is unreported. |
| Old disks, outdated nodes, and a lone node's copy. | `TestSalvageOfTwoOldDisksTakesTheThird`, `TestSalvageDoesNotVouchForOutdatedNodes`, `TestSalvageOfALoneNodesCopiedFolder`, `TestPlanOfOneRange` | The newest value is kept, and no span is sound. |
| A copy is salvaged, and its originals return. Two commands run at once. | `TestSalvageOfACopyDoesNotEndItsOriginals`, `TestOriginalsThatReturnBesideARestoredClusterAnswerNoneOfItsClients` | Each side serves only its own clients. `TestSalvageOfAStrayCopyEndsNoNodeOfTheOriginals` has the copy lose `PEERS`, or gain a node. |
| The command reaches both a copy and real nodes. | `TestSalvageEndsNoOtherSideUnasked` | It refuses. |
| A disk is lost while the operator reads the plan. | `TestSalvageLeavesOutNoNodeThatItsPlanHad`, `TestDamagedReplicasArePassedOver` | It stops, though the other nodes have ended. A damaged replica is passed over, and reported. |

The enumeration first required a record for a paid ID in any span that had lost nothing. When the span's doubt took that record's place, this was narrowed: after a disk was restored, only a sound span needs one, since the doubt must then not be cleared unreconciled.
