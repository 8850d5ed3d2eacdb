# A node that woke from a pause judged reads by a clock that stood still

## How it showed

It called the timestamp of an acknowledged write "the future", which is not retried, and served a recent read that was 63 s old (F12; P4, P10, P17).

## The cause

A pause looks just like a leap of the monotonic clock, so the store's clock waits for the next vote. It did not know that it was waiting.

## The fix

A store is sure of the time only for a second after [another machine's word](f10-one-clock-moved-the-time.md), by its monotonic clock, which has run on through the pause. While it is unsure, a recent read,
a read past its replica's closed timestamp and a write all wait, and then get `UNAVAILABLE`. The batches that waited in its sockets are old news. Each echoes a reading of its own clock,
which bounds how old, and a timestamp is in the future only if it is beyond that too, and beyond any clock that could not be outvoted.

The first version left out that last part if any wall clock showed the cluster's time. The replay then found a read of the present refused, during a hail of restarts with one clock an hour behind:
beside that clock the time lagged by over half a second. Now the later clock always counts.

## Tests

`TestReadAtAWakingNodeIsExactOrRetryable`, `TestRecentReadAtAWakingNodeIsRecent`, `TestStoreThatWakesCallsNoTrueTimeTheFuture` and `TestTimeThatLagsCallsNoTrueTimeTheFuture`.

## What it cost

A node that is cut off says "try again" to a read that really is in the future. A recent read reads the monotonic clock once more.

## What is left

A machine whose monotonic clock stops with it, as in a suspend, cannot know that it was paused until it hears a peer or a second has passed.

## Changed tests

In the script `bug_recent_read_ahead_of_the_clock`, three refusals by a node that is cut off are still `UNAVAILABLE`, but now say that it is unsure of the time. That hides the guard that
the script is for, so each case is played a second time on a node that hears its peers but not the range, where the old message is required.

## A second reader

A store goes by its own clock if that is within 200 ms of the vote. So one could raise a range to its limit, and give out a timestamp that another called the future until it had word of it.
Covering reads run at that limit while some range has no majority. The future now begins 200 ms later (`TestNoStoreCallsTheFutureWhatAnotherMayHaveReached`, mutant `tolerated-future`).
A read that falls in between waits for the clock, or gets `UNAVAILABLE`. The changed script is as strict as it was, since each case is played again with the old message.
