# A store that was set aside ended a dispute, in favor of the wrong value

## How it showed

A disputed range had one right replica. Its store was damaged, was set aside, and was replaced by a copy of the leader's. A few seconds later the range served the wrong value,
and nobody had decided anything. A review of [F8](f08-right-replica-overwritten.md) found it.

## The cause

A dispute strikes out a party whose store is gone, and takes that for an operator's word. But a node also declares gone a store that it has set aside, once no range names it.
Since [F40](f40-disputed-range-is-not-repaired.md) a disputed range replaces such a store too.

## The fix

A node declares no store gone while any range is disputed. A store that no range names cannot become a party later, so the ranges' confirmation settles it.

## The tests

`TestStoreThatIsSetAsideEndsNoDispute` on real nodes, and `TestDecisions`, with the mutant `R22 not-disowned`.

## What it cost

While any range is disputed, a store that was set aside stays in `seam status` as a node that is down.

## A second reader

Nothing was found, by reading. A range that does not answer stops the declaration as a disputed one does, and the node tries again later. `TestDecisions` only gained cases.
