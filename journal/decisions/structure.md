# The core is cut into parts that own their state

A replica is now made of parts in packages of their own: Raft's plumbing, the pure transitions of the range's state, and the leader's decisions.
The folders show the layers, and names are the field's usual ones wherever there is one. Behavior was not to change, and the proof of that
was the simulator's trace, which stayed the same on 200 seeds but for one word.

## The problem

The files were small and the packages depended one way, but `Replica` was one object of 324 methods. Elections, the replicated state and the
leader's policy all changed each other's fields, so none could be checked against its rule without reading the rest. Whether Raft ran was
spread over several fields, though the lifecycle claimed to have no side flags. `internal/` was flat, with the test harnesses among the product's packages.
And a reader had first to learn a private dialect, in which "witness" did not mean what it does in Raft and "floor" had three meanings.

## What was done

`27df63e` moved the folders and renamed the main exported names, by script. `79ead17` cut the replica. Later commits mended the remaining names and the prose.

| part | owns | methods of its main type |
| --- | --- | --- |
| `replica` | the lifecycle, the gate, the data, and the waiting requests (a type of their own, with 32 methods) | 81 |
| `raftgroup` | everything that touches the Raft library, with a table of its own states | 175 |
| `controller` | one term's decisions | 67 |
| `rangestate` | what each structural entry does, as pure functions | 28 |
| `readindex` | the confirmation of current reads, which came from the store | 12 |

The counts are at `84efe8c`. The parts ask things of the replica only through two interfaces, and `replica/parts.go` is the whole of them.
A test now keeps the layers in order, and the Raft library in three packages.

## How we knew that nothing changed

Passing tests would have been weak evidence, since a timer that fires a little late breaks no promise and fails no test. But a seed replays exactly,
and the simulator hashes its trace. So we ran 200 seeds before and after, and required equal hashes. In the end 199 were identical. The other differed in
one word of a refusal.

On the way the comparison caught four slips:

- a reset that was done too late;
- the lifting of a fence, which was left out;
- a field that was left out;
- two timers that were set in the other order.

The later renames were not compared in this way, as they change words that are in the trace. They were checked by the compiler and the tests.

## Folders by subject

At 0ef29376 the folders showed layers and hid subjects. A transfer lay in `node/transactions`, `kv/coordinator`, `kv/locks` and three packages of
`clientlogic`, though one of those is a format of the log and another runs in a store. One import went upward. So 24 packages were moved by script:

| was | is |
| --- | --- |
| `clientlogic/{txn,steps,recovery}`, `kv/{locks,coordinator}` | `txn/{plan,steps,recovery,locks,coordinator}` |
| `clientlogic/{retry,scan,feed,witness}` | the same under `client/` |
| `kv/{directory,placement,quorum}` | the same under `cluster/` |
| `node/membership`, `kv/quarantine`, `ops/inquiry` | `membership`, with `quarantine` and `inquiry` under it |
| the other packages under `node/` | the same under `serve/` |
| `kv/room` | `kv/arena` |

Only one constant stood in the way of strict layers: the coordinator used `peers.Margin`, which is now `seampb.ClockMargin`. All 200 traces were equal,
since no message or stored name changed. The generators of old folders keep the old paths, because they are compiled in their own release.

## No type has over 100 methods

By 0.4 eight types had passed that mark, though only `Client` was known to. The architecture test now holds the product to it.
Each cut gave some of a type's state a type of its own, with the methods that use it. The traces were equal on 100 seeds for the first three of the core, and on 40 for the rest.

| type | methods before | after | what was cut from it |
| --- | --- | --- | --- |
| `client.Client` | 122 | 93 | the `clock`, the `finder` of routes, the choice among `candidates`, the cluster's `identity`, and dialing |
| `mvcc.Engine` | 119 | 96 | `gathering`, `packs` and `receipts` |
| `controller.Controller` | 107 | 85 | the `checker` of replicas |
| `coordinator.session` | 104 | 97 | the `ticketDesk` |
| `store.Store` | 104 | 99 | the `Ending`, which a salvage speaks to |
| `membership.Membership` | 101 | 94 | the `newsroom` |
| `admission.Queue` | 98 | 93 | `lockWaits` |

Most of those parts keep a pointer to the whole, so they are not yet separable. `Store` and `session` will need another cut soon.

Two harnesses are excepted by name: a storm's `run`, with 158 methods, and the simulator's `Cluster`, with 132. Their steps were turned into functions that took
the same receiver (`60d46b46`, `caff1afc`). That lowered the count, cut nothing and read worse, so it was reverted (`cf8eac6e`).

Two packages were split off. `kv/store/remains` reads a stopped store for a salvage. `node/repair` has what a node knows and decides about a store that has failed.
Opening the remains stayed in `store`, since it reads the store's identity and lays out its folder. The loops that ask the ranges and reopen the store stayed in `node`,
since a package of their own would have needed most of `Node` as an interface.

A search for repeated runs of six lines in the written product code found only lists of imports, tables of fields and decoders of different messages.
`deadcode` found no function that neither the program, the public client nor a test reaches.

## What fell short

- The aim for `Replica` was 60 methods. `raftgroup.Group` is now the largest type, and there are more methods in all than before.
- Renaming by script damaged prose. It left sentences such as "when each part of the range was the closed timestamp written to", which only reading found.
- One test counts a line of the log, and would have passed for ever once that line was reworded. A search for each changed message found it.
- Names that operators use were left: the metrics `seam_replicas_outvoted_total` and `seam_comparisons_total`, and `seam check --patience`. So was the file
  `WITNESS`. `--witness-dir` still works, as a hidden name for `--sync-counter-dir`.

## The older words

Earlier entries of this journal use the words on the left. [The glossary](../../docs/glossary.md) defines those on the right.

| then | now |
| --- | --- |
| witness | sync counter |
| life | incarnation |
| grave | replica tombstone |
| layout | range state |
| `last` | closed timestamp |
| horizon | GC threshold |
| sweep | garbage collection |
| sleep | quiesce |
| tend, patrol | reconcile |
| vouch | confirm, by ReadIndex |
| hand-over | leadership transfer |
| comparison, outvoted | consistency check, diverged |
| team | copyset |
| patience | timeout |
| census, shortcut | key filter, direct table reader |
| shred | paced deletion (`pacedelete`) |
| salvage | `quarantine` |
| lull | the cache of last writes |
| standing | `membership.Protocol` |
| ordeal | lasting fault |
