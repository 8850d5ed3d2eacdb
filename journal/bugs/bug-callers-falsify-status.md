# One caller could have status call a sound range unavailable

This is N13 of [the check of the promises](../runs/promise-checks.md). No answer was wrong.

## How it showed

In the scenario `forger` (seed 471790387), `seam status` said "1 unavailable" for a minute while every other client was served (P53). So any certificate could raise that alert.

## The cause

Status goes by [the callers that a leader sends away](f52-links-that-fail-in-turn.md), and counted every wait of a second, whatever it was for. A caller can bring several about in a sound range.
It can hold a key with 5 s of patience and ask for it, or send a step or a current read that names a time in the future. Honest callers that crowd on one key did the same.

## The fix

A wait counts only if a sound range would have ended it, whatever its callers did. One for held keys counts while some hold in the range is still there half a second after its patience ran out,
since its recovery has then gone unanswered. One for a time that the caller named, or behind other transactions that read spans, does not count.

`TestWaitThatACallerBringsAboutIsNotCounted` fails without the fix. `TestLeaderCountsTheCallersThatItKeptWaitingAndSentAway` is unchanged. `forger` deals `wipe` and `lasting-cut` again, and `intruder` deals `wipe`.

## What it cost, and what is left

Status no longer tells of a key that is merely too busy, or is held within its patience. Nothing stored or sent has changed.
A caller that leaves more holds behind than a node can recover in half a second should still show. That was not tried.

## Changed tests

With those faults, `forger` took the end of a range for another's value: the key ended in a label, and the next byte of the message was a space. The guide says that any client learns
the keys at which ranges begin. So `forger` now leaves the bounds of a route out of its search for values, and searches all else as before.
