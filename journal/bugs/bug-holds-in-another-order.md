# A replica that restarted after a merge was taken for diverged

## How it showed

Seed 6004000225 of the simulator, at 59e2786a, ended with a replica outvoted by a consistency check, though nothing had been corrupted.
Its keys, values and records were those of its peers. It had the same two traces as they had, in the other order.

## The cause

A range kept its holds on spans in the order of their arrival, which after a merge is from left to right. A restart loads them in the order of their records, which is that of their votes.
A Resolve applies a transaction's holds in the table's order, and each leaves a trace. Traces of one timestamp stay in that order, and the digest covers it.
So it took a transaction with an undated request ID that deleted a span across two ranges, of which the right voted first, and a merge and then a restart before its Resolve.

A right replica was then rebuilt for nothing. The order also decides which traces are blurred and which proofs are kept when there are too many, so replicas could have answered differently after a recovery.
That is why the order was fixed, and not just left out of the digest.

## The fix

The table keeps holds on spans sorted by all that names their records, however they came. Holds on keys were sorted by key already. An attempt has at most one undecided hold on a key, and committed adds are sorted before they are written.

## Tests

`TestRestartBetweenAMergeAndAResolveLeavesTheSameTraces` fails without the fix, and the seed passes with it. The mutant is `spans-in-one-order`.

## What it cost

A binary search for each hold on a span. Nothing stored or sent changes form. In the case above, a replica with the fix leaves the traces in the order in which a restarted one did before.

## A second reader

A second reader found no fault, by reading alone. No two holds compare equal: a command's legs have different indexes, and the pieces of one leg begin at different keys. Votes, splits, merges, snapshots and restarts all go through `Table.Add`.
Holds on one key are still in the order of their arrival, but applying an entry only sums them, asks whether there is any, or picks the attempt's own. Decisions are sorted wherever they are listed, and the table's digest has no order.
The reading covered the table, traces and proofs, and no other state.
