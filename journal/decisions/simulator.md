# The simulator

## The problem

Seam's bugs live in schedules: a power loss in the two milliseconds between one store learning that a change committed
and the next. Real processes reach such a schedule seldom and never twice. `internal/testing/sim` runs the production `store` and
`replica` code, on the real Pebble and the real log, in a world made from a seed. `make sim` runs it.

## What is real and what is a model

| real | modelled |
| --- | --- |
| `store`, `replica`, `transfer`, `peers`, `staging`, `raftlog`, `eval`, `mvcc`, Pebble, Raft, `placement`, `directory`, the encoding of every batch | time, goroutines, the network, the disk, the witness, gossip, clients |

A worker's round, a background task and a call into a store are each one event, with a random and sometimes long delay
before it. So the simulator explores the order of those, and not races inside them. It does not run `node`, `transport`,
`membership` or the Go client. The race detector and the [black-box check](black-box-check.md) are for all of that.

## Exact replay with Pebble inside

Pebble has goroutines of its own. They cannot change what a read returns, but they change what a crash leaves: the
write-ahead log is written in the background, and is synced whenever a memtable fills, which depends on the random heights
of skiplist nodes. The plan was Pebble's crashable `MemFS`. Reading it showed two more obstacles: it draws random numbers in
map order, and each fsync copies the whole file. It was not tried.

`sim/disk` is a file system of its own instead. The engine's folder is *untimed*: a crash rewinds it to what had been fsynced
when a caller last waited for durability (`Engine.Syncs`). That is the least that Seam may count on, and it is the same however
far Pebble's goroutines have got. Everywhere else, a power loss keeps random sectors of unsynced writes and a random prefix of
each folder's unsynced changes. A kill keeps them all, still unsynced, so a later power loss can take them.

The price: random runs never see the engine keep *part* of its unsynced writes, nor crash between two of Pebble's own file
operations. Scripts can crash there (`crash-at`), without exact replay.

`-twice` runs each seed again and compares a hash of every batch and answer, with its time. A test does so too, and checks
that printing the log does not change the run.

## The checks

- **Answers.** Each has a timestamp, so there is one order to try, and no search as in a linearizability checker. Each key's
  writes are replayed on a second, independent model. Answers are judged as they leave the store, so those that the network
  loses count too. Only writes that nobody got an answer to need a search, and clients retry until there are few: about one
  in 1,300. Real-time order is checked as each answer is given.
- **Durable before acknowledged.** Nonces carry a marker, and the disk reports the bytes that each fsync covers. At an
  acknowledgement the nonce must have been synced on two nodes. This needs nothing from the store or the log's format.
- **Any two stores can recover.** Counting copies is not enough: the two must also be able to elect a leader, and to install
  each other's snapshots. So a *rehearsal* copies what is durable, starts a second cluster from it without one node, and reads
  every key. While every disk has its witness, the missing node may not even be declared gone. A rehearsal costs about 16 ms,
  and they found three of the first five [bugs](../bugs/earlier.md).
- **Healing.** With the faults gone, ranges must tile the keyspace, each on three voters that have applied the same; obsolete
  replicas, unanswered requests, unowned data and staged files must be gone; and every replica is scanned for the oracle.
- All the time: one owner for each key on a store, one descriptor for each generation, staged bytes within the budget.

## Choosing faults

Each seed draws its own settings, pace and subset of some twenty kinds of fault. Most faults hit one victim, so the other two keep
merging. One is not a real fault at all, but is the shortest way to a stuck follower: dropping some *ranges'* messages to
one node. *Ambushes* aim a fault or a rehearsal at the milliseconds after a change to a range is sent.

A storm makes at most one disk forget or vanish, and is healed before the next. More would break the promises' premise.

## Mistakes of its own

Three early failures were the simulator's. Request IDs were reused in a second storm. A rehearsal after a wipe took away the
node's new store as well as its old one, which is two losses. And faults began before the third voter's promotion was durable
anywhere, when the range was still one of two; they now begin a second later.

## Does it have teeth?

