# A current read in one round trip

The Go client asks the leader for a key's value and, at the same time, another voter for its term. The leader answers without
confirming, and says which voters' words would prove that it still led. No lease and no clock is involved, and if no such word
comes the client reads again in [the old way](current-reads.md).

## The problem

A current read took two round trips in a row: from the client to the leader, and from the leader to a follower. On nine separate machines
its median was 2.9 ms, where a follower read took 1.6. It also cost the servers up to five packets, since a leader with little to batch asks both followers.

## Why it is right

A value is current if no later leader had committed anything when the read began. That is so if a majority, asked after the read began, had voted in no later term.
Nothing in that needs the leader to do the asking, or the asking to follow the reading. The leader is one of the majority, and the **witness** is the other.
Its **word** is the range, its replica, its store's incarnation and its term, read from one atomic.

What takes care is *which* voters count. The client's route may be old, the range may be in a joint configuration, and a restored disk has forgotten its votes (R19).

1. **The leader reports its members, and the client counts a majority of each half.** Every client in every language would then need the quorum rule.
2. **The leader counts, and the client compares.** The leader lists each voter that makes a majority of both halves with itself, by replica and recorded incarnation. That list, with its
   range and term, is its **claim**. If there is no such voter, as with four voters, it confirms the read itself and makes no claim.

Seam does the second. The client's whole part is [a dozen lines](../../internal/client/witness/witness.go), which the simulator runs too. Only reads of one key are witnessed.
A scan's steps and the reads that prove a descriptor are confirmed by the leader, as before.

## The model

[The model of returning disks](recovery-model.md) now follows one such read (`witness_test.go`). The read's beginning, the leader's answer and the witness's word are three steps, the last two
in either order, and anything may happen between them. An answer is stale if it lacks an entry that either range had committed when the read began.

| Search | Bounds | States |
|---|---|--:|
| Three voters | a restore; 2 elections, 1 record | 449,621 |
| | 2 elections, 1 late message | 179,876 |
| | a power cut; 1 election, 2 records | 16,088 |
| | 1 gone that keeps running; a reboot, 1 election, 1 record | 341,839 |
| A clone | of a follower; 1 election, 1 write, 2 records | 8,043,272 |
| | of the leader; 1 election, 2 records | 387,360 |
| Members | a swap; 1 election | 1,461,018 |
| | a swap; a restore, 1 election, 1 record | 32,740,424 |
| | a swap of the leader; 2 elections | 52,002,686 |
| | a new store joins; 1 election, 1 write, 1 record | 54,305,439 |
| | one voter grows to three; 1 election, 2 records | 103,297 |
| A split | a restore, 1 election, 1 record | 15,900,885 |
| | 2 elections | 21,565,942 |
| | then a merge; 1 election, 1 write, 1 snapshot | 66,923,846 |
| A merge | that may abort; 1 election, 1 snapshot | 24,539,002 |
| | a restore, 1 election | 9,781,110 |

None has a stale read. A split with both a restore and two elections was given up after 150 million states, with none found.
Fourteen guards each give one when they are taken out. Six are those of the leader's own reads. These are the others:

| Guard taken out | Schedule |
|---|---|
| The leader answers only within its bounds | A has applied a split, and the right half has committed an entry. A answers for its key. |
| And not while it is frozen | B leads R and freezes it, and A commits the merge. B answers, and C bears it out. |
| A witness makes a majority with the leader | B and C commit in term 2. The learner D vouches for A. |
| By the leader's members, not the caller's | C has left. B and D commit in term 2, and C vouches for A. |
| The word is given after the read began | C gives its word, and then elects B. |
| Its term is no later than the leader's | B has deposed A, and says so. |
| It is about the leader's range | B has deposed A in L, and answers about R, where the term is still 1. |
| It is from the replica that the leader lists | C elects B, is removed and is added again. Its new replica, in term 0, vouches for A. |

One guard is spare: the term of the witness's last entry would do in place of the term in which it may have voted, since a leader that has committed nothing makes nothing stale.

The first judge was wrong. It reported two stale reads, in which the right half of a split answered a read that began before the split. Such an answer lacks nothing;
the judge had taken a range that had not split yet for one that had absorbed its neighbor. The searches with a split were run again. The rest were run before the judge was mended, which only removed reports.

## Whom to ask, and for how long

The client asks the voter whose words have lately come soonest, and both for one read in 64. The read needs two answers where it needed the leader's and the quicker follower's, so a late witness matters.
One that takes twice as long as usual, and 1 ms more, is joined by the other voter. If that fails too, the leader is asked again and confirms. A node that has owed a word for 20 ms more is not asked until it has answered.
A node's own client, which serves the etcd API, is its own witness where it holds a follower. That path was not timed.

## What it gained

Nine servers on separate machines, at 30,000 ops/s of the ledger. One run each, with everything else alike; the p99s are those of three periods of 4 s.

| | current read p50, ms | p99 | follower read p50 | packets an op | server CPU, µs an op |
| --- | --- | --- | --- | --- | --- |
| the leader confirms | 2.8 | 6.5, 16.7, 7.5 | 1.6 | 3.3 | 213 |
| witnessed | 1.75 | 4.5, 4.7, 3.9 | 1.6 | 2.1 | 183 |

[round-trips.md](round-trips.md) has three runs of the old and the new version as wholes.

**At saturation it lost.** Three nodes of 4 cores on one machine, 300,000 accounts, runs of 8 s in turn (`774dbcb` against its parent):

| | | thousands of ops/s | server CPU, µs an op | the driver's | current read p50, ms | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| a closed loop | the leader confirms | 441, 604, 592 | 24.8, 18.2, 18.5 | 16.8, 14.8, 15.4 | 2.3, 1.8, 1.9 | 23, 13, 13 |
| | witnessed | 570, 559, 523 | 19.1, 19.5, 20.5 | 17.1, 17.5, 18.5 | 2.0, 2.0, 2.0 | 17, 14, 19 |
| 200,000 offered | the leader confirms | | 41.8, 42.7, 43.0 | 24.8, 24.4, 26.2 | 0.87, 0.90, 0.93 | 3.1, 3.4, 3.6 |
| | witnessed | | 39.7, 40.0, 40.4 | 27.2, 28.5, 27.4 | 0.75, 0.76, 0.76 | 3.7, 3.4, 3.7 |

There a leader confirms many reads with each message, and a read's time goes in queues, so a question for each read is only more work. The client therefore asks no witness
while its connection to the leader is **crowded**: it carries over 20,000 requests a second, and they take more than four round trips on average. My first idea was to go by the size of batches,
but those were 11 responses at saturation and 6 or 7 well below it.

That rule was checked on two clusters of three separate machines, each saturated by a closed loop of 4,096 requests, in runs of 6 s against a client that never asks a witness. Of some 140,000 current reads a second, at most 2,000 were still witnessed.

| thousands of ops/s | with the rule | never witnessed |
| --- | --- | --- |
| first series, always in that order | 365, 392, 320; 296, 319, 388 | 384, 358, 395; 308, 350, 428 |
| second series, in mixed order | 427, 460, 313; 392, 394, 434 | 329, 398, 385; 328, 429, 392 |

The means of all twelve are 375 and 374, but the noise could hide a few percent. The runs on one machine were not repeated. The round trip that the rule goes by is that of a connection's first ping,
so a connection that was opened during an overload may go on asking witnesses.
