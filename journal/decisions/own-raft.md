# Raft without the library

Seam implements Raft itself, in `internal/kv/raftgroup`, where it used to drive etcd's library. With thousands of ranges the
library was a quarter of a server's time, and doing without it took less code than adapting to it. The library stays as a test's
referee. The change is commit `6ba0b3b`; its parent is the last design with the library.

## The problem

With 8,000 ranges a range takes about 19 writes a second, so nearly every write is a Raft entry with four messages of its own, on state
that is in no cache. On a million accounts and three machines of 8 cores, an op cost the servers 31 µs with 48 ranges and 58 µs with 8,000.
In the second profile, stepping the library and taking its output were 22 to 30% of the time, depending on how its share of allocation is counted.
Every number in one of its messages is a pointer. An append became a library message, an entry in its unstable log, a message to
its storage, that message's answer, a message to its applier, and that one's answer.

## The options

1. **Lanes beside the library.** A steady group leaves the library for flat state, and stores exchange one frame and one acknowledgement a round.
   The library is woken for elections, members, catching up and splits. A probe of this replicated a write for 15 to 38 µs, against 63 to 86.
   But it is two protocols and a passage between them. Waking the library means replaying an election to it in private, and the rule for
   returning disks would have to hold in both. It was not built.
2. **Raft itself, written for this store.** One protocol, with the same messages as before.

What decided it was reading how little the library still did. It was never ticked, and never saw a snapshot. Seam drove elections, heartbeats and commit
notices, and kept its own record of each follower beside the library's. To keep [the rule for returning disks](returning-disks.md) it hid
votes and acknowledgements from the library, and later showed it forged ones. To commit on a neighbor's proof it forged an append from a leader
that did not exist. A disk error left the library by a panic. What remained was the check on an append, the check on a vote, the commit rule and flow control.

## What changed

- A term, a vote or an entry takes effect in the log at once. Only sending waits for the round's end, and only answers wait for the disk.
- Votes and acknowledgements are counted by package `quorum` directly. Nothing is withheld.
- An entry is plain bytes, and an append holds entries of one term. A change of members has no wrapper.
- A leader that finds a follower to have forgotten entries just sends them again. It used to begin a new term, since the library could not forget a match.
- Proposing no longer schedules the replica a second time. That had cost every write an empty round.

The product's code is 195 lines shorter.

## What it gained

A million accounts in 8,000 ranges, on three machines of 8 cores, with three drivers and 4,200 requests in flight, for 21 s. The builds took turns, and had no cgo. No answer was wrong.
The third round was slower for all, as the machines' hosts were busier.

| | thousands of ops/s | server CPU µs an op | write p99 ms |
| --- | --- | --- | --- |
| the library (`79ead17`) | 281, 251, 209 | 51, 51, 60 | 145, 186, 159 |
| Seam's own Raft | 329, 334, 269 | 39, 40, 42 | 80, 77, 85 |
| and profile-guided optimization | 342, 349, 276 | 38, 37, 41 | 62, 70, 80 |

With one driver and one run each, 48 ranges went from 372,000 to 405,000 ops/s, and from 31 to 26 µs. Raft's part of the profile is now about 11%, and has no peak.
The servers used only 11 to 14 of their 24 cores in these runs, and what else limits them was not found. The machines' network is emulated, and their disks are shared.

With 60 million accounts in 8,000 ranges, one run of a minute with no archival reached 362,000 ops/s at 42 µs an op. It began 10 s after loading, with compaction owed.

## How it is checked

- **Against the library.** `library_test.go` gives both the same random logs, appends, votes and acknowledgements, in plain and joint
  configurations, and requires the same log, term, vote, commit index and answers after each message.
- **Thirteen new mutants** take out Raft's own rules one at a time. Each is caught.
- **The scripts.** All but one passed unchanged, though they name messages and terms. In that one a leader now stays in place, and so
  sends a snapshot ([the change](../reviews/changed-fault-tests.md)).

## Wrong guesses

We forgot to raise the versions of the log and of the peers' protocol, so an older folder was called corrupt. [A review](../reviews/reviews.md) found that, and nothing in Raft's rules.

We expected days of work, and many transcripts to change. The simulator's first 12,000 seeds passed. The hard parts of Raft here, which are members,
snapshots and timing, had been Seam's own code all along.

## What it may have cost

At 200,000 ops/s on [one busy machine](../runs/measurements.md) the median write went from 3.3-4.3 ms to 4.0-4.4, and the p99 from 12-15 to 14-17. The empty round that followed each proposal
may have been cutting short the worker's millisecond of gathering. A shorter wait [was tried later](many-ranges.md#how-long-a-worker-gathers), and did not lower the p99.