Twenty guards were taken out, one at a time, and seeds run from 1 until one failed, up to 200.

| taken out | seed | what failed |
| --- | --- | --- |
| the fsync before a follower's acknowledgement | 1 | durable before acknowledged |
| R1: a merge takes the later `last` | 6 | real-time order |
| R2: a quorum confirms a current read | 31 | real-time order |
| R3: a replay looks for its version | 4 | a write with two outcomes |
| R3: a merge keeps the fence against late first attempts | 89 | a write with two outcomes |
| R4: the gate checks the horizon | 13 | a wrong count |
| R1: a merge takes the later horizon | 13 | a wrong count |
| R5: Destroyed is published at once | 1 | two owners |
| R7: "merged away" is no proof | 10 | a rehearsal |
| R8: admission of Commit | 3 | the store's own assertion |
| R16: clearing to the last subsumed end | 104 | unowned data |
| R17: truncating only what is durably applied | 9 | a rehearsal could not open a store |
| R18: Freeze is durable before it is reported | 19 | a rehearsal |
| R19: recovery | 13 | the store's own assertion |
| R19: no vote below the floor | 107 | a rehearsal |

Five survived 200 seeds: R9's pin against collection, both clauses of R12, R15's comparison of generations, and R18's wait
before dropping a collected replica's log. Random runs of that length are no guard for those.

400 seeds reached 95% of the statements of `replica` and 90% of `store`. The rest was mostly errors, full queues and splits by load.

## Runs

Each row is new seeds, on 6 cores of a busy shared machine. A seed takes about 0.4 s of one core, and simulates about 23 s.

| commit | seeds | simulated | merges | aborts | subsumed | stuck followers | failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c1e98d5 | 5,000 | 32 h | 156,761 | 3,666 | 33,292 | 43,794 | 1 |
| 0cbb186 | 4,000 | 26 h | 121,369 | 2,914 | 25,722 | 34,527 | 2 |
| f99417b | 3,500 | 23 h | 109,617 | 2,571 | 23,247 | 30,196 | 1 |
| 88d2619 | 2,000 | 13 h | 63,048 | 1,479 | 13,637 | 17,989 | 0 |

Each failure was a different bug, since fixed. At one new bug in about 3,500 seeds, the last row does not show that none is
left. 600 seeds were run twice, and all replayed exactly.

A later run of 100,000 new seeds (644 simulated hours, from 386c5dc to 1769a45) found one more bug: in seed 139367 a staged file outlived a disk error,
which a4415f1 fixes. At 45576ac, 60,000 more (501 hours) all passed. The latest run is in [testing.md](../../docs/testing.md#random-storms).

## 280,000 seeds after the new rule for returning disks

| commit | seeds | failed | why |
| --- | --- | --- | --- |
| `79ead17`, with the Raft library | 84,500 | 11 | leaders behind slow links (9), and a forced removal during a replay (2) |
| `7c5e3a9`, with leaps of the monotonic clock | 91,000 | 10 | request IDs that expired early (8), and a restored sole voter that served too soon (2) |
| `4bfd114` | 104,000 | 2 | a wiped machine's two votes on the time; and seed 2000400071 |

All are fixed, and in [bugs.md](../bugs/earlier.md).

## Fifty thousand seeds

One run was of 50,000 new seeds from 9,000,000 on. It took 25 minutes on 4 to 16 cores of a shared machine, and the commit changed midway.
Merges, aborts and subsumptions are summed over the stores.

| Part | Seeds | Simulated | Faults | Merges | Aborts | Replicas subsumed | Failed |
|---|---|---|---|---|---|---|---|
| first | 18,000 | 151 h | 574,242 | 548,734 | 13,239 | 112,509 | 1 |
| second | 32,000 | 265 h | 1,012,695 | 959,751 | 23,032 | 198,142 | 0 |

The oracle judged 14 million acknowledged writes and 31 million reads, and found no wrong answer and no lost write.
Seed 9400004 failed because [the simulator's own client](../reviews/changed-fault-tests.md) kept asking nodes that had left, which is mended.
