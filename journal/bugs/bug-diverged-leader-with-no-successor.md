# A diverged leader kept its range down while both followers were draining

## How it showed

A check named the leader as diverged while the other two nodes were draining or being removed. The range refused every request for as long as that lasted, though two voters were right and up to date.
A removal could never end, since the leader added learners one after another and could fill none.

## The cause

No leader handed over to a voter whose store was draining, leaving or exhausted.

## The fix

A diverged leader that has no better successor hands over to any voter that answers and has caught up.

## The test

`TestDivergedLeaderHandsOverToAVoterThatIsOnItsWayOut` fails without the fix.

## What it cost

A draining node leads such a range until the replica is rebuilt. Nothing that is stored or sent has changed.
