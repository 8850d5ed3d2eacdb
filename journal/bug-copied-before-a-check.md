# A wrong leader is copied over both followers before any check

This is open, as the known issue `copied-before-a-check`.

## How it shows

Bad memory changes a value on the leader. Both followers are then moved to other stores, or fall behind and get snapshots. All three now agree, every later check passes, and reads return the wrong value.
One of 250 random scripts with a wrong value ended so. `TestWrongLeaderIsFoundOutThoughItsFollowersMove` shows it with no outage at all, by removing two nodes.

## The cause

A snapshot is taken on its sender's word. A check follows it, but comes after the next move, waits for its turn at 4 MB a second, and needs three healthy voters.
Only [a difference that has been seen](bug-difference-without-a-verdict.md) holds anything back.

## No rule covers every case

A and B take some adds to a counter while C is away. B goes down, and A's counter goes wrong. C returns, and the range needs it for its majority, so A refills it. They take more adds, until the log that B lacks has gone. Then B returns.
There is another history, with no fault and with one add of a different amount, in which all three stores now hold the same as in this one. A rule that refuses either snapshot here refuses it there, and so stops a range that has a
healthy majority, or leaves it short for good. Only a log that is never truncated could tell the two apart. That part is a limit in the README.

## Two rules would cover most of the rest

1. **Check before copying.** While two voters are up to date, compare them before a snapshot is sent or a learner is added. That covers moves, and restarts in turn.
2. **Compare while installing.** A live key of a snapshot that was last written before the receiver's own closed timestamp must be on the receiver too, and the same. That needs no common entry, and covers
   outages that overlap, for the keys that did not change. It must leave out keys that were held and ranges that were rebuilt, and it needs a new refusal that opens a dispute. A false alarm would stop a healthy range until an operator came. It was not built.

The first was tried for moves: a range was checked, ahead of its turn, before each learner was added. That named the wrong leader in the test, and so found [another bug](bug-diverged-leader-with-no-successor.md).
But nine tests then failed, most of them since a range was no longer repaired or moved. A voter that is paused, or has no room for its snapshot, gives no digest, and is just the one that must be replaced. So the rule needs a check by two
replicas, and a bounded wait. It also adds three digests to every move, including those that a merge needs. It is the next thing to try.
