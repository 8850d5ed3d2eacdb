# A split that was "unavailable" could still happen

A review of the clients noted it.

## How it showed

A split, a merge or a transfer of leadership that ran out of time ended in `ErrUnavailable`, which promises that nothing has changed. A caller that repeated such a merge could absorb a second neighbor.

## The cause

Only writes were ever in doubt. But a range goes on with a change that it has begun, whatever it answers meanwhile.

## The fix

Such a call ends in `ErrUnknownOutcome`, and the command exits with 4. That error, and the one of a span delete that is half done, keep what ended the call: the context's error, or `ErrClosed`.

## What it cost

`IsRetryable` is false for these, even if no node was reached. A split and a transfer are still safe to repeat.

## The test

`TestChangeOfARangeThatMayYetHappenIsNotCalledUnavailable` and `TestHalfDoneSpanDeleteSaysWhatEndedIt`.
