# A span delete that was refused deleted a part of its span

The independent test of the clients found it.

## How it showed

A certificate for `p/` deleted from `p/` up to `z`. With one range it was refused. With a split at `p/5` it was refused too, but `p/1` and `p/2` were gone.
A reader's span delete, which can never apply, had an unknown outcome. A scan of an empty span within the prefix was refused.

## The cause

A node judged each piece alone. The client sent all pieces at once, and at the first refusal counted those under way as doubtful. For an empty span it asked for the bounds of everything after it.

## The fix

A node also judges the whole that a piece names. After a refusal, the client waits for the pieces that are under way. An empty span names one key, and a `BatchGet` of no keys asks nothing.

## What it cost

Nothing.

## The test

`TestSpanIsJudgedWholeWhateverItsRanges`.
