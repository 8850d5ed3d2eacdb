# A dispute went on after the keys had been put right

## How it showed

The guide said to put the right values, and that the dispute would end once the wrong ones had left the history. A review found three ways in which it did not.

- A leader let history go only if it had garbage of its own. If the wrong keys were on followers alone, deleting them left it none, and the range stayed unavailable for good.
- Otherwise the dispute ended only at the next check, which by default is up to two hours away.
- A version counts the writes to its key, so a put does not make a replica that has missed a write agree. This one was found by reading.

## The fix

A disputed range raises its GC threshold every half of `history.keep`, whatever garbage it has, and is checked each time. The guide says to delete a key before putting it right.

## The test

`TestDisputeEndsSoonAfterStrayKeysAreDeleted`.

## What it cost

A disputed range is read through, and its leader logs the difference, about once a minute.
