# Placing replicas and leaders with no master

## The problem
Every range's leader decides alone, about once a second, from gossip that is
seconds old. Thousands of leaders see the same surplus at once, so any rule of
the form "move to the emptiest store" is obeyed by all of them. And a move takes
three steps, between which the leader may change, so there is nowhere to keep a plan.

## How it was measured
With the model in `internal/placement/model_test.go`, not on real nodes. Each
leader sees each store's facts 1-4 s late, and leaders disagree. A range rests
3 s after a change. A store sends 50 snapshots a second and has at most 32 moves
open (200 and 128 for the 300-store runs, which start with all ranges on three
stores). "Balanced" is every store within 10% of the mean in replicas and 20% in
leaders (twice that at 300 stores). Times are the model's seconds. Unless noted,
a row is one seed. `go test -v ./internal/placement` prints the final policy's rows.

## No state between steps
A policy only ever chooses the store to add. A learner is a move to finish, and
of four voters the least useful goes. The one thing that must be remembered, where
a range is heading, is read from the order of its members: the newest marks it.

## Moving in proportion to the gap
A range compares one of its stores with one other, and moves with a probability
that makes the total flow a gain times the gap. Growing from 3 stores to 12 with
2,000 ranges needs 4,500 moves:

| gain for replicas | balanced after | moves |
| --- | --- | --- |
| 1 (close the gap at once) | never; stopped at 900 s | 87,676 |
| **0.1**, three seeds | 70-72 s | 4,487-4,530 |

With facts up to 10 s late, 2 snapshots a second and no limit on open moves,
1,000 ranges took 2,514 moves where 2,250 were needed. Once at rest, 200 more
seconds saw no step.

For leaders (3 stores, 1,000 ranges, all led by one; 667 transfers needed), a gain
of 0.33 towards each follower closes the gap in one round on paper. It never came
to rest: 91,498 transfers in 900 s. A gain of 0.07 took 14 s and 758 transfers.

**A wrong guess.** I gave each range a favorite voter, by hash, with a high gain
towards it, reasoning that "all at their favorites" is nearly balanced and so
cannot be overshot. On 2,000 ranges (1,333 transfers needed):

| gain towards the favorite | balanced after | transfers |
| --- | --- | --- |
| 0.5 | 10 s | 1,982 |
| 0.5, facts up to 10 s late | 50 s | 3,462 |
| 0.3 | 12 s | 1,675 |
| 0.05, like any other voter | 14 s | 1,331 |
| **no favorite, 0.07** | 9-10 s | 1,386-1,439 |

It bought nothing that a slightly higher plain gain did not, so it went. (Its
code is in 9f59fb6.)

## Few peers
Stores stand on a ring, zones interleaved, and a range's replicas stay within 9
places of each other. Diffusion along a ring is slow, so a range may also jump:
one replica goes far away, and the others are gathered after it. At 300 stores
and 8,000 ranges, where 24,000 moves is the least possible:

| | peers of a store, mean (most) | moves | balanced after |
| --- | --- | --- | --- |
| any store may be chosen | 101 (113) | 25,690 | about 1,050 s |
| **ring**, three seeds | 12.9 (24) | 33,993-34,360 | 154-166 s |

The first row is the same code with an unlimited reach. Its time is unfair to it,
as the guard against flooding a store is sized for a small reach. The ring's
price is real: a third more moves when a cluster is built from nothing. With one
zone it gave 19 peers (most 31), measured before following was added.

Fixed triples of stores were not built: a range half-way between two triples
cannot tell which way it was going.

## Neighbors together
Measured as the moves needed to align two neighbors, after growing from 3 stores
to 12 in three zones. Chance gives 2.25.

| | moves apart | balanced after | moves |
| --- | --- | --- | --- |
| no regard for neighbors | 2.25 | 69 s | 4,479 |
| a move's chance doubles for each neighbor gained | 1.66 | 82 s | 4,449 |
| **and ranges follow neighbors to emptier stores, gain 0.6** | 1.13 | 68 s | 4,478 |
| following with gain 1.8 | 1.02 | 63 s | 4,579 |
| following 0.6, chance tripled, other gains cut by 30% | 0.79 | 103 s | 4,505 |

At 300 stores a gain of 1.8 cost 39,973 moves against 34,181. No range moves only
to be beside a neighbor: ranges that merge are small, so aligning them when the
time comes is cheap.

## What falls short
- At 300 stores built up from three, neighbors end 2.6 moves apart, near chance.
  Splits in place keep them together; balancing on that scale does not.
- A hot span whose 36 ranges share three of 12 stores takes 110-117 s to get
  within 40% of the mean load (three seeds). At first it took 277 s, because a
  range looked at a single store for relief; it now looks at four.
- When nine of 12 stores start leaving at once, leaders that have not heard yet
  move replicas onto them: 4,813-5,783 moves where 4,500 were needed.
- Replicas are balanced by count, not bytes. A full store takes no more, but sheds none.
- Asking about a range at rest takes 0.5 us and no allocation at 1,000 stores, and
  building the view 2 ms (on a shared machine).
