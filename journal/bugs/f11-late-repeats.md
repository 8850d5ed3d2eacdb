# A repeat that was made in time applied again

## How it showed

With `request.keep=8s`, a deposit was made again after 7 s, on a link that then stalled. It arrived after its ID had been forgotten, and was paid twice (P24, P34). Transactions did the same.

## The cause

A range refused only a write that was born before the records that it had forgotten. That covers a call's own retries, but a second call is born later than the first one's record.
A call that was merely refused was also born again for each attempt, and a transaction's undated ID was not checked at all.

## The fix

- Records are kept for a *grace* beyond `request.keep`: an eighth of it, but at least 2 s and at most 15 minutes.
- The entry that forgets some also logs the time that was a grace ago, as the range's `CallThreshold`. Every ID that is forgotten was `request.keep` old by then. The threshold is replicated like the others,
  so a changed setting or a new leader does not alter what it means.
- A call that finds no record, and was made before that threshold, is refused. Its outcome is unknown, since an earlier call may have applied.
- A named write, and each step that carries a transaction's ID, says when its caller asked for it. The client works that out for each attempt, as the cluster's time less the call's age by
  its monotonic clock. A slow clock gets one more try, with the range's time.

`TestRepeatThatIsMadeInTimeAppliesOnce`, `TestRepeatOfATransactionThatIsMadeInTimeAppliesOnce` and `TestNamedWriteKeepsTheAgeOfItsCall` show it.

## What it cost

With the default settings, records stay about 1% longer. A named call that has been under way for longer than the grace may end in "outcome unknown" though it was the first of its name.
A range's progress record, the entry that raises its thresholds and a transaction's step have one more field each.

## What is left

A hand-made write that leaves its birth 0 says nothing of its age, and is evaluated. The Go client always gives one.

## A second reader

Merges, splits, snapshots, the client's queue and the later pieces of a span delete were read. Each carries the threshold or the age of the call, and no way to pay twice was found, beyond a caller's clock that is ahead.
`TestWriteIsBornAgainWhenItsRangeSays` only passes a new argument, and is as strict as it was.

The mutant `request-overrun` had been widened to take out the grace too, and by the end of the day it survived even so. Since then time counts only if two machines have seen it pass, and the marks have the grace as well.
With the margin alone taken out, and small leaps on one node or two, no ID was seen to go before `request.keep` and the grace. So the mutant is as narrow as it was, and is listed as a spare guard. Its test is unchanged.

A third reader checked that listing. With the margin taken out, and two leaps of 850 ms on one, two or all three nodes, with and without their wall clocks, at six phases of the marks, no ID went before
`request.keep` and the grace: the earliest was after 5.24 s of 5 s. So the marks do hold the line alone in these cases, and the listing stands.
