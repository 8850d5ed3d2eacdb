# A leader passed on data that its own log named as wrong

One wrong replica became two, and a range that could have repaired itself was left disputed.

## How it showed

A review suspected it of a paused leader, which never applies a verdict that it passes over. A script showed it with no pause. A had a wrong value and led. A check found that, and A logged the verdict, but
B's acknowledgement was slow. C came back on an old disk, and A sent it a snapshot. C then had the wrong value too, and was not named by the verdict. The next check left the range disputed, and it answered no read.

## The cause

A leader judged whether it may overwrite a follower by its applied state alone. It sends snapshots before it has applied all of its log, and may need one to commit anything.

## The fix

Every verdict in the leader's log now forbids what it would forbid once applied. It need not be committed, since the digests have shown it already. That also covers a paused leader.

`TestLeaderPassesNothingOnOnceItsLogNamesItAsDiverged` fails without the fix. No test has the paused leader.

## What it cost, and what is left

Nothing that is stored or sent has changed. If such a leader needs that follower for a majority, the range waits for the third voter, as it does once the verdict is applied.
The follower's side of this is [another bug](bug-overwritten-before-its-copy.md).
