# One read ended every node that it was sent to

## How it showed

In the scenario `forger` (seed 211172238), all three nodes panicked within five seconds (P11, P56). Any certificate that may read one key could do that, and so could an honest read at a revision that was too old.

## The cause

Since 7896c6a a current read can name a timestamp, and ask whether its keys have changed since. The gate refuses one that is too old or ahead of the clock, and a refusal has no view of the replica.
The store went on to confirm it as it does every current read, by that view. No version with this bug was released.

## The fix

A refusal is answered at once. It tells nothing of the data, so it needs no confirmation. `TestCurrentReadOfATimeThatIsNotKeptIsRefused` panics without the fix. It costs nothing.

## A second reader

The gate makes a reading without a view in one place only, and every use of the view comes after the new test. A deposed leader may refuse unconfirmed, but by the same rule as a follower does a read at that timestamp.
No fault was found in the fix. A current read that may wait for the future could [falsify status](bug-callers-falsify-status.md), which is fixed. It changed no test.
