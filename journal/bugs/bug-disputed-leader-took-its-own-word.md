# A disputed leader took its own word for holds and decisions

## How it showed

Both followers of a range had a hold that its leader lacked, and the range was disputed. The leader acknowledged a plain put of that key, and both followers passed over it.
An operator who then trusted the two lost an acknowledged write.

And a leader whose decisions were known to differ from its followers' went on sending them to other ranges, which wrote what it said. It also had its own holds recovered.
One that names the wrong home is barred there, and then aborted on every replica, though its real home may have committed it.

## The cause

A dispute refused what tells of values. But whether a put applies depends on the holds, and a leader's recoveries are no requests, so nothing refused them.

## The fix

A digest that is taken during a dispute has a second sum, of all but the keys and their records: the holds, the decisions, the thresholds and the range's own state. If the three agree in that, the verdict says that only keys differ.
Until then the range takes no write but a Resolve, and its leader recovers nothing. Nor does a leader that is named as diverged, and it acknowledges none of the puts that it had proposed.

The first check cannot show this, since a Prepare may lie between it and its verdict. A second follows at once. What it shows stays true, as a write that was admitted before the verdict is judged again when it is proposed.

| other options | why not |
| --- | --- |
| Take no write in any dispute | Overwriting is the only cure that needs no store to be removed. |
| Let a put drop the holds that it meets | A replica that has the hold may be the right one, and its transaction may have committed. |

## Tests

`TestDisputedRangeAcknowledgesNoPutThatAReplicaSkips` and `TestDisputedLeaderFinishesNoTransactionOnItsOwnWord` fail without the fix. `TestDisputeOverValuesAloneHoldsUpNoTransactionAndNoPut` holds the other side.

## What it cost, and what is left

A disputed range takes no put until the second check, which needs all three replicas. If their holds or decisions differ it takes none, and keys that its transactions hold in other ranges stay held, until an operator ends the dispute.
`Digest`, `Change` and `RangeState` each have one more field.

A wrong leader still acts on its own word until a check finds it.

## A second reader

Replicas with the same holds could still apply different writes, if an entry ended early on some of them. [That is fixed](bug-disputed-entry-ended-early.md). Reading the two checks, and the writes that can lie between them, found nothing else. No test was changed.
