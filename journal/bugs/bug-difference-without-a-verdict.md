# A leader saw two digests differ, and went on answering

## How it showed

A was wrong and led. Its digest differed from C's, and B gave none. The check was abandoned, and the range served as before for as long as B was away. Nothing was logged or counted.
If A then restarted, or the range split or moved, the difference was forgotten. If B and C each needed a snapshot, all three came to agree on the wrong value, and reads returned it.

If B's disk was nearly full, B could keep no copy and so got no snapshot. No check could end then, and the range served for ever with replicas that were known to differ. Status said only that B was behind.

## The cause

A verdict needed three digests, so a difference between two lived in one leader's memory.

## The fix

Once two digests differ, the leader changes nothing else in the range, and does not freeze it. If the third has not come in 10 s, or its replica has missed the check, the leader logs a dispute with the two as parties.
The third member is no party, as a replica that is added during a dispute is none. If it catches up from the log, the next check names the wrong replica and the range mends itself.

## Tests

`TestDifferenceBetweenTwoIsLoggedBeforeItCanBeForgotten`, `TestThirdReplicaEndsTheDisputeOfTheOtherTwo` and `TestLeaderThatHasSeenADifferenceOverwritesNobodyWithoutACopy` fail without the fix.
The mutants are `two-make-a-dispute` and `verdict-first`.

## Changed tests

The last of those filled the range's log while C was cut off, and took for granted that every put succeeded. The range now refuses them, so the test offers forty puts and ignores their answers.
It asked that each follower have the right value or a copy. It now asks that B have a copy, that C have the right value, and that the range answer no read.

## What it cost, and what is left

Such a range refuses reads until the third replica is back, even if its leader was the right one. A repair can wait 10 s. Nothing that is stored or sent has changed, and no entry applies differently.

A change of leader within those 10 s [was a further bug](bug-difference-forgotten-by-the-next-leader.md). See also [what is copied before any check](bug-copied-before-a-check.md).

## A second reader

By reading, a healthy range cannot be disputed. Silence and a missed check never set `differs`: only two different sums for the same entry do, and a change of generation abandons the check.
Both mutants are caught. The changed test is stricter about the outcome, since C must now have the right value where a copy would do.
