# After a reboot, a range needed a replica that it would not refill

This bug is open.

What is left (`dispute-behind-reboot`) is [a replica that is behind and has refused a snapshot](#what-is-left). It costs availability.

**Who found it.** The independent test of the operator's tools.

**How it showed.** After one machine reboots, a range commits nothing without all three voters. It stayed down with all three up, if one of them was behind the log and held other data. That happened in two ways.

- A wrong replica returned while another node was rebooting, and refused its snapshot. It went on refusing once that node was back.
- A party to a dispute was away until the log was truncated. `seam range keep` could then never commit.

**The causes.** A replica need not compare a snapshot if another voter is at hand that is no copy of the leader. But a leader that could not commit dropped the voters' word on that, and an objection stood until a verdict.
And a party may be sent no snapshot, yet its log was truncated like any other.

**The fix.** Any leader takes that word.
A disputed range keeps its log for every replica while the logs have room. So a party that was away can also be the one that is kept.

**The cost.** A disputed range's log may pass `log.max-entries`, by a few entries a minute.

**The tests** are `TestWrongReplicaThatReturnsDuringARebootIsRefilled` and `TestPartyThatWasAwayCanBeKeptAfterAReboot`.

## A party that was behind before its dispute

A replica that refuses a snapshot becomes a party if the other two are copies of each other. It is behind the log from the start, so after a reboot of another node `seam range keep` could not commit.
To refill it first is not safe: the log would still give it its own opinion, and an operator who chose it by its saved file would keep the leader's data.

A fix was built (c5107270). A leader that could not commit logged the operator's word all the same, and refilled the party that it ruled out, which let the entry commit. That passed in the simulator.
A second reader took it out. A logged word can still be lost with its leader. The refilled party would then count as a party again, and an operator who next chose it would keep another's data, as in [the objector's case](bug-objector-overwritten.md).
That was reasoned, and not reproduced. `TestDisputeWithAnObjectorEndsAfterAReboot` is expected to fail.

## What is left

A replica that refuses a snapshot while another node reboots still stops its range, since its objection stands until a verdict, and none can commit without it.
Letting the objection give way was built, and [was taken out](bug-objector-overwritten.md), since a wrong leader could then overwrite a right replica.
`TestWrongReplicaThatObjectsDuringARebootIsRefilled` and `TestWrongLeaderThatIsContradictedDuringARebootIsFoundOut` are expected to fail.

Nor can a replica be kept while its own reboot is unrecorded. If it alone is right, and the range also needs a party that is behind the log, that takes a salvage.

## Since objections are remembered

The independent test of 35f4addd found that it widens this bug. A wrong follower that is far behind refuses a snapshot while the third node is down. The leader reboots, and the third node returns.
The range stayed stopped in 5 runs of 5, each watched for up to 35 s. Before that commit it went on by itself, in 3 of 3. By a reading of the code, the follower objects again, and no verdict can commit without it.

To restart the leader did not help, in 4 runs. To restart the objector and then the third node did, in the one run that tried it. This case has no expected failure of its own.

The fix stays, since without it a wrong leader overwrote a right replica.
