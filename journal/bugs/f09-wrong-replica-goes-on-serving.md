# F9: a wrong replica went on serving

## How it showed

A replica that had missed a Resolve kept a stray hold, skipped every write that met it, and still served the old value after 30 minutes of checks.
And a replica that had been named as diverged served its wrong value again after a kill.

## The cause

A replica took no digest for a timestamp that a hold might yet change, and a check that lacked an answer began again in silence.
A replica knew of a verdict only from what it had applied, which is not durable until the next checkpoint.

## The fix

A digest is taken at an entry of the log and covers the holds ([F8](f08-right-replica-overwritten.md)), so it waits for nothing. A replica that is past the entry and has no digest says so,
and a leader whose checks have come to nothing for a minute logs that, with who did not answer.

A verdict closes the gate as it is applied, and has the engine synced at once. The replica counts and logs it only after that sync. One that is killed before then is like one that has not heard yet.

## The tests

`TestReplicaWithAStrayHoldIsFound` and `TestDivergedReplicaStaysSilentAfterAKill`.

## What it cost

One sync of the engine for each verdict.

## A second reader

The gate was read against every kind of read, and against the verdict's being made durable. Nothing was found, and the mutants are caught.
