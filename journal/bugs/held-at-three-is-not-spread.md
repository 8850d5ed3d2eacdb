# A range that is held at three replicas does not improve their spread

**Found by** `TestAnyRangeComesToItsPolicy`, when it first ran with [the rules of cluster version 3](../decisions/dropping-a-release.md).

**How it showed.** A range wanted five replicas, and only four stores could take one. Its three voters were on three machines, but in two zones. The fourth store was in a third zone, on a machine that already had a voter.
The range stayed as it was, so the loss of one zone would have stopped it. With a policy of three it would have moved.

**The cause.** That fourth voter would make the range need one machine, so it is rightly not added alone. But `plan.next` went no further for a range that is short of replicas, and never considered a swap.

**The fix.** While such a range could be better spread, `Next` plans for it as for a range of three, so the fourth store takes a voter's place. It still makes no move for balance.

**The tests.** `TestAnyRangeComesToItsPolicy` requires such a range to have the best spread that three can have. For a short while it passed over them instead. `TestNextByPolicy` has the case above.
