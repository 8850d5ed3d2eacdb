# A forced removal beside an unseen restore lets a repeat pay twice

This is open, as the known issue `removal-beside-a-restore`. It gives a wrong answer, but only after a range has lost its majority: one disk is lost, and another is restored from a copy.

**How it shows.** C has a payment in one range, and lacks the record of its request ID in another. A dies. B is put back on an older disk across a reboot, and C has not heard it get further.
`seam node remove --force` on A is allowed, and the ranges go on. The repeat pays again and is told of success, though its ID has a date (P25, P34).

**The cause.** The removal gives up writes, and leaves no gap. So no range knows that it may have lost anything.

**Why it is not fixed.** The loss itself [cannot be seen](undecidable-disks.md#x5-a-forced-removal-beside-a-rebooted-disk), so no design answers the repeat both after a mere reboot and after a restore.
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
Some of that price cannot be avoided, as the two histories look alike. How much of it can is not known.

Time ran out before it could be trusted. It passed the tests of `raftgroup`, `replica`, `store` and `eval`, and some forty tests of nodes about removals, wipes and restores. The simulator's storms passed on the second version,
but only a few had finished on the last, and it was not checked that any of them leaves such a gap. Nobody else read it. These were left untried:

- Splits, merges and rebuilds around the gap's entry. A frozen range ignores the entry, and span deletes were not tested.
- The gap's generation, which was its time in milliseconds so as to exceed any that a client had learned. That rests on a clock, which the rules for gaps otherwise do not (R30).
- Blurred traces. By reading, those written after the gap would go on refusing undated IDs. Every undated transaction would also look for its traces, even in a cluster that has had no recovery.

An operator who knows of the restore can stop B, and name both nodes to `seam range recover`, which leaves gaps.

**The test** is `TestRepeatPaysNothingTwiceAfterAForcedRemovalBesideAnUnseenRestore`, which is expected to fail. It paid twice in three runs of three.
