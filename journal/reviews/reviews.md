# Reviews

What was attacked after it was built, how, and with what result.

## The rule for returning disks, and joint changes

A reviewer who had not written the code attacked what [the model](../decisions/recovery-model.md) leaves out: how words are held back from the Raft
library, timers, readiness, and real processes.

**Found, and fixed.** None lost data or gave a wrong answer. [bugs.md](../bugs/earlier.md) has the first three.

- A survey could begin again for ever, which stopped a range that had a majority.
- A rebooted node that took itself for a learner was ready at once, so the next reboot stopped its ranges. Two of about 550 simulated runs found it.
- A finished removal was forgotten if one other node died at that moment, and a later survey waited for the removed node.
- `seam status` said that a node had restarted when only its peer had, and named a wiped store by the address of its live successor.

**What held, on real processes**, all sharing three cores. A reboot here is `kill -9` and the loss of the sync counter.

| Attack | Result |
|---|---|
| Four nodes under the ledger's load, with 16 KiB ranges and logs of 8 entries. They reboot in turn for 70 s, each as soon as `/readyz` passes on the last, and then lose power together four times. | No error or wrong answer, 245 merges. The slowest write took 0.9 s. |
| Six nodes in three zones, under that load. Again and again a zone is lost while a node is leaving, and a node is restored from a copy taken before. | No error or wrong answer, 194 merges. Built with the race detector, it reported nothing. |
| Three nodes with 8,001 idle ranges lose power, three times. | All are ready after 3.6 to 4.0 s. |
| Of those, one dies, another reboots, and the first is declared gone. | Every range answers 4.3 s later. |

**What remains.** A survey waits for a wiped store until it is declared gone, however long ago its replicas were rebuilt. A rebooted node is not
ready while it has an obsolete replica that only a snapshot can replace. A node that was restored to before it had any replica is ready at once. A reboot stops a range whose third voter is behind and has no disk space at all, until it has room.

## Identity, joining and operators' commands

A reviewer who had not written the code read [Steps that cannot be undone](../decisions/irreversible-steps.md) against it, and tried each suspicion on real processes.

Six things were found and fixed. Each is in [bugs.md](../bugs/earlier.md).

| what happened | harm |
|---|---|
| Backups of all three nodes, started beside a cluster whose addresses had changed since, ousted the originals. | lost data |
| Stores that were ousted, given up by a recovery, or from another cluster were deleted as fully replicated. | lost data |
| A recovery did not wait for a store whose address had passed to another, and cleared its replica later. | lost data |
| Nodes from an image that had been started once shared a store's ID, and set their only range aside. | lost data |
| A node that had lost its list of peers began a history of its own. | nodes shut out |
| `drain` of a wiped store's ID released the new store at its address. | wrong advice |

One was left. A founder that is still alone remembers the first node that it tells of the cluster, even if that node then declines to join, as it does with a
wrong `--cluster`. After its next reboot the founder waits for that store. `seam status` gives the ID, for `seam node remove --force`.

These held: the earlier reproducers for foreign folders, reused addresses, clones, founding and removals; four clusters grown from one node under writes, with 144
kills each during start-up and joining, reboots, and all addresses shuffled; stores swapped between folders or deleted from them; `PEERS` deleted on all nodes; a changed `--advertise`.
Relayed batches were only read, and nothing ran with certificates.
## Scans, clocks and applying once

A reviewer who had not written the code read all of it, and ran real processes with etcd's Go client, `etcdctl` and Seam's own.

**Found, and fixed.** Both are in [bugs.md](../bugs/earlier.md).

- A node with no replica had no vote on the time, and refused all etcd writes if its clock was over half a second fast.
- A survey could pass without asking a retired node's successor. Only the simulator showed it; the real path was found by reading.

**What held.** Six writers each went round twelve keys, with etcd's `Txn`, request IDs and dated IDs. Four readers used `Range`, pages, `RangeStream`, read-only `Txn`s and the Go
client's scans. Each answer had to be a state that all writers passed through together during the call, to agree in order with every other, and to equal a later read at its revision.
Versions had to show each write once, and span deletes had to count their keys. Ranges of 8 KiB split and merged throughout, while nodes were killed, paused and, where there were three or more, restored from old copies.

