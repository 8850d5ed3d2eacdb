# With every clock set back, a committed timestamp was called the future

## How it showed

In [a replay](../runs/promise-checks.md) with seed 110500503, every wall clock was a year behind and every node had just been paused. A read at the timestamp of an
acknowledged write was refused with `ErrFuture`, which is not retried (P10, P18). No data was wrong.

## The cause

A store judged how far the others may have got by the latest wall clock. Once the cluster's time is ahead of the wall clocks, each store goes by the time that it has kept, and pauses
put those seconds apart. The nodes do not log their clocks, so this was shown on a model of three stores with random pauses: with right clocks none of 1,000 histories
called a commit the future, and with the clocks a month behind 848 did.

## The fix

While a store's clock is ahead of the wall clocks, or its own wall clock has lately jumped, a timestamp is in the future only if it is four seconds further ahead (twice `Overrun`).
The second case is for two stores that have gone back to their wall clocks while a silent third was still ahead.

## Tests

`TestClocksThatWereSetBackCallNoCommittedTimeTheFuture` fails without the fix. It passed once with 6,000 histories, and keeps 100.

## What it cost

In those states a read that is up to about five seconds ahead waits or is told to try again, where it was refused at once.

## What is left

The four seconds are argued from `Overrun` and tested, not proved: the widest gap seen was 2.9 s.

In 0.4 a store forgot at a restart that its clock had jumped. Two that had restarted could then refuse what a silent third had committed in its last seconds.
So the four seconds are now allowed whenever a peer is silent. `TestWhatASilentStoreCommittedIsNotTheFutureAfterRestarts` shows it.
