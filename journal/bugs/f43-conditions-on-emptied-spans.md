# Conditions on an emptied span stopped every range

A span of 200,000 keys had just been deleted, and 500 transactions asked whether it was empty. Each stepped over all the deleted keys, on every replica. They shared a few entries, so the
workers of all three nodes were busy for 20 s, and their other ranges served nothing (P45).

An entry and a round end after so many bytes have been handled, and a deleted key counts as none. It cannot be counted either: replicas collect at their own pace, and
[must all cut an entry at the same write](f02-steps-out-of-turn.md).

So nothing is measured. A leader ends an entry with any step that reads a span, and a replica ends its range's round with any entry that has one. Neither changes what an entry does.
Other ranges now wait for one such step at a time. `TestConditionsOnAnEmptiedSpanLeaveOtherRangesServing` shows it.

## What it cost

Each step that checks or lists a span takes an entry and a round of its own, however small the span is. The 500 transactions take as long as they did.

## A second reader

The fix holds, but an entry of one write is never cut short, so [what such steps leave had no bound](bug-small-steps-with-large-outcomes.md). A leader now has only a few in its log, and the range's other writes wait behind no more than those.