| Cluster | Scans | Writes | Splits and merges asked for | Wrong answers |
|---|---|---|---|---|
| Four nodes, 100 s | 475 | 76,837 | 574 | none |
| Three nodes, 70 s, one clock reset every few seconds by up to ten years | 243 | 29,982 | 340 | none, and no revision was ahead of the true time |
| Two nodes, 60 s, the same | 296 | 27,675 | 269 | none, and none was over 0.7 s ahead |

**Found, and fixed later.** [A monotonic clock was trusted](../decisions/clocks.md#a-monotonic-clock-that-is-wrong). And where a fence lasted more than about 15 ms, as on these three busy cores,
its range [rested for a second](../decisions/scans.md#on-a-slow-machine), so each of the four readers finished about one scan a second.

**What remains.** Halting was read, and not attacked on real processes.

## Damaged disks, what is kept, and the engine's changes for archival

A reviewer who had not written the code asked whether an honest event can pass for damage, whether damage can pass unnoticed, and whether
anything that is kept can go too soon.

**Found, and fixed.** [bugs.md](../bugs/earlier.md) has the first two.

- After `seam range recover`, stores that had been set aside for damage were deleted, with the only copies of acknowledged writes.
- A power cut could keep Pebble's marker and lose the manifest that it names, and the sound store was set aside. It came up in 1 of 60 runs of twelve
  power cuts each, on a disk that keeps any part of a folder's unsynced entries. After the fix, 400 runs passed.
- The steps for ending a dispute failed on three nodes. The removal was refused, a wiped node did not end the dispute, and wiping the second lost the
  majority. With `--force` they work: from three different values, all replicas ended with the right one.

**What held.** The first four ran on three real processes under the ledger's load, with archival. None gave a wrong answer, and `seam check` passed after each.
Only the fourth checked follower reads: the others kept 2 s of history, and refused them as too old.

| Attack | Result |
|---|---|
| 140 kills, most within 150 ms of a start | No store was set aside. |
| A running node is limited to between 8 and 37 open files, ten times | None exited or was set aside. |
| A node is restored from a `cp -a` taken while it ran or was paused, eight times | None was set aside. |
| One node has a file flipped, zeroed, cut, lost or put back to an older version, in whole or one block, 37 times | It was set aside 18 times and refilled. It never exited, and the replicas never differed. |
| Each call by which the engine opens, creates or lists fails for lack of descriptors, once or from then on | None was taken for damage. |

Span tombstones, sweeps, vacating a range and the scans' gaps were read against splits, merges, snapshots and restarts, and nothing was found. They had no attack of their own.

**What remains**, from reading alone.

- A dispute ends when any member's store is gone or leaving, even if that store only set itself aside or is being removed for another reason. Until the next
  check the leader, which may be wrong, can overwrite a follower that is behind. No copy is kept of that replica, or of the one that leaves.
- A disputed range is not repaired when one of its nodes dies.
- Full disks and unreadable blocks were not tried on real processes.

## Identity, recovery and what is kept, a second time

A reviewer who had not written the code read [Steps that cannot be undone](../decisions/irreversible-steps.md) against the code again, with the earlier reviews' fixes.
This review also found ways to lose data, so it is not the clean one that is still needed. Each is fixed, and is in [bugs.md](../bugs/earlier.md).

| what happened | harm | shown by |
|---|---|---|
| A damaged backup, started at its old address, had the healthy original declared gone and set aside. | lost data, if a majority | nodes in one process |
| `node remove` retired a needed node, on the word of an endpoint in another cluster. | lost data, if the operator obeys | nodes in one process |
| One passing read error on `CLUSTER` set a sound store aside. | lost data, if a majority | nodes in one process |
| Removing a node cleared the only right replica of a disputed range, with no copy. | lost data | the simulator |
| A recovery passed over the survivor with the longest log. | lost data | the planner alone |
| A recovery would rebuild a range whose majority its endpoint had not heard of. | lost data | the planner alone |
| The copy of a diverged replica was deleted after its range had been rebuilt. | lost data | the deleting code alone |

**What held, on real processes.** Three recoveries at once, twice, of which one round had spans to rebuild; two removals at once from four nodes; and two drains at once, six times.
With certificates: three damaged backups at their old addresses, after the fix; and both lost nodes restarting after a recovery, four times, under reads with old routes.
Relayed batches, clients' check of the cluster, and founding were only read.

**What remains.**

- Two nodes that were only paused when they were named as lost gave a few stale reads as they woke, in both of two runs. The documents now say so.
- Copies that cannot reach their originals at start-up still oust them later. If all of a range's stores are replaced so, it goes back in time, and the newer data is only in
  the folders that were set aside. Closing this needs a tenure that waits for a peer's answer.
- A lone founder still waits for a node that declined to join, and status still hides a wiped store that surveys wait for.

These come from reading alone.

- `--force` reads applied descriptors, which are behind for a moment after a restart.
- A dispute also ends when a member sets its own store aside, and that folder is later deleted.
- A recovery prefers any sound replica, however old, to a diverged one, and keeps no copy of the survivors that it passes over.
- If a rebuilt range is wholly lost and no directory remembers it, the next recovery does not raise the count that protects damaged stores.
- A folder that an operator names `store.aside` is deleted like the node's own.

The copies, the dispute, the two points on recoveries and the wiped store in status were taken up afterwards: see [copies.md](../decisions/copies.md). Nobody else has attacked those fixes yet.

## Identity, recovery and what is kept, a third time

A reviewer who had not written the code attacked the second review's fixes, with nodes in one process. **This review is not clean either.** It saw no wrong answer, but
found eight ways to lose data. Each was reproduced, is fixed, and is in [bugs.md](../bugs/earlier.md). Nobody else has attacked these fixes.

| what happened | harm |
|---|---|
| Stores that were damaged along with `CLUSTER` were deleted once `seam init` had founded a new cluster in their folders. | the last copies deleted |
| `seam range recover` on one restored backup had healthy originals set aside, once it could reach them. | a majority set aside; the documents did warn against connecting the two |
| A copy that had started once without peers, and was then damaged, had its original set aside. | lost data, if a majority |
| So did a damaged copy of a running folder, with the same `--advertise`. | the same |
| So did a damaged copy that had lost `CLUSTER`. | the same |
| Two forced removals, around a restart of the third node, declared two of three stores gone. | a majority gone |
| The copy of a replica that had left a dispute was deleted by itself. Shown on the deleting code alone. | a way back lost |
| A replica's second copy overwrote its first. Shown with two direct requests. | a way back lost |

**What held**, in one or two runs each and with no load: two forced removals at once of nodes that were both down, which were both refused on three nodes and both allowed, with no loss, on five; three `seam init`
at once; a client whose three addresses passed to a new cluster; and a copy of a whole cluster at the originals' `--join` addresses, while one original was down for ten seconds.

**What remains.** Relayed batches were again only read, and nothing ran on real processes or with certificates. These come from reading alone.

- A recovered backup that starts while its own original is down is admitted, and brings its word that the other stores are gone.
- A new store in a copied cluster's folder still passes on the tenures of the *other* copies.
- A store that was ousted, and is damaged before it hears so, gets no `HOLD`.
- A forced removal is recorded on one node only, which may fail before it has told the others.

## Cutting the replica into parts

Seeds gave equal traces before and after the cut, but a seed has one thread and meets no strange entries. So a reviewer who had not made the cut
read the old code against the new, function by function. Two differences mattered, and both are fixed.

- A split crashed the store if its right half had already halted. [bugs.md](../bugs/earlier.md) has it.
- Each replica allocated once more in every round that applied entries. A write on three stores took 238 allocations where it had taken 235, and takes 235
  again. A current read took 46 throughout. Both counts include the test's own network.

The reading also covered which goroutine touches each field that moved, the leader's state after a term ends, installing, and rebuilding a range from
its survivor. The short tests of `internal/kv` passed under the race detector.

## Seam's own Raft

A reviewer who had not written the code read package `raftgroup` against the adapter that it replaced, and aimed at what the simulator cannot see.
No fault was found in Raft's rules. Two were found beside them, and [bugs.md](../bugs/earlier.md) has both.

- The formats of the log and of messages had changed and their versions had not, so the previous build's folder was called corrupt.
- The engine had a harmless data race, which stopped any node that was built with the race detector.

**What held.**

- Three storms on real processes, of 2 to 3 minutes, with 195,000 operations and 2,500 splits in all. Two had the race detector, as did the scenarios `snapshot` and `large-values`.
- `FuzzReceive` for 345,000 inputs and the log's `FuzzOpen` for 169,000. In 1,839 more runs, one message in twelve had its numbers or its kind altered, and nothing panicked.
- A follower whose appends or answers were lost, late or reversed, with values of 100 bytes to 900 KiB. While it was deaf it was sent at most 4.6 MB, and it caught up from the log within 0.25 s of simulated time.
- A failed read or a wrong checksum in an entry that was to be applied, and a failed read in one that was to be sent. The store stops.

Recycled messages, the log's reads without a lock, stepping down inside the controller, transfers of leadership, catching up over many terms and wake-ups were read, and had no test of their own beyond the storms.

These come from reading alone, and neither bears on safety.

- A leader that has applied its own demotion retries its parked calls before it steps down, so it may log an entry that it never sends.
- After a restart, entries that wait to be applied are read from the files one at a time, where the library read up to 1 MiB at once. The cost was not measured.

## Recovery, removals, damage and relays, under load

A reviewer who had not written the code attacked what the earlier reviews of [these steps](../decisions/irreversible-steps.md) had not reached. How copies are told apart, and
when kept data is deleted, were left out. **This review is not clean:** it saw no acknowledged write lost, but it did see wrong answers. Its three findings are fixed, and in [bugs.md](../bugs/earlier.md).
Nobody else has attacked the fixes.

| what happened | harm | shown by |
|---|---|---|
| A table's file in the place of another of the same size passed for sound. | wrong answers | the engine alone, and three real nodes |
| A wiped machine's old and new stores outvoted a right clock. | a clock 720 hours ahead | the peer tables alone |
| A lone founder counted a stranger that declined to join, and surveys waited for it. | a stuck range | the simulator |

**What held.** Clients added to 256 counters and read them, from leaders and followers, while ranges split and merged several times a second. Every answer was checked against
what had been sent and acknowledged, and `seam check` ended each run. The first three rows had over 600,000 acknowledged additions in all, on three to five nodes.

| Attack | Result |
|---|---|
| Two nodes are killed and `seam range recover` is run, 103 times; 87 had spans to rebuild. Some survivors were behind, and some ranges had a learner. The command was killed 83 times, and survivors were killed or rebooted as it ran. The lost nodes then returned. | Every recovery ended when it was run again. No write was lost from before the time that it showed, and later ones only where a survivor had been down. Copies of passed-over replicas were saved 67 times; 14 were opened, and held only keys of their own spans. |
| 147 removals, forced removals and drains, up to two at once, while other nodes are killed. A node is wiped, or after a drain killed, as soon as a command allows it. | 110 were allowed, and nothing was lost. |
| One node is damaged about 330 times, mostly while stopped. A file is flipped, zeroed, cut, lost, swapped or put back; or the log or the engine is lost, older or another node's. | It was set aside 185 times and refilled. It never exited, and no other node was set aside. |
| A storm of 150 s on four nodes that deals only cut links, copies, wipes, restores, reboots, reused addresses and damage | 63,964 operations, and every check held. |

After the fix, all tables of equal size on one node were swapped five times, under load. No answer was wrong, and the store was set aside twice. The other files were probably obsolete, but that was not checked.
With every table checked, and not only those of equal size, no sound store was set aside in 150 simulated runs or on real processes.

**What remains**, from reading alone.

- A relayed batch is dropped if its sender is gone, or is named as ended. One from a rival copy, or from an incarnation that the receiver would not yet admit, counts until gossip
  settles the matter. The rule for returning disks keeps ranges safe meanwhile. No run forced a gone or ousted store to speak through a relay.
- Two nodes on one machine have two votes on the time.
- A plan for a recovery is made anew after the operator has agreed to it. Only a span that would start empty needs consent again.

Nothing ran with certificates, and tunnels were only read.

## Vetting, and what is released

A reviewer who had not written the code attacked [the vetting of new processes](../decisions/copies.md) and the release of kept stores. **This review is not clean.** Each finding was reproduced with nodes in one process.
The fixed ones are in [bugs.md](../bugs/earlier.md), and nobody else has attacked the fixes. All but the last begin with `seam range recover` on a folder that was started apart from its cluster.

| what happened | harm | fixed |
|---|---|---|
| A backup from just before a reboot, or one without `PEERS`, passed for an heir while its original was down. | a majority set aside | yes |
| So did the disk of a removed node, with no node down, and a node that had joined it was believed too. | the same | yes |
| A backup whose lost stores had been replaced in the real cluster as well was admitted while its original was down. | a current read gave the backup's value | yes |
| A copy that the cluster kept out listened at its dead original's address. A client that was given only the other nodes followed it. | 100 of 100 current reads gave the backup's value | no; it is now listed |
| A store that was removed by force, and then damaged, was released. | a way back lost | yes |

**What held, on real processes with certificates**, under clients that added to 256 counters and read them while ranges split and merged. Clusters of three and five ran for four minutes each through
22 power cuts, in 11 of which every folder got another address, 6 restores, 12 lost logs, 4 lost `PEERS` files and 13 stray copies. None of 99,000 acknowledged writes was lost, and no answer was wrong.
A node also returned after the other four had been through 18 power cuts.
After the last fix, three more runs had 84,000 writes, 6 power cuts, 19 removals of which 8 were forced, and 10 recoveries. No answer was wrong, and no node was kept out.

**One honest node was kept out.** In the cluster of three, a disk was restored after one peer had been replaced, and the other and its own node had each lost `PEERS`. It found no heir, and stayed out, while the other two served.
That is [a cost of the design](../decisions/copies.md#what-it-costs), and is not fixed.

**What remains**, from reading alone.

- Clients could tell a fork from its original if a recovery drew a new history, and they checked it as they do the cluster's ID.
- A node that joined a recovered backup may pass its vetting, if that backup has lost `PEERS` or is over 16 reboots old, and has never greeted the cluster.
- A table is checked against the manifest only if another live table has its size, so one from another store can pass.
- Relays, tunnels, join terms, the vote on the time and the spreading of a forced removal were read, and nothing new was found. No run forced a gone store to speak through a relay.

## Vetting again, vouchers, tables and transactions

A reviewer who had not written the code attacked the last review's fixes, and the clients' check of a process. **This review is not clean.** Each finding was reproduced, is fixed, and is in [bugs.md](../bugs/earlier.md).
Nobody else has attacked the fixes. All but the last begin with `seam range recover` on a folder that was started apart from its cluster, and were shown with nodes in one process.

| what happened | harm |
|---|---|
| A new node whose `--join` led to both sides passed the backup's word to the originals. | originals set aside |
| A backup that had restarted 22 times passed for an heir while its original was down. | the same |
| A node that had joined a backup with no `PEERS` was believed. | the same |
| So was one that had joined an ousted original. | the same |
| A client that had been idle for two minutes used a backup at its dead original's address. | current reads gave the backup's value |
| Another store's table of the same size passed for sound. Shown on the engine alone. | wrong answers |

**What held, on real processes with certificates**, while ranges split and merged and clients added to counters and read them. No acknowledged write was lost, no answer was wrong, and `seam check` passed after each run.

| Attack | Load |
|---|---|
| Four nodes lose two and are recovered, for 100 s, before the fixes. | over 31,000 additions |
| Power cuts, moved folders, restores and stray copies for 150 s; damage to one running node for 120 s; a node that returns after 18 power cuts. These had the first fixes to vetting. | 130,000 additions |
| Sixteen recoveries on three nodes, and 170 s each of the first two attacks of the last row, and of removals. These had every fix but that for the ousted original. Transfers ran too, and their sum never changed. | 55,000 additions and 8,200 transfers, on a starved machine |

**What remains**, from reading alone.

- Vetting judges a process once. One that is known already can bring a fork's word, if it has lost `PEERS` without a reboot, or is one of two new nodes that met each other first.
- A node that joined a backup with no `PEERS` before its recovery may pass, if its own mark is the one that prevails.
- A client uses a process if no voucher answers within a second, and never asks again while the connection lasts. A new client has nobody to ask.
- Two-way links, relays, tunnels and the direct table reader were read, and nothing was found. Still no run has forced a gone store to speak through a relay.

## Transactions

A reviewer who had not written the code read the protocol against merges, splits, snapshots, garbage collection, the engine's caches, seals, witnessed and follower reads, request IDs and
etcd's `Txn`, and then sent it steps that no coordinator would.

**Found, and fixed.** None lost data or gave a wrong answer. Each is in [bugs.md](../bugs/earlier.md).

| what happened | harm | who can cause it |
|---|---|---|
| A single write and a step with the same nonce shared a record. | every replica fails, at each start | a hostile client |
| A Commit of a leg that its own Prepare held left a hold that cannot be loaded. | no replica restarts | a hostile client |
| A vote's lists had no bounds. | workers stop for seconds to minutes | a hostile client |
| Transactions' span deletes were never collected while more kept coming. | memory and time without bound | anyone |
| Conditions on overlapping spans each read all their keys. | workers stop for 20 s | anyone |

**What held, on real processes.**

| Attack | Result |
|---|---|
| `seam-chaos run` for 60 s with `history.keep=1s` and `request.keep=20s`, under kills, reboots, wipes, pauses, partitions and loss. | Every check held. |
| Three nodes with `history.keep=1s` and logs of 16 entries, killed or paused every 5 s for 70 s, with 343 splits and as many merges as would follow. Transfers ran among eight accounts at their floors, three of them at the edge of overflow. Request IDs were sent by two clients at once, and again later. Other transactions read and deleted a span of 60 keys and wrote 60 more. Clients were closed in mid-flight. | 3,500 current, snapshot, recent and past scans all balanced, and saw one whole set of keys. Every repeat got the first answer, every decline was right, the journal matched the balances, and no hold was left. Snapshots subsumed 31 replicas. |
| The same for 150 s, after the fixes, with 673 splits. | The same, over 7,500 scans. |
| 30,000 request IDs that are no keys, in ranges of 128 KiB. | The ranges split among the records, and none was refused. |

**What remains.** The first is measured, and the rest are from reading.

- A condition on a span is still checked while its range waits. Many conditions on a large range can take seconds.
- A hostile client can put a key and delete a span over it at one timestamp. Replicas that delete the span in different ways would then disagree on that key.
- An Inquire may be born far in the future. Its bar is then never collected, and every write to that range looks for a record first.
- A repeat of a request ID that asks for a span or a large value fails with an unknown outcome once `history.keep` has passed, since those are read from the history.
## The direct table reader, memory and access

A reviewer who had not written the code attacked the engine's direct table reader, the plan for memory, and limited certificates. Nobody else has attacked the fixes, which are in [bugs.md](../bugs/earlier.md).

| what happened | harm |
|---|---|
| A certificate that was limited to a prefix committed another's transaction on a key outside it. | wrong data |
| Waiting scans, Closes and holds each took a node to between two and six times `node.memory`. | a node could be killed |
| Listings of holds kept a worker so busy that the node took its disk for hung. | others shut out |
| Every attempt to change a range was logged, whoever made it. | a full disk |
| One stream's scans filled the queue of scans, and one client's holds made `seam check` fail. | others shut out |

**What held.** Nothing was found in the engine.

| Attack | Size |
|---|---|
| `TestSpansUsedAtOnceMatchTheirModels`: four threads write, read, scan, collect, clear and install, with keys of up to 4 KiB of zeros and 0xff, values of up to 64 KiB, caches from 2 KiB and memtables from 32 KiB. | 160 seeds, each with five starts; a third on real files |
| The same, while the disk is copied as a crash would leave it every 20 ms or so, and the copy is opened. The real files were on tmpfs. | 41 seeds |
| One bit is flipped in a table, before the engine opens or while it runs. Every read was right, or failed as damage. | 1,000 bits |
| Honest clients of a node of 512 MiB write or read values of 1 MB: one with 500 or 2,000 callers, or 100 clients. The pool dropped no connection. With 500 MB in flight, 98 of 732 writes timed out. | 5 s each |

**What remains**, from reading alone.

- A range does not enforce the rest between fences. So any certificate that may read one of its keys can hold back all of its writes, for a second at a time.
- Holds are bounded for each range, and not for the node. Holds of 1 MiB in 200 ranges took a node to only 348 MiB, on a slow disk.
- A running scan has buffers for a block of each table that it reads, which are in no budget. With the largest values and many tables in level 0 they may be tens of MiB.
- Any certificate's refused attempts can push real actions out of `seam events`, though not out of the log.
- Revocation closes the connections of nodes. A client that is connected to a revoked node stays so.

## Witnessed reads, fetches, links and slow nodes

A reviewer who had not written the code attacked the changes for speed above the engine, by reading them and with storms. No lost write and no wrong answer was found.
These were reproduced, are fixed, and are in [bugs.md](../bugs/earlier.md). Nobody else has attacked the fixes.

| what happened | harm |
|---|---|
| Two full stores passed every leader to and fro while the third was avoided. | an election in each range every second |
| A search for a split key read the size of the holds while the worker changed it. | a data race |
| Gathered batches were not charged to their connection. | memory outside the plan |
| A client never asked a witness again once it had asked to be avoided. | reads took two round trips |

**The storms hardly tested the real client's use of a witness.** With the check of a word's term taken out of the Go client, 40 s of partitions and pauses gave one stale read. Taken out of the nodes' own client,
which serves the etcd API, it gave none. The scenario `deposed` now has idle clients read from a leader that is cut off, after its witnesses have voted again, merged their replicas away, or been restored from a copy.
It failed in each of three runs without that check, and passed with it, also with 200 ranges. It does not reach a node's own client, since a node that can reach a leader also relays for it.

**What held.**

| Attack | Size |
|---|---|
| `threads-fetch`, `threads-replication` and `threads-gate`, and twice `cold` | 224,000 operations |
| A storm with nodes and clients built with the race detector: kills, restores, cut links, slow nodes and reused addresses | 30,000 operations |
| A storm with certificates, lasting cuts and clones, after the fixes | 39,000 operations |
| Simulator seeds with a cold disk, from 7,000,410,000, and after the fixes from 7,000,420,000 | 400 and 150 |

**Four more runs with the race detector missed a limit**, on 16 cores with a load of 60 to 160. None had a race or a wrong answer. `cold` was not whole within a minute, a storm and `elastic` could not count
every range in time, and `bank` completed too few operations. In the first three, requests went on being answered at a median of 0.1 to 0.5 s. All four pass with the same seeds in an ordinary build.
Starvation is the likely cause, but was not proved.

**What remains.** The first is measured, and the rest are from reading.

- Stores that fill up together still hand leaders to each other until gossip tells each of the other. With the third store avoided, that was about 790 elections in 26 ranges, within 2 s.
- A leader fetches old entries for one follower at a time, and the first in its list goes first. If none stay in the page cache, a second that is behind may have to wait.
- A fetch of one transaction's spans may read 128 MiB. On a disk that takes 4 s over it, the store counts as hung meanwhile.

## Lineages

A reviewer who had not written the code read the lineages and the client's choice of a cluster, and tried recoveries on whole nodes in one process, with no load. **It found lost writes.**
All three findings are fixed, and are in [bugs.md](../bugs/earlier.md). Nobody else has attacked the fixes.

| what happened | harm |
|---|---|
| A recovery that was pointed at a stray copy took real survivors with it, and left the copy's running original behind. | acknowledged writes lost, and an old value read |
| A spare node with no replica followed a stray recovery, and led a client to it. | an old value read |
| After a recovery, two removals at once did not see each other. | more nodes leaving than the cluster can spare |

**What held**, in clusters of six nodes with two lost, before the fixes to the commands and after.

| Attack | Size |
|---|---|
| Two recoveries at once, through different endpoints, up to 2.7 s apart | 4 clusters |
| A recovery cut short after 10 ms to 2.4 s, then one to four survivors rebooted, and the command run again | 10 clusters |
| A node that is down and is not named. The command refuses, and the node is not left behind. | 1 cluster |

**What remains**, from reading alone.

- A command takes its list of nodes and its hints from whichever endpoint answers each question first, and only the list names a lineage. With endpoints in two lineages, it could plan with the other's descriptors.
  The confirmations that `seam node drain` and `seam node remove` wait for name no lineage either.
- A node of another lineage counts as silent, so it can be named as lost while it runs. Recovering a folder that was left behind then makes a rival lineage, and neither side stops the other.
- The comparison covers only the stores that some range names. It misses a stray copy of a store that holds no replica, as far as any survivor knows.
- A store that was made in the last minute still follows a stray recovery that passes its vetting, and may lead clients to it.
- No test reaches the end of that minute, or the refusal for a store that the endpoint has not heard of.
- The client's choice of a cluster, and foreign nodes at reused addresses, were only read. Nothing was found beyond the documented limits.
