# What a wrong clock may cost

The cluster's clock goes forwards only on the word of two machines, and takes the earlier of two that disagree. It never falls more than half a second
behind a committed timestamp. No range is raised more than half a second past it, whatever a caller claims.

The rules below were later replaced by [one](../bugs/f10-one-clock-moved-the-time.md), which also closes most of what this page says remains. The floor, the limit and the doubt of a jump are as described here.

## The problems

No answer depends on a clock, but timestamps never fall, so one that is too late cannot be taken back.

- **One read moved every range a day ahead.** A scan must raise each range to the latest one's time, so a caller could mark a timestamp as `confirmed`, and was believed.
  A minute after a write, a read at two seconds ago gave the old value, and no history was collected.
- **A clock that started a year ahead broke scans for a year.** With the third node down, nothing outvoted it. Its range was then further from the others than a scan could raise them.
- **One slow clock expired a request ID.** That has [its own page](request-ids.md).
- Earlier, in the drill `clocks`, two clocks that jumped got 15% of the follower reads refused, and aged the history by an hour.

## Evidence that a range may be raised

| Option | Verdict |
| --- | --- |
| A smaller allowance for `confirmed` | A caller repeats it, and ranges that are further apart still cannot be scanned. |
| A signed timestamp, which the caller passes on | The etcd API has only a bare revision to pass on. |
| Stores tell each other the highest `last`, and allow reads up to it | Scans work. But in a range that is ahead, "two seconds ago" stays stale, and nothing expires. |
| **The clock itself keeps up with what is committed** | Chosen. There is one time, so everything else works as it always does. |

This journal once rejected "a clock that never goes back", because one mistake would put the cluster ahead for good. That was the wrong comparison: after such a mistake the ranges
are ahead anyway, and a caller who reads at its own wall clock is better served by "too old" than by a state that is a year stale.

The **floor** is the latest committed timestamp less the half second that a caller may add, so callers cannot ratchet it. Heartbeats carry it, and so does gossip while it matters, since stores that
share no range exchange no heartbeats. It runs at seven eighths of real time, so the wall clocks catch up in the end. `confirmed` now only lets a read *wait* for the clock, for up to 5 s.

## Keeping one clock from making the mistake

- The vote is the median of the wall clocks. Each batch carries its sender's wall and monotonic clocks, so a jump is seen exactly. For ten minutes a clock that has jumped
  counts as a vote for the time so far, unless all agree. (Taking its vote away would let one node that restarted with a wrong clock rule two that had just been put right.)
- A store that has just started has no time so far. It takes that of a peer whose vote two machines have agreed on, or else the earlier of the two clocks.
  Too early costs freshness while it lasts; too late costs for good. It votes as soon as it hears a peer, before that peer can help it commit anything.
  If three or more disagree it takes the earliest. It took the median, until seed 8380535 wiped the machine with the wrong clock, whose old and new stores then both voted.
- Two stores that agree on another time are two votes only once both have been heard to run together. Two nodes on one machine still are two.
- A store that has lost its peers keeps the time that it had, and does not fall back on its own clock.
- A store that shares ranges with fewer than two others exchanges heartbeats with two all the same, since its callers take the time from it.
- A founder has no peers yet, so `seam init` compares clocks itself.
- History ages by the monotonic clock across a leap of the vote, and none goes until a store has been up for `history.keep`, or ten minutes.

## A monotonic clock that is wrong

The first design trusted every monotonic clock. In a test of three stores, one that leapt 720 hours put all three 630 hours ahead, and one that ran a quarter
too fast gained them 56 s in ten minutes. Checking a machine's two clocks against each other would not do, since a broken oscillator moves both.
Its word reached the others in three ways, and each is closed:

| The way | Now |
| --- | --- |
| Between votes the time, and the peers' last readings, ran on the monotonic clock. | They run for at most a second after a vote. A real pause is made good by the next vote, which is held as soon as a peer's reading has moved. |
| The floor always ran, and the highest was believed. | It stands at the committed timestamp, which is a fact, unless that is over 2 s ahead of the vote. One clock cannot put it so far. |
| Beside a single peer, a machine's wall clock and its time so far were two votes of three. | The outcome is at most half a second past what some peer thinks. |

The second row was not quite true, as seed 139367 later showed. Between two machines that have just started, the earlier clock wins, so one that is far *behind* puts the vote behind the floor
and sets it running. Each leap of that machine's monotonic clock then added seven eighths of a second for good, and six put a range 2.5 s ahead. The floor now leaves out the whole of any gap of over a second
(`TestLeapsDoNotCarryTheFloorForwards`). In that same state, a monotonic clock that runs fast or gains in smaller steps can still carry it forwards.

A vote on the floor was the other option. But one store may be the only one to know of a range that is ahead, and must then be believed.

`TestNoMonotonicClockMovesTheClustersTime` has two or three stores, and a clock that leaps 720 hours, or runs a quarter too fast or twice as fast, with or without its
wall clock. Callers raise ranges to the limit throughout. In twenty minutes no store that could commit is over 1.1 s off.

## What finds it

One seed in four has [a wrong clock](../../docs/testing.md#random-storms). These are counts of such seeds, with guards taken out:

| Taken out | Failed | The first to fail | How |
| --- | --- | --- | --- |
| the limit on `confirmed` (a day, as it was) | 10 of 32 | 2nd | a range is ahead of the true time |
| the earlier of two clocks | 10 of 77 | 2nd | the same |
| the floor | 6 of 70 | 8th | a range cannot be read at another's time |
| refusing a named write that is older than the records | 10 of 25 | 8th | a write has two outcomes |
| ageing by marks, the floor, a settled peer's time and the later stamp, all together | 1 of 90 | 79th | a request ID is forgotten early |
| ageing by marks alone | 0 of 168 | | the other guards keep timestamps right; `TestNoClockExpiresARequestID` finds it |

## What remains

- A lone node cannot tell a wrong clock from a right one. It ignores a jump for ten minutes, but believes its clock at start-up. If that was ahead, so is the cluster from then on.
  It loses no request ID by that, and no history before `history.keep` (or ten minutes) is up, but reads at the old timestamps are refused as too old unless they are `confirmed`.
- While only two nodes that have just started can talk and one is slow, the cluster's clock is behind by up to the time for which they were down or idle.
- A node that restarts forgets whom it doubted.
- While the cluster is ahead of the wall clocks for another reason, a monotonic clock that is over a seventh too fast keeps it there.
- A monotonic clock that runs fast, or leaps by less than a second, inflates the ages that a leader logs for request IDs. The second guard, that the cluster's clock must show them
  to be as old, is then the only one. It is no guard on a lone node, or after the cluster has been started ahead.
- The simulator's monotonic clocks leap, but never run at the wrong rate. Only the unit test has that.
