# F1: a vote for a log that was not yet durable

## How it showed

An acknowledged write was lost after slow syncs and two kills, though no disk lost anything that it had synced.

A follower had the write in memory only, because its log was slow. The leader restarted, and the follower asked for votes, naming the entry.
They were granted, and waited for the voters' disks. The follower was killed, and came back without the entry and without its new term, in
the same incarnation. It campaigned for the same term. The old votes now left the voters, addressed to the new process, which counted them
and led without a committed entry.

## The cause

There were two, and the loss needed both.

- Each sender chose between `Send` and `SendAfterLog`, and the request for votes used the first.
- A batch was addressed to a boot when it left, and not when it was made. An answer that waited for a sync went to whoever ran the store by then.

## The fix

Both are closed, each as a rule of [the architecture](../decisions/design-details.md#what-leaves-a-store), which lists what every message relies on.

- R34: senders no longer choose. The worker holds back every message until the log is durable, unless `Message.WaitsForLog` lists its kind
  with the reason why it need not. A kind that is added later waits.
- R35: Raft's answers can only be sent by `Answer`, which takes the process that asked. Their batch names that boot, and is dropped if another
  has taken its place. The confirmation of a read names it too.

## The tests

`TestVoteForAnUnsyncedLogLosesNoWrite` and `TestSlowDisksAndTwoKillsLoseNoWrite` lose the write without the fix.
`TestAnswerIsNotSentToTheNextProcess` shows the second cause alone.

No seed of the simulator had found this, since its kills seldom fell between a send and its sync. Its storms now have aimed kills and
slow syncs, and a third of them have an audit of what is said against what is durable ([testing.md](../../docs/testing.md#random-storms)).
With the fix taken out, the audit fails in `TestRandomStorms`. Without the audit, over half the seeds of `TestAimedKillsLoseNothing` elect a leader
that lacks a committed entry.

The model had taken an append to be durable at once. A disk in it can now stall, and `TestEachWaitForASyncIsNeeded` lets each of five things go
before its sync. With the request for votes, it finds this bug in 13 moves. It lets an answer reach any later process, so it also shows that R34
is enough without R35.

## What it cost

An election takes two syncs one after the other, the candidate's and then the voters', where they used to overlap. That includes a
transfer of leadership and the first election of a split's right half. Writes and reads are as they were. A snapshot's header has one more
field, the sender's boot.

## Changed tests

One case of the script `recover_from_a_survivor` keeps the news of a merge's commit from the survivor. Its pattern named notices and
heartbeats, but that news travels in an append with no entries, and the case passed only because the crash came first. The pattern now
names such appends too. What the case expects has not changed.

## A second reader

Every kind of message was read against what it relies on, with snapshots, surveys, witnesses, reports of a freeze and relayed batches. Nothing was found, nor in 400 mixed storms, and the mutants of R34 and R35 are caught.
The changed `hold` in `recover_from_a_survivor` keeps back more than it did, for the same expected output, and the reworded mutants remove the same guards.

One of 600 seeds of `TestLastingFaultsStraightAfterAStorm` reported a stale read, and that was the simulator's mistake: see [the journal of it](bug-claim-judged-without-its-witness.md).
