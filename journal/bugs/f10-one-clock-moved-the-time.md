# One wrong clock moved the cluster's time for good

## How it showed

One machine with a wrong clock put every range ahead, by up to a year, and a request ID applied twice (F10; P24, P39, X18). There were five ways:

- The floor ran unseen on a fast monotonic clock, and a pause let out all that it had gained.
- Two nodes on one machine had two votes, and settled on its clock with each other.
- So did a machine's old store and its new one, if its clock was wrong anew at each start.
- A node that had been alone still called its time settled, and a peer that started took it.
- A leader with no majority logged an entry at its own time, which committed later.

## The cause

A store's clock was its own estimate, and [a rule for each case](../decisions/clocks.md) was to keep a wrong estimate from spreading.

## The fix

There is now one rule: **the clock shows only a time that two machines have reached, each by its own clocks.** Every batch carries its sender's word: its machine, its wall clock,
and the time that it has kept since its last vote. The vote is the median of the wall clocks, one for each machine, and no later than two machines' words. A store that hears no other machine
has no vote, and its clock stands still a second past the last word. So whatever is logged, gossiped or taken over by a store that starts was borne out by a right clock,
and nobody has to remember to check. The stopwatch, the running floor and the seconding are gone.

- While ranges are in the future, the pace is the median of the kept times, less an eighth. No store takes another's on its word.
- Ages are counted in time that another machine's monotonic clock has seen pass too. The cluster's clock would not do as the second opinion: a clock that is behind sets the time
  for two, and can then make it run fast as it catches up (`TestClockThatCatchesUpAgesNothing`).
- A machine that serves a range by itself, or is the only one, votes among its own stores. It must, or a cluster of one or two machines would stop with its data intact.

| Option | Why not |
| --- | --- |
| A guard for each of the five | They passed their tests, and left an estimate that any new caller could log. |
| Go alone when the others are dead | That is silence, which is just what a node that is cut off hears. |
| Take the time from a peer that was settled | A right node beside one that is behind looks just like a fast node beside a right one. |

## Tests

`TestOneFastClockAndAPauseMoveNoTime`, `TestOneMachineHasOneVote`, `TestMachineThatReplacesItsStoreHasOneVote`, `TestNodeThatWasAloneDoesNotSetTheTime` and `TestLeaderThatIsAloneLogsNoTimeOfItsOwn`
are the five. `TestFastClockExpiresNoRequestIDWhileRangesAreInTheFuture` is X18. `TestOneWrongClockOfTwoCostsNoAvailability` and `TestMachineThatServesAloneKeepsTheTime` bound the cure.
The simulator's wrong clock now also runs at the wrong rate, and a new band of seeds mixes it with damage, mistakes and transactions.

## What it cost

- A batch between stores is about 15 bytes longer, and its fields for the clock have changed. A write reads the monotonic clock once more.
- With one machine down and one of the other two behind, the time is behind by as long as that one was away. Before, the right one was believed if it had stayed up.
- A request ID does not age on a node that is cut off, so it may last longer.

## What is left

- A machine that has a range's majority is believed. If both its clocks run fast, request IDs expire early, and nothing on it can tell.
- Nodes on one machine with different `--machine` names have a vote each.
- Beside a single peer, a clock that is behind and runs slowly slows the cluster's. Reads that are recent by that clock are then older than they should be.

## Changed tests

All are in `peers/clock_test.go`.

- `TestEarlierOfTwoNewClocksIsTaken` required a store that was alone for twenty minutes to keep exact time by itself, which is the bug. It now requires that its clock stood still, that it is unsure,
  and that it has the exact time a second after it hears its peer again.
- `TestNoMonotonicClockMovesTheClustersTime` passed over the wrong store while that was cut off. Now no store may ever be ahead. One that hears no peer may be behind, but only if it says that it is unsure.
- `TestEarliestOfThreeNewClocksThatDisagreeWins` called a function that is gone. It gives the same three clocks to three stores.

## A second reader

Clusters of one to four nodes were tried, on one machine, on one each, and on two. Each node was killed in turn, and then all but one, which was also restarted alone.
Wherever a majority was up, every node served writes, transactions, and current and recent reads through the etcd API. A node that was alone served the past (P19), and refused
the rest with errors that can be retried. Those runs had right clocks. Reading the vote showed no further way for one wrong clock to move the time or to expire a request ID.

The changed tests are as strict as they were, but for a store that is alone, whose clock may now be behind if it says so. That is the fix.
