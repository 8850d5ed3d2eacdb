# One read ended every node that it was sent to

## How it showed

In the scenario `forger` (seed 211172238), all three nodes panicked within five seconds (P11, P56). Any certificate that may read one key could do that, and so could an honest read at a revision that was too old.

## The cause

Since 7896c6a a current read can name a timestamp, and ask whether its keys have changed since. The gate refuses one that is too old or ahead of the clock, and a refusal has no view of the replica.
The store went on to confirm it as it does every current read, by that view. No version with this bug was released.

## The fix

A refusal is answered at once. It tells nothing of the data, so it needs no confirmation. `TestCurrentReadOfATimeThatIsNotKeptIsRefused` panics without the fix. It costs nothing.
