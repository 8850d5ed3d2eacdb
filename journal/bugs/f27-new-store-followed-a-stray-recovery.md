# A new store followed a recovery that had not invited it

## How it showed

A backup was recovered apart, as for a drill. A node that had just joined the healthy cluster met it, entered its lineage, and led clients to old data.

## The cause

A store that joins while `seam range recover` runs is not invited, so any store with no replica followed a later lineage during its first minute. A timer stood in for proof.

## The fix

The minute is gone. Such a store follows only a process that it already knew in that incarnation, as it does the nodes that it joined. A copy runs in another, so the store stops, as any other does.

Removing the exception altogether was tried. Two nodes whose damaged stores are set aside join just as the operator recovers, and both were then fenced (`TestDamagedStoresOutlastTheRecoveryThatGaveUpTheirWrites`).

## Test, and cost

`TestNewStoreFollowsNoRecoveryUninvited`. A node that joins during a recovery must be emptied if it restarts before it has followed, or if it first meets a survivor that has rebooted meanwhile.

## A second reader

It was read twice, and not attacked with a new test. No other way in was found.
