# A salvage missed the decisions of a range that was being merged away

Seed 14007200143, at ea2c9989, salvaged a cluster after one dead node and a power cut. A committed transfer kept its debit and lost its credit.

The transfer's home was frozen, and the merge's Commit was in the left range's log, not yet applied. Replaying that tail took in the home's keys. But the salvage looked for decisions only in the left range's
applied state and in its entries of writes. It found none, and dropped the other leg's hold.

`Replay` now also shows the applied state of each range that the tail absorbs. The seed passes with that, and `TestReplayShowsTheDecisionsThatAMergeBringsIn` fails without it. It was one seed of 1,400.
