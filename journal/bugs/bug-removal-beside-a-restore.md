# A forced removal beside an unseen restore lets a repeat pay twice

This is fixed by [the stricter count](../decisions/lost-majority.md): such a range now waits. The rest is from when it was the known issue `removal-beside-a-restore`. It gave a wrong answer, but only after a range has lost its majority: one disk is lost, and another is restored from a copy.

**How it shows.** C has a payment in one range, and lacks the record of its request ID in another. A dies. B is put back on an older disk across a reboot, and C has not heard it get further.
`seam node remove --force` on A is allowed, and the ranges go on. The repeat pays again and is told of success, though its ID has a date (P25, P34).

**The cause.** The removal gives up writes, and leaves no gap. So no range knows that it may have lost anything.

**Why it is not fixed.** The loss itself [cannot be seen](../decisions/undecidable-disks.md#x5-a-forced-removal-beside-a-rebooted-disk), so no design answers the repeat both after a mere reboot and after a restore.
But the second payment can be avoided: the removal could be [a forfeit](bug-accepted-old-disks.md) whenever a range waits beside a rebooted disk, and the repeat would then get an unknown outcome.
In the usual case, a power cut that kills one machine, that would restart every store, end all history, and leave every earlier transaction unknown for good, although nothing was lost.
That was not tried. A gap in only the ranges that go on by the removal costs less, and a prototype of it was built. It is not in the product.

| what was tried | what happened |
| --- | --- |
| A leader whose quorum rests on a rebooted disk beside a gone voter puts a gap of the range's keys in its next entry of writes. The gap begins where the leader's applied state is complete, and ends no history. | The dated repeat got an unknown outcome, and paid nothing. An undated one still paid twice, since traces count only across eras, and this gap begins none. |
| Traces of the present era count against such a gap too. | Neither repeat paid, in three runs each. But the gap was owed only in the leader's memory. When the two nodes restarted before the next write, the dated repeat paid twice in four runs of five. |
| Such a quorum commits nothing, not even the record of the reboot, until it covers an entry with the gap. | No repeat paid twice, in five runs each of the dated, the undated and the restarted case. |

The last one has a price where nothing is lost. After a power cut that killed one machine and merely rebooted two, the repeat of the last acknowledged transaction got an unknown outcome, in five runs of five.
So did a transaction that was dated before the removal and never sent. An earlier transaction and new ones were answered. So it ends a wrong answer after two faults by breaking P34 after one, for the requests around the power cut.
No rule that acts only at the removal [can avoid all of that price](#why-the-removal-is-too-late).

Time ran out before it could be trusted. It passed the tests of `raftgroup`, `replica`, `store` and `eval`, and some forty tests of nodes about removals, wipes and restores. The simulator's storms passed on the second version,
but only a few had finished on the last, and it was not checked that any of them leaves such a gap. Nobody else read it. These were left untried:

- Splits, merges and rebuilds around the gap's entry. A frozen range ignores the entry, and span deletes were not tested.
- The gap's generation, which was its time in milliseconds so as to exceed any that a client had learned. That rests on a clock, which the rules for gaps otherwise do not (R30).
- Blurred traces. By reading, those written after the gap would go on refusing undated IDs. Every undated transaction would also look for its traces, even in a cluster that has had no recovery.

## Why the removal is too late

A transaction with a dated ID leaves nothing lasting that names it, except its record. Let the account's range have dropped its log and its history, and let T be a dated payment of 10 whose ID is in the other range.

- In one history T is paid, A and B alone have its record, and B is restored.
- In the other a caller with no ID pays 10, T is dated but never arrives, and B reboots.

A is dead in both. The other nodes have the same disks and messages, and the operator runs the same command. T then arrives. It must not apply in the first (P25), and must in the second, which has lost nothing (P11, P34).
So a doubt that is recorded at the removal refuses both, and a command that refuses or asks does so after every such power cut, against P48. A fix must write something when the payment is made.

## A second attempt: traces

That was built, and it is not in the product either. Dated IDs left [traces](bug-undated-id-applied-again.md) too, each trace kept its transaction's timestamp, and every vote looked for one.
The home refused a request that had a trace and no record, unless the record might have expired. That cannot happen unless something was lost, so it needs no doubt, no era and no change to the command.

| case, as in the test | what happened, in three runs of three |
| --- | --- |
| B restored; a dated ID, or an undated one | The repeat got an unknown outcome, and paid nothing. |
| B merely rebooted; either kind of ID | The repeat was answered, and paid nothing. A transaction that was dated before the removal and never sent was applied. |
| B restored, and the account had no room for more traces; either kind of ID | **The repeat paid twice.** The account had taken 1,000 transactions, with `request.max-bytes=64KiB`. |

A key that is full blurs its traces, and a blurred one proves nothing. With the defaults, that is any key in more than about 30 transactions a second all day, so it is the ledger's house account.
When blurred traces were made to count, a cluster that had had no fault refused the 930th transaction. To count them only after a doubtful removal was not built: it would refuse the house account's undated IDs for `request.keep` after a mere reboot.
By reading, span deletes would stay open too, since a range keeps 64 traces of spans.

So the attempt narrows the bug and does not end it, and it has costs of its own in clusters that never lose a disk:

- Dated IDs fill a busy key with traces, though they are [the runbook's way](../../docs/applications.md#request-ids) to avoid that. Every step that writes carries its transaction's keys, and looks up a record for each of its own. The speed was not measured.
- An add must always wait for another attempt's add of the same request. With that, the checker of the script `recover_with_transactions` found a transaction committed a second time, and without it the script passed.
  By reading, the recovery had left nothing of the first, but that was not confirmed.
- Votes, scopes and the records of traces change their formats.

The other scripts passed, as did the tests of `eval` and `server`. One test of the client failed, as it requires that no scope comes with a trace before a recovery. No storm or seed was run.

**A fix is not shown to be impossible.** The payment that C has depends on a sync of B's that C never heard of. If votes carried their quorum's counts of syncs into the other ranges' logs, C would know B to be old,
and [the removal would be refused](bug-forced-removal-beside-an-old-disk.md), however busy the key. But votes pass through callers, so the counts would have to be signed, or any writer could stop the cluster. That was not tried.

## Meanwhile

An operator who knows of the restore can stop B, and name both nodes to `seam range recover`, which leaves gaps.

**The test** is `TestRepeatPaysNothingTwiceAfterAForcedRemovalBesideAnUnseenRestore`, which is expected to fail. It paid twice in three runs of three.
