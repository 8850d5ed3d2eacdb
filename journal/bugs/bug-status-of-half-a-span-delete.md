# RequestStatus called half a span delete applied

The independent test of transactions and request IDs found it.

## How it showed

A `DeleteSpan` with a request ID over 40 ranges ran out of time. `RequestStatus` said `APPLIED`, with 36 keys still there.

## The cause

The caller's ID names the first piece alone, and the status ignored that piece's `Resume`.

## The fix

A piece that ended with its range has the status `PARTIAL`, with where the next begins. The client follows the pieces by their derived IDs, as a repeat does, and says `APPLIED` only at the last.
An empty span with an ID now leaves a record too. The status is new, and an earlier client does not follow the pieces. It shows the number 4 for any delete of several ranges, even a finished one, which is safer than `APPLIED` for one that is not.

## What it cost

One question for each piece.

## The test

`TestSpanDeleteIsAppliedOnlyOnceAllItsPiecesAre`, and the mutant `status-of-a-piece`.
