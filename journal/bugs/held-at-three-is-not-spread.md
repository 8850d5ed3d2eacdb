# A range that is held at three replicas does not improve their spread

This bug is open.

**Found by** `TestAnyRangeComesToItsPolicy`, when it first ran with [the rules of cluster version 3](../decisions/dropping-a-release.md).

**How it showed.** A range wanted five replicas, and only four stores could take one. Its three voters were on three machines, but in two zones. The fourth store was in a third zone, on a machine that already had a voter.
The range stayed as it was, so the loss of one zone would have stopped it. With a policy of three it would have moved.

**The cause.** That fourth voter would make the range need one machine, so it is rightly not added alone. But `plan.next` goes no further for a range that is short of replicas, and never considers a swap.

**The test** is `TestRangeThatIsHeldAtThreeIsSpread`, which is expected to fail. `TestAnyRangeComesToItsPolicy` passes over such ranges.
