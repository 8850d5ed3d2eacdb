# Placing replicas and leaders with no master

## The problem
Every range's leader decides alone, about once a second, from gossip that is
seconds old. Thousands of leaders see the same surplus at once, so any rule of
the form "move to the emptiest store" is obeyed by all of them. And a move takes
three steps, between which the leader may change, so there is nowhere to keep a plan.

## How it was measured
With the model in `internal/cluster/placement/model_test.go`, not on real nodes. Each
leader sees each store's facts 1-4 s late, and leaders disagree. A range rests
3 s after a change. A store sends 50 snapshots a second and has at most 32 moves
open (200 and 128 for the 300-store runs, which start with all ranges on three
stores). "Balanced" is every store within 10% of the mean in replicas and 20% in
leaders (twice that at 300 stores). Times are the model's seconds. Unless noted,
a row is one seed. `go test -v ./internal/cluster/placement` prints the final policy's rows.

The first policy moved one replica at a time along a ring. It is described first,
since its gains and its failures led to [the present one](#teams-and-runs). Its code is in 406d14b.

## No state between steps
A policy only ever chose the store to add. A learner is a move to finish, and
of four voters the least useful goes. Where a range was heading was read from the
order of its members: the newest marked it.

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

## Teams and runs
On real processes that policy left four pairs of neighbors in five on different
stores of 9, so most merges moved data. At 300 servers a store had 17 peers, and
nearly every request had packets of its own. Both come from moving single replicas:
almost any three nearby stores end up sharing some range. Three things changed.

**A range remembers where it is going.** Its descriptor has a `heading`, set with each
change of members. That removes the objection to fixed triples above, and a neighbor
can follow a range that has only just set out.

**Teams.** Stores are laid end to end by zone and machine, each as long as the part of
the ranges that it should hold. That is three laps, and the stores abreast are a team
(systematic sampling, as in surveys). Every team has the best spread, there are no more
teams than stores, and even use of the lap gives each store exactly its share, whatever the
sizes of the zones. Sliding windows on the old ring would have had the last property
only for some shapes of cluster. Teams are only where ranges *go*: nothing moves because a
new store has shifted them. Single replicas still move to even out teammates.

**Runs.** Most ranges follow a neighbor, and few strike out alone. A run grows until it
meets the next, so the chance of striking out goes with the inverse square of the length
wanted: a fifth of a store's share, and at most 12. A busy store's busy ranges leave by
load whatever their neighbors do, which breaks up a hot run.

The model, from three stores, one seed each; before, and after the arrow:

| stores, zones, ranges | neighbors together | peers, mean (most) | replicas of a store | balanced after, s | moves |
| --- | --- | --- | --- | --- | --- |
| 9, 3, 243 | 34 → 95% | 6.0 (6) → 2.0 (2) | 79-84 → 78-84 | 36 → 27 | 510 → 660 |
| 9, 1, 2,000 | 18 → 92% | 8.0 (8) → 6.2 (8) | 658-686 → 649-692 | 30 → 26 | 4,030 → 4,161 |
| 10, 3, 2,000 | 26 → 94% | 6.6 (7) → 4.0 (6) | 493-688 → 481-685 | 48 → 111 | 4,133 → 5,006 |
| 48, 3, 1,296 | 4 → 90% | 19.4 (26) → 3.8 (12) | 78-85 → 76-87 | 94 → 65 | 4,902 → 4,846 |
| 50, 1, 1,296 | 3 → 84% | 27.4 (35) → 7.7 (13) | 75-81 → 73-83 | 92 → 48 | 4,561 → 4,834 |
| 300, 3, 8,000 | 3 → 86% | 13.0 (22) → 2.5 (11) | 76-87 → 74-87 | 144 → 120 | 34,841 → 29,058 |
| 301, 3, 8,000; facts 6 s old | 4 → 85% | 13.1 (24) → 4.8 (11) | 75-87 → 73-87 | 169 → 163 | 36,758 → 30,078 |
| 1,008, 3, 5,000; facts 12 s old | 15 → 60% | 10.9 (14) → 2.2 (10) | 14-16 → 13-17 | 558 → 288 | 62,067 → 20,093 |

Real processes under the ledger with archival, on 6 cores of a shared machine, one run each.
Other parts of Seam changed between the two builds too.

| | neighbors together | peers | replicas of a store | learners added in the run |
| --- | --- | --- | --- | --- |
| 9 nodes, 22 s after starting | 43 → 84% | 6.9 → 2.0 | 47-326 → 127-162 | |
| at 100 s, after 200 merges | 21 → 72% | 6.0 → 3.8 | 67-76 → 77-81 | 1,114 → 929 |
| 48 nodes, at 38 s | 14 → 91% | 18.4 → 2.8 | 15-813 → 78-101 | |
| at 105-110 s | 11 → 87% | 22.0 → 3.7 | 75-112 → 56-69 | 7,105 → 2,088 |

A hot span of 36 ranges on three of 12 stores is spread in 62 s in the model, where it took 110.

**What went wrong.** The first version never came to rest at 1,008 stores: 1,174,488 moves
in 900 s. Gossip slows with the cluster's size, and the gains were set for facts 4 s old.
Following also had one gain for all lengths of run, though short runs have more ends. The old
policy had not come to rest there either, and nobody had looked. All chances now fall in
proportion beyond 250 stores.

## Winning back the extra moves
Teams came with eight of the model's bounds loosened. Counted by `Step.Reason`, the waste was nearly all in following a
neighbor and in finishing those moves: after a store died, 198 repairs and then 33 follows. Its causes, and the cures:

- **Detours.** A move was judged by the means of the stores left and joined. None may now be more than half the tolerance on the wrong side of its share.
- **The repair chose well enough, and balancing undid it.** One successor's count was fresh and the other's seconds old. And a repair
  cuts runs short, so many more ends follow than the gain is meant for. Balancing now nearly stops during repairs, and following counts only the gap beyond the tolerance.
- **Moves that gossip cannot see yet.** With slow snapshots, far too many ranges set out before the new stores looked full. Replicas beyond
  three for each leader are moves under way, and `pace` sets them against what the stores lack.
- **Cold ranges made room for a hot span, and came back when it left.** They now wait for the hot ones.
- **Slow ends.** Without detours single replicas must do more: they go sooner to an empty store, and to close a calm cluster's last gap.
  A store with too many or too few leaders trades with any store across the mean.

Twenty seeds (401-420) that had no part in choosing the gains, before and after. Moves are the median and the most.

| case (bound) | moves | seeds over the bound | neighbors together, % | peers |
| --- | --- | --- | --- | --- |
| 3 stores to 12, one zone (4,725) | 5,266, 5,434 → 4,581, 4,681 | 20 → 0 | 88 → 82 | 9.6 → 10.6 |
| three zones (4,725) | 5,106, 5,250 → 4,551, 4,631 | 20 → 0 | 91 → 86 | 6.9 → 7.7 |
| stale facts (2,700) | 3,337, 3,806 → 2,475, 2,613 | 20 → 0 | 85 → 83 | 7.5 → 7.8 |
| 3 stores to 9 (1,300) | 1,505, 2,000 → 1,242, 1,320 | 20 → 1 | 93 → 87 | 4.9 → 5.5 |
| a dead store (1.1 for each replica) | 219, 369 → 203, 216 | about 10 → 0 | 82 → 74 | 4.8 → 5.0 |
| skewed load (2,500) | 2,936, 3,364 → 2,368, 2,685 | 20 → 1 | 86 → 78 | 7.2 → 7.7 |
| 12 stores, 600 ranges (1,450) | 1,661, 1,826 → 1,407, 1,501 | 20 → 1 | 91 → 84 | 5.6 → 7.1 |
| then a hot span (200) | 219, 267 → 110, 143 | 16 → 0 | 88 → 80 | 5.7 → 7.2 |
| 48 stores | 4,746, 5,482 → 4,063, 4,275 | | 91 → 87 | 3.1 → 4.1 |

The price is in the last two columns: detours also tidied ranges onto teams. At 300 stores (4 seeds) it takes 25,700-26,000 moves, not 29,000,
and 150-167 s, not 120, with 2.6 peers and 84% together. At 1,008 two seeds took 714 and 726 s with 54% together; the earlier policy took 787 s on the first, with 61%.
All of this is the model: real processes were not measured again.

The bounds hold on the test's seed, and not on every seed. Balance came late on 5 seeds of 20 with stale facts (10 before) and on 3 with the hot span
(4 before), and 2 runs of 40 took a step after coming to rest (12 before). Two earlier versions failed the test's seed by such a step, which is what led to the last cure above.
**One store added to 300** was balanced within 60 s on three seeds of four. On the fourth the cluster came to rest short of the goal
([since mended](#one-new-store-among-many)). Two cures were not kept. Letting a move leave stores a whole tolerance below their share missed the bound at 9 stores on 7 seeds
of 20. Letting single replicas leave stores twice as far below raised the peers at 300 stores to 4.0. Ignoring neighbors in a repair did not clearly help.

## Coming to rest under load
At 300 servers the cluster sent 25 to 45 snapshots a second for as long as the load lasted. The servers' logs had the reasons: in each minute some
260 ranges set out "to balance load", and 440 to even out the counts, which those moves and 100 merges had upset. No test of the model had a load that could not be balanced.

A range moved for load when its leader's store was an eighth above the mean and no teammate could take it over. With the ledger's skew that is always
true somewhere: a store leads one key that is hotter than a whole store's share, or has taken over from a teammate that is slow or restarting, or its load was read in a busy second.
None of these is cured by moving data. Now the team's mean must be high, and so must the load of each teammate that can lead, by three quarters of the tolerance, and none may be draining.

The model, with 150 stores and the ledger's skew. "Disturbed" adds 15% of noise to the loads, two servers restarting at all times, and eight that are slow half of the time.
Replicas moved in the last two minutes of ten, on three seeds:

| | undisturbed | disturbed | neighbors together, disturbed | load of the 90th store in 100, against the median |
| --- | --- | --- | --- | --- |
| before | 179, 674, 28 | 1,020, 1,088, 1,671 | 63-64% | 1.4 |
| after | 3, 4, 3 | 54, 28, 54 | 78% | 1.5-1.6 |

The last column is the price. On one seed, asking for half the tolerance left two or three times as many moves, and asking for all of it was no gain.
Leaders still change about 30 times a second in the disturbed model, as on the real machines; that moves no data, and is not mended.

On 30 real processes (8 cores of a shared machine, 800 ranges, 30,000 requests a second, no archival, one server after another drained and paused for 20 s),
with builds that differ in the policy alone, run alternately:

| | replicas moved in each of three minutes | write p50, p99 |
| --- | --- | --- |
| before | 66, 94, 62; and 55, 87, 116 | 6.9, 135 ms; 4.5, 30 ms |
| after | 115, 9, 2; and 129, 8, 2 | 7.0, 42 ms; 6.1, 31 ms |

A first pair at 45,000 on 7 cores saturated them. It moved 63, 66, 156 before and 146, 19, 4 after, but write p50 was 14 ms before and 445 after, with a p99 of
seconds in both. I did not find out whether the policy or the machine made that difference. At 300 real servers this has not been run.

## One new store among many
A new store can take replicas only from the few within its reach, and they stopped giving at half a tolerance below their share. So a store that lacks more than any other
has to spare is now *starved*, in a cluster too large for all to be within reach. Its neighbors give down to a whole tolerance, and so become starved in turn.

| one store added to 150, whose share is 80; ten seeds | replicas of the emptiest store at rest | within 12% of the mean | moves |
| --- | --- | --- | --- |
| before | 61-71 | on one seed | 93-140 |
| after | 73-74 | on all, after 19-66 s | 132-273 |

At 300 stores it is within 20% after 16-35 s on four seeds, and rests within 10%. A boost of 8 for these moves took up to 171 s, and one of 24 up to 375 moves; it is 16.

## Neighbors: three cures that did not help
On real processes a quarter of the neighbors are apart after `drill scattered` has spread 400 ranges over 9 stores. Each range that strikes out or shifts one replica parts two pairs.

- **Ranges at the end of a run go first** (c1976c9). On eight seeds of the model 79% together became 82%; on twenty others 78% became 80%. In the drill 110 and 99 of 398 pairs were apart, against 75 and 120 without it.
- **A range that leaves a crowded store follows its neighbor.** On top of the first, 109, 107 and 89 pairs were apart.
- **A lone range rejoins a neighbor when the counts allow.** It gave 84% in the model, but then a dead store cost more than 1.1 moves for each replica on 11 seeds of 12.

None is kept. Fewer ranges striking out do give 89% in the model, and take 60% longer to balance.

## Moving before splitting
A new cluster's ranges split faster than its founders could send them away. So a range that is
due to split, on a store with more than twice its share, moves first, and splits where it lands.
The store's count is taken first-hand, as a tree of splits outruns gossip. A split by size may wait for
its turn to move, by up to 8 MiB of growth; one that a caller asked for waits only for a move that can start.

With ranges of 16 KiB on 60 processes, the fullest store peaked at 2,266 replicas before, and at 847
with the move. On 48, with the wait too, it peaked at 566, and had 275 (the median 189) when the load ended.

## Pacing
A store's leaders fill at most 48 learners at once, and 24 on any one store. The last third is kept for
repairs, and while a repair is being turned away nothing else starts. The limit on a receiver is for
each sender, since no leader knows of the others'; teams keep the senders few, and the receiver
has its own slots for snapshots. A learner is counted by a lease of 2 s that its leader renews,
so that no path on which a leader ends has to remember to give it back.

## Slow stores
A store that is much slower than its peers gives up its leaders and keeps its replicas. [slow-machines.md](slow-machines.md) says how it finds out.

## Leaders that are due elsewhere
The drill `sleepers` failed at 0366b07: in the 5 s after a frozen node resumed, the other two won 90 elections, where 85 are allowed. Nobody had given up
on a leader, so these were hand-overs. A failover splits the lost leaders unevenly, and the survivors went on evening that out, though both owed
hundreds to the third. A cold range now goes ten times more slowly to a store that would have to pass it on. Slowing the busy ones too
failed `TestSteadyLoadMovesLittle`, with 146 moves where 120 are allowed.

The drill was made to print the survivors' counts, and run six times with each policy, on four cores that the simulator was also using:

| policy | gap between the survivors: hand-overs between them in the 5 s, for gaps over 200 | verdicts |
| --- | --- | --- |
| before | 234: 64. 260: 50. 478: 119. 592: 129. | two of six failed so |
| now | 260: 8. 262: 15. 268: 17. 291: 19. 558: 36. | none failed so; one failed otherwise |

That one had 1,813 elections for a frozen node's 1,444 ranges, where 1,810 are allowed, on starved cores (the failover took 3.3 s). **Its cause is not known.** The survivors still
even out at full speed while the third is silent, and the metric does not tell those hand-overs from elections that were repeated.

## What falls short
- **Few peers cost failover headroom.** A dead store's leaders go to its two to four teammates, which
  lead up to half as much again until it is back or rebuilt.
- A small cluster makes up to 5% more moves than it must, and 10% with slow snapshots and facts 10 s old.
  One store added to 300 costs two or three moves for each replica that it gets.
- A team that has a very hot key sheds other ranges, and can rest at half its share of replicas.
- A repair breaks up runs (87% together, then 74%, at 9 stores), and nothing mends them but later moves.
- When nine of 12 stores start leaving at once, leaders that have not heard yet
  move replicas onto them: 5,300-5,700 moves where 4,500 were needed.
- Replicas are balanced by count, not bytes. A full store takes no more, but sheds none.
