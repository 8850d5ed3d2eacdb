# The journal

Each file in `decisions/` is one design decision: the problem, the options with their numbers, the choice, and the wrong guesses.
`runs/` has measurements, and `reviews/` has what second readers and testers found. A file tells
of the code as it was then, and names the commit where that matters. What is true now is in [the manual](../docs/README.md). Bug reports are in `bugs/`, and have [an index](bugs/README.md).

The tests, reviews and verdicts that these entries describe were made by language models. Where one speaks of a tester, a reviewer or a second reader, that was a model which had not written the code.

Older entries use older words and file names, such as witness (for the sync counter), life, grave, horizon and sweep. [structure](decisions/structure.md#the-older-words) gives
the present one for each.

With a quarter of an hour, read [merge-by-majority](decisions/merge-by-majority.md), [returning-disks](decisions/returning-disks.md) and
[tail-latency](decisions/tail-latency.md).

## Ranges, replicas and reads

| | the question |
| --- | --- |
| [design-details](decisions/design-details.md) | What are the finer points of the rules in the architecture? |
| [merge-by-majority](decisions/merge-by-majority.md) | How can two ranges merge while one of their three stores is down? |
| [workers-and-exclusive-steps](decisions/workers-and-exclusive-steps.md) | What keeps two replicas on one store from racing? |
| [parts-of-a-replica](decisions/parts-of-a-replica.md) | Where should a replica be cut, so that its parts can change one at a time? |
| [parts-of-raft](decisions/parts-of-raft.md) | Where should a Raft group of 281 methods be cut, and what did that cost? |
| [parts-of-the-store](decisions/parts-of-the-store.md) | Where were the store and the engine cut, and what is still tangled? |
| [current-reads](decisions/current-reads.md) | How is a read confirmed without a lease, or a round of messages for each range? |
| [witnessed-reads](decisions/witnessed-reads.md) | Can a current read take one round trip, still with no lease? |
| [scans](decisions/scans.md) | How can a scan of many ranges be linearizable, with no clock and no locks? |
| [small-reads](decisions/small-reads.md) | How is a current read of a few keys made without fencing their ranges? |
| [scans-with-a-limit](decisions/scans-with-a-limit.md) | Which ranges must a scan with a limit involve? |
| [reverse-scans](decisions/reverse-scans.md) | How does a scan go from the last key to the first? |

## Transactions and request IDs

| | the question |
| --- | --- |
| [batched-transactions](decisions/batched-transactions.md) | How does one node run all the transfers, and what did that gain? |
| [coordinator-speed](decisions/coordinator-speed.md) | Where does a round of transfers spend its time, and what shortened it? |
| [compressed-steps](decisions/compressed-steps.md) | Why does a leader compress the steps of transactions, and why do Commits still not overlap rounds? |
| [overlapping-rounds](decisions/overlapping-rounds.md) | Why does the coordinator still take turns with the ranges? |
| [locks-in-the-ranges](decisions/locks-in-the-ranges.md) | What must a range do so that a node can run transactions in batches, and nobody else starves? |
| [add-locks](decisions/add-locks.md) | How could every node coordinate transfers on one hot account? |
| [tickets](decisions/tickets.md) | How do adds that share a lock get their timestamps in the right order? |
| [payrolls](decisions/payrolls.md) | How does a transaction of thousands of keys not hold up small ones? |
| [fleeting-records](decisions/fleeting-records.md) | Must a lock that lasts 10 ms pass through the write buffer? |
| [computed-keys](decisions/computed-keys.md) | How is a key locked that holds a sequence number or the commit time? |
| [slow-payments](decisions/slow-payments.md) | Where is a payment counted, so that the figures are those that callers see? |
| [a-node-coordinates](decisions/a-node-coordinates.md) | How does any language make a safe payment, and what did that cost the Go client? |
| [exactly-once](decisions/exactly-once.md) | How does a retried write apply once, without a record for every write? |
| [request-ids](decisions/request-ids.md) | When is a request ID forgotten, and what bounds one key's records? |
| [how-many-coordinators](decisions/how-many-coordinators.md) | How many nodes should coordinate, so that spreading never costs capacity? |
| [fairness](decisions/fairness.md) | What one rule keeps every kind of transaction from starving? |

## Disks that return, fail or lie

| | the question |
| --- | --- |
| [returning-disks](decisions/returning-disks.md) | What may a node do that comes back with an old copy of its disk? |
| [identity](decisions/identity.md) | Who is a store, when addresses are reused and folders are copied? |
| [copies](decisions/copies.md) | When may a copy replace its original, and when may kept data go? |
| [irreversible-steps](decisions/irreversible-steps.md) | What proof does each step need that cannot be undone? |
| [giving-up-a-store](decisions/giving-up-a-store.md) | When may a store that is damaged, gone or ousted be set aside? |
| [no-remnants](decisions/no-remnants.md) | When may a replica clear keys that may have no other copy? |
| [one-rule-for-disputes](decisions/one-rule-for-disputes.md) | What follows when replicas differ, however many there are? |
| [failing-disks](decisions/failing-disks.md) | What does a node do when its disk fails? |
| [damaged-disks](decisions/damaged-disks.md) | How does a store tell a hole or a lost tail from a power cut, and who may outvote whom? |
| [halting](decisions/halting.md) | What does a replica do with an entry that it cannot apply? |
| [looking-after-itself](decisions/looking-after-itself.md) | What does a range do by itself about a wrong replica, a full disk, or a learner that stalls? |
| [two-syncs-again](decisions/two-syncs-again.md) | Why does the log take two syncs again? |
| [keepers](decisions/keepers.md) | Which keepers should a clean stop take? It is only a model so far. |
| [successors](decisions/successors.md) | Can a successor vote before it has data, in place of the early drop? It is only a model so far. |

## Access and hostile callers

| | the question |
| --- | --- |
| [hostile-writes](decisions/hostile-writes.md) | Can a client's write stop all three replicas? |
| [memory](decisions/memory.md) | Who owns `node.memory`, and why is the gRPC server still our own? |
| [scan-buffers](decisions/scan-buffers.md) | What bounds the blocks that running scans hold? |
| [credentials](decisions/looking-after-credentials.md) | How are certificates listed and renewed in time, and when is a role used for S3? |
| [access](decisions/access.md) | Who may do what, and how does trust end? |
| [append-only](decisions/append-only.md) | How can a certificate pay, and never rewrite the journal? |
| [encryption](decisions/encryption.md) | How are backups encrypted, if the nodes must check them and have no key? |
| [strangers](decisions/strangers.md) | What can somebody without a certificate make a node do? |
| [crowds](decisions/crowds.md) | Who is served when a crowd asks for more than fits in memory? |
| [revocations](decisions/revocations.md) | Where do revocations live, and what does an entry mean? |

## Time, history and upgrades

| | the question |
| --- | --- |
| [expiry](decisions/expiry.md) | How do holds and keys expire, when no answer may depend on a clock? |
| [upgrades](decisions/upgrades.md) | How does a cluster move to a new format? |
| [dropping-a-release](decisions/dropping-a-release.md) | How does a release stop being a peer? |
| [old-folders](decisions/old-folders.md) | How do the folders of 9dd52c34 open for ever? |
| [clocks](decisions/clocks.md) | What may a wrong clock, or a caller's word on the time, cost? |
| [round-timestamps](decisions/round-timestamps.md) | How does a revision survive jq and JavaScript? |
| [system-keyspace](decisions/system-keyspace.md) | Where does a cluster keep its settings and audit trail, when users may have any key? |
| [pins](decisions/pins.md) | How is history kept for a reader, without a request ever waiting for that? |
| [cursors](decisions/cursors.md) | How is one span's history kept for a reader that is away? |

## Backups, feeds and lost majorities

| | the question |
| --- | --- |
| [backups](decisions/backups.md) | How is a running cluster copied at one timestamp, followed, and restored to any time? |
| [copies and their backups](decisions/copies-and-their-backups.md) | How does a cluster tell its own backups from those of a copy of its folders? |
| [trusting a place](decisions/trusting-a-place.md) | How do the nodes know that a backup is in the right place, and whole? |
| [archives](decisions/archives.md) | How does a command move a prefix out, beside late writers, and survive being killed? |
| [backups-at-size](decisions/backups-at-size.md) | How does a following backup keep its place small, and go on beside a lost range? |
| [feed](decisions/feed.md) | How does a reader get every change once and in order, with no state in the ranges? |
| [lost-majority](decisions/lost-majority.md) | Why does no command let a range go on without a safe quorum, and which promises did that change? |
| [salvage](decisions/salvage.md) | How is a cluster ended without a quorum, and what can be said of what is left? |
| [standby](decisions/standby.md) | How does a second cluster keep up with a backup, and open at a whole time even if the place is lost? |
| [restore](decisions/restore.md) | How are files loaded into a cluster that must serve nothing half loaded, and how long does it take? |
| [one-history-by-names](decisions/one-history-by-names.md) | How do a place's names alone show that it has one history? |
| [replaced-cluster](decisions/replaced-cluster.md) | How is the old cluster stopped after a failover, and never by a rehearsal? |
| [lent-values](decisions/lent-values.md) | What does a salvage do about a lost value file? |
| [undo](decisions/undo.md) | How does the undo of a delete give back a working account? |

## Speed

| | the question |
| --- | --- |
| [tail-latency](decisions/tail-latency.md) | How did the write p99 come down from seconds to milliseconds? |
| [own-raft](decisions/own-raft.md) | Why does Seam implement Raft itself? |
| [frames](decisions/frames.md) | How do thousands of ranges share one frame, one acknowledgement and one notice for each peer? |
| [idle-ranges](decisions/idle-ranges.md) | How does a feed, a backup or a pin close an idle range without an entry in its log? |
| [a-million-ranges](decisions/a-million-ranges.md) | Why did a restart collapse among 80,000 ranges, and what else grew with their number or their size? |
| [last-write](decisions/last-write.md) | How does the log sync once for a write, and still tell damage from a tear? |
| [many-ranges](decisions/many-ranges.md) | What does a write cost among thousands of ranges, and what made its tail long there? |
| [logs-for-an-absent-follower](decisions/logs-for-an-absent-follower.md) | How much of a log should be kept for a follower that is away? |
| [raft-log](decisions/raft-log.md) | Shared segment files for the logs, or Pebble? |
| [version-layout](decisions/version-layout.md) | How are versions stored, and found? |
| [engine-tuning](decisions/engine-tuning.md) | Where did Pebble stall? |
| [request-path](decisions/request-path.md) | Who owns a request's memory, so that it makes no garbage? |
| [straight-to-tables](decisions/straight-to-tables.md) | How do writes reach tables with the Raft log as their only log? |
| [steady-tail](decisions/steady-tail.md) | Where do the slowest writes wait at 550,000 ops/s? |
| [pauses](decisions/pauses.md) | What holds a node up apart from its disk, and can collections be made cheaper? |
| [rarer-collections](decisions/rarer-collections.md) | Why does a collection hurt so much, and what makes it rarer or shorter? |
| [pacing-collections](decisions/pacing-collections.md) | How do collections keep up at the peak, and still give way to requests? |
| [gentle-upkeep](decisions/gentle-upkeep.md) | How much of the value files is dead, and which upkeep makes a sync slow? |
| [fewer-waits-for-memory](decisions/fewer-waits-for-memory.md) | What was left to save in a request, and why do many clients cost more? |
| [mixtures](decisions/mixtures.md) | What makes writes slow among small ranges, spikes and long scans? |
| [the-last-milliseconds](decisions/the-last-milliseconds.md) | Can a frame take fewer round trips to the disk, and why was the driver late? |
| [the-tail-by-events](decisions/the-tail-by-events.md) | How many slow writes does a collection, a catch-up or a later freeze cost, and which switches help? |
| [other-traffic](decisions/other-traffic.md) | What do large values, bursts and many splits and merges do to the p99? |
| [cost-of-an-op](decisions/cost-of-an-op.md) | What does waiting for memory cost an op, in the nodes and the client, and how far is the peak from PostgreSQL's? |
| [many-clients](decisions/many-clients.md) | Why did 64 clients halve the peak, and what gathers their requests? |
| [fewer-writes](decisions/fewer-writes.md) | What does spacing out a busy connection's writes gain, and which older tunings gain nothing? |
| [sharing-the-disk](decisions/sharing-the-disk.md) | What do flushes and compactions cost the log's syncs, at full size? |
| [log-disk](decisions/log-disk.md) | How does a store find, and trust, a log on another disk? |
| [dead-keys](decisions/dead-keys.md) | How does a scan get past what was deleted? |
| [late-apply](decisions/late-apply.md) | When does a follower apply? |
| [scheduling-rounds](decisions/scheduling-rounds.md) | Which of a worker's policies pay for themselves, and do rounds on a beat? |
| [small-savings-in-storage](decisions/small-savings-in-storage.md) | What do kept log files, flatter indexes, less compression and less garbage each gain? |
| [steady-state](decisions/steady-state.md) | What happens with more accounts than can be cached? |
| [waiting-for-the-disk](decisions/waiting-for-the-disk.md) | What does a request that needs the disk delay? |
| [table-summaries](decisions/table-summaries.md) | How do filters and indexes fit, with data 50 times the memory? |
| [direct-scans](decisions/direct-scans.md) | Why does a scan read Pebble's tables itself? |
| [runs](decisions/runs.md) | Which values are worth a file of their own, and how is a journal written only once? |
| [steady-disk](decisions/steady-disk.md) | Why did value files not shrink, what stalled a node, and how do tables share the disk with the log? |
| [value-files](decisions/value-files.md) | How do values stay out of compactions, and how does their space come back? |
| [value-separation](decisions/value-separation.md) | Can the engine write less, with values apart from their keys? |
| [deleting-files](decisions/deleting-files.md) | Why did deleting a file stall the log? |
| [reusing-tables](decisions/reusing-tables.md) | Where do the bytes go at full size, and why are new tables no longer written over old ones? |
| [sixty-million](decisions/sixty-million.md) | Why did loading the full ledger fill the disk and the memory? |
| [catching-up](decisions/catching-up.md) | Why did a returning follower slow its leaders? |
| [coming-back](decisions/coming-back.md) | Why did a restart under the full load end in a collapse? |
| [detours](decisions/detours.md) | Why did a restart overload the clients, and what does the p99 wait for now? |
| [stalls](decisions/stalls.md) | What is done about a node that freezes again and again? |
| [load-by-cost](decisions/load-by-cost.md) | What counts as a range's load? |
| [transport](decisions/transport.md) | Frames or gRPC streams, between nodes? |
| [round-trips](decisions/round-trips.md) | What do packets and wake-ups cost a lightly loaded server, and what waits around a pause or a kill? |
| [client](decisions/client.md) | How does the Go client batch, route and wait? |
| [client-module](decisions/client-module.md) | How does a Go program get the client without the node's API or dependencies? |
| [packages](decisions/packages.md) | How do TypeScript and Python batch, get past a frozen node, and date their request IDs? |
| [client-cost](decisions/client-cost.md) | What do the Go client and the driver spend on a request, and how was the whole job measured? |
| [failover](decisions/failover.md) | Why did a few ranges take a second to elect a leader after a kill? |
| [transaction-api](decisions/transaction-api.md) | What does a transaction look like in Go, and how does etcd's `Txn` become one? |
| [ids-over-http](decisions/ids-over-http.md) | Why does every write over HTTP need a request ID, and what does a kept connection gain? |
| [questions-and-positions](decisions/questions-and-positions.md) | Why must a question about a request ID name its kind, and a feed's position its cluster? |
| [etcd-watch](decisions/etcd-watch.md) | How do thousands of etcd watches share feeds, and what does `Compact` do? |
| [etcd-api](decisions/etcd-api.md) | How is etcd's API served, and why by a gRPC server of our own? |
| [etcd-write-tail](decisions/etcd-write-tail.md) | Why are the etcd API's slowest writes slow? |
| [overload](decisions/overload.md) | Where is the queue when a node is offered too much? |

## A cluster with no master

| | the question |
| --- | --- |
| [membership](decisions/membership.md) | How does every node learn who is alive, and where the ranges are? |
| [placement](decisions/placement.md) | How do thousands of leaders balance a cluster without stampeding? |
| [archival](decisions/archival.md) | What happens when ten gigabytes are deleted at once? |
| [seeing-a-moving-cluster](decisions/seeing-a-moving-cluster.md) | How do `seam check` and the console picture ranges that keep changing? |
| [operator-commands](decisions/operator-commands.md) | What must be known before a node is drained, removed or declared gone? |
| [truthful-status](decisions/truthful-status.md) | How does one node know why any range cannot serve? |
| [lasting-faults](decisions/lasting-faults.md) | What keeps a range serving through a cut link, a firewall or a full disk that nobody mends? |
| [slow-machines](decisions/slow-machines.md) | How is a machine that is slow but alive noticed, and avoided, within seconds? |
| [new-load](decisions/new-load.md) | How does a new load get from three servers to all of them? |
| [five-replicas](decisions/five-replicas.md) | How does a range come to keep five replicas, and where do they go? |
| [gathered-marks](decisions/gathered-marks.md) | How does a read cover every range, without every node asking every store? |
| [idle-nodes](decisions/idle-nodes.md) | What does a node spend while its cluster is idle? |
| [resting-peers](decisions/resting-peers.md) | Why did 300 nodes that had just moved ranges fill a machine? |
| [crowded-ranges](decisions/crowded-ranges.md) | Why does the promise check run out of time on a fleet? |
| [handshakes](decisions/handshakes.md) | Why did 1,000 nodes with TLS collapse? |
| [containers](decisions/containers.md) | What did Seam need to run in containers, behind proxies, and with a log that nobody reads? |
| [a-lost-zone-among-idle-ranges](decisions/a-lost-zone-among-idle-ranges.md) | Why did a lost zone cost more with every idle range? |

## Knowing that it works

| | the question |
| --- | --- |
| [structure](decisions/structure.md) | How was the core cut into parts and renamed, and what showed that its behavior stayed the same? |
| [the-manual](decisions/the-manual.md) | What belongs in the manual, and how is it kept true? |
| [invariants](decisions/invariants.md) | Which rules does the code assert, and which of those in every build? |
| [simulator](decisions/simulator.md) | How is a rare schedule reached, and replayed? |
| [recovery-model](decisions/recovery-model.md) | Does the rule for returning disks hold through splits, merges and copied folders, and what can it not survive? |
| [farewells](decisions/farewells.md) | How could a reboot beside a dead node stop nothing? A clean stop proves itself, and a range drops a dead voter early. |
| [second-failures](decisions/second-failures.md) | What else does a lost range stop, when may a node go, and how is a distant region told from a slow one? |
| [black-box-check](decisions/black-box-check.md) | Do real processes keep the promises, judged from outside? |
| [checking-transactions](decisions/checking-transactions.md) | How are transactions judged from outside, when callers die and replies are lost? |
| [checking-answers](decisions/checking-answers.md) | How does the benchmark check every answer at full speed? |
| [mutants](decisions/mutants.md) | Would the tests notice a guard that was gone? |
| [delayed-threads](decisions/delayed-threads.md) | What finds a race between real threads, when the simulator has only one? |
| [length-of-ci](decisions/length-of-ci.md) | Where did CI's time go, and what shortened it? |
| [undecidable-disks](decisions/undecidable-disks.md) | Which restored and copied disks can no system tell from sound ones? |

## Runs

| | the question |
| --- | --- |
| [baseline](runs/baseline.md) | What did the first whole version do? Later ones are measured against it. |
| [whole-job](runs/whole-job.md) | What did the redesigned steady path gain on the whole job, and what happened at full size? |
| [final-figures](runs/final-figures.md) | Which runs are behind the guide to performance? |
| [beside-0.3](runs/beside-0.3.md) | How does this release compare with 0.3, and what does a lost or restarted node cost it? |
| [transfer-stages](runs/transfer-stages.md) | Where does the time of a transfer go, and what shortened it? |
| [transfers-on-many-machines](runs/transfers-on-many-machines.md) | Why did eighteen machines carry no more transfers than three, and what still limits them? |
| [six-minutes-with-runs](runs/six-minutes-with-runs.md) | Where do the room and the engine's time go in six minutes at full size? |
| [six-minutes-with-direct-sweeps](runs/six-minutes-with-direct-sweeps.md) | Is the stall gone at full size, does pacing help, and how much of the disk is garbage? |
| [cost-of-the-first-fixes](runs/cost-of-the-first-fixes.md) | What did the first fixes after 0.4 cost transfers and the main job? |
| [figures-of-0.5](runs/figures-of-0.5.md) | What did 0.5 measure, in turns with 0.4 on a quiet machine? |
| [figures-of-0.4](runs/figures-of-0.4.md) | What did the main job at full size, and transfers, measure on the last builds of 0.4? |
| [one-sync-and-value-files](runs/one-sync-and-value-files.md) | What did the main job and transfers measure with one sync and value files? |
| [after-the-detours](runs/after-the-detours.md) | What did the main job measure once a restart no longer overloaded the clients? |
| [cost-of-the-fixes](runs/cost-of-the-fixes.md) | What did the fixes since ef3e152a cost the ledger and transfers? |
| [scale](runs/scale.md) | What broke at 300 servers, and at 1,000? |
| [a-disk-for-each-node](runs/a-disk-for-each-node.md) | Are history and the files level after ten minutes, on machines that are short of CPU? |
| [where-the-time-goes-at-sixty-million](runs/where-the-time-goes-at-sixty-million.md) | At full size, which stages do requests wait in, and what made each slow second slow? |
| [where-the-time-goes-on-one-machine](runs/where-the-time-goes-on-one-machine.md) | At 550,000 ops/s on three nodes, which stages do the typical and the slowest requests wait in? |
| [half-a-million-ranges](runs/half-a-million-ranges.md) | Does the whole job hold on 300 servers at its real size? |
| [where-the-time-goes-in-a-fleet](runs/where-the-time-goes-in-a-fleet.md) | On 306 servers, what are the machines doing, and how far is that from their limit? |
| [fleet-again](runs/fleet-again.md) | What did the fleet measure before 0.2? |
| [fleet](runs/fleet.md) | What does the main job cost on hundreds of servers, and how much of that is the machines? |
| [promise-checks](runs/promise-checks.md) | What did each check of the promises from outside find? |
| [promise-verdicts](runs/promise-verdicts.md) | Which of the promises of ef3e152a held on real processes, one by one? |
| [resilience](runs/resilience.md) | What did real processes do under each fault, and how long did it take? |
| [upgrade-from-ef3e152a](runs/upgrade-from-ef3e152a.md) | Does ef3e152a upgrade node by node, and does all that it stored open? |

## Reviews

| | the question |
| --- | --- |
| [outages](reviews/outages.md) | Which of the admitted outages are fixed, open or impossible to fix? |
| [reviews](reviews/reviews.md) | What was attacked afterwards, and what held? |
| [promise-list](reviews/promise-list.md) | What exactly is promised, and which test checks each promise? |
| [admitted](reviews/admitted.md) | How does each defect stand that the journal had admitted, and each failure that it had not explained? |
| [core-read-afresh](reviews/core-read-afresh.md) | What did a fresh reading of Raft, snapshots and merges try, and find? |
| [review-of-raft](reviews/review-of-raft.md) | What did a second reading of Raft find, with faults that the simulator lacks? |
| [review-of-salvage](reviews/review-of-salvage.md) | What held when a tester tried to break salvage and restore? |
| [review-of-salvage-tails](reviews/review-of-salvage-tails.md) | Does a salvage hold when splits, merges and moves are half done? |
| [review-of-request-ids](reviews/review-of-request-ids.md) | Does a request ID apply once through every interface, also when its key spills? |
| [review-of-the-clients](reviews/review-of-the-clients.md) | What did a second reading of the etcd API, the client's errors and reads of the past find? |
| [review-upgrades-and-pins](reviews/review-upgrades-and-pins.md) | Do upgrades, settings and pins hold up on real processes? |
| [review-of-0.4-answers](reviews/review-of-0.4-answers.md) | Can the changes of release 0.4 give a wrong answer? |
| [attack-on-add-locks](reviews/attack-on-add-locks.md) | Can add locks or computed keys lose a payment, answer wrongly or starve a caller? |
| [attack-on-audits-and-the-standby](reviews/attack-on-audits-and-the-standby.md) | Can an append-only certificate change an entry, an encrypted place show a key, or a standby differ from a restore? |
| [attack-on-tickets](reviews/attack-on-tickets.md) | Can tickets, or payrolls that run apart, misorder a payment or stall the others? |
| [attack-on-farewells-and-floors](reviews/attack-on-farewells-and-floors.md) | Can a clean stop, an early drop or an idle range lose a write, or stop a range? |
| [attack-on-log-7-and-value-files](reviews/attack-on-log-7-and-value-files.md) | Can the log's copies or the value files lose a write, a store or the disk's room? |
| [a-card-ledger-from-the-manual](reviews/a-card-ledger-from-the-manual.md) | Can a new user build holds, statements, a cursor and archival from the manual alone? |
| [attack-on-archives-and-expiry](reviews/attack-on-archives-and-expiry.md) | Can expiry, archives, cursors or partial backups lose data, or show keys to the wrong certificate? |
| [review-of-role-credentials](reviews/review-of-role-credentials.md) | Are S3's role credentials used as the library means them to be? |
| [attack-on-reused-memory-and-runs](reviews/attack-on-reused-memory-and-runs.md) | Does anything keep reused memory, and do runs outlast crashes and bad pages? |
| [attack-on-marks-and-keepers](reviews/attack-on-marks-and-keepers.md) | Can a key expire early, or an old disk count by half of its keepers? |
| [attack-on-the-name-of-a-stop](reviews/attack-on-the-name-of-a-stop.md) | Can an old disk count beside the counter of a stop? |
| [attack-on-the-last-changes-of-0.4](reviews/attack-on-the-last-changes-of-0.4.md) | Can the last fixes to backups, expiry, scans and storage answer wrongly? |
| [attack-on-0.4-and-its-first-fixes](reviews/attack-on-0.4-and-its-first-fixes.md) | What did outside tests find in release 0.4, and in the fixes to it? |
| [steady-tests](reviews/steady-tests.md) | Why did CI fail on tests that had always passed, and what did the long runs find? |
| [flaky-tests](reviews/flaky-tests.md) | Which tests failed by bad luck, and how were they found? |
| [attack-on-the-changes-for-speed](reviews/attack-on-the-changes-for-speed.md) | What did two testers find in the changes to scans, feeds, expiry, elections and the log's entries? |
| [changed-fault-tests](reviews/changed-fault-tests.md) | Which fault tests were replaced, and did a second reader find them as strict? |

## Bugs

| | the question |
| --- | --- |
| [bug-index](bugs/README.md) | Which bugs were known at 59bf68e or found since, and what became of each? |
| [bugs](bugs/earlier.md) | What was found before that, and by what? |

## Replaced

An entry above that was replaced only in part says so at its top.

| | the question | replaced by |
| --- | --- | --- |
| [transactions](decisions/transactions.md) | How does money move between ranges, when a few accounts are in most transfers? | [batched-transactions](decisions/batched-transactions.md) |
| [rebuilding-a-range](decisions/rebuilding-a-range.md) | How is a range that has lost its majority rebuilt, in the midst of any change? | [lost-majority](decisions/lost-majority.md) |
| [write-behind](decisions/write-behind.md) | How is Pebble kept off the workers' path? | [straight-to-tables](decisions/straight-to-tables.md) |
| [stepping-aside](decisions/stepping-aside.md) | How do compactions leave the cores to requests, without privilege? | nothing: it gained nothing |
| [measurements](runs/measurements.md) | Which commit is behind each figure in the guides, and what did earlier runs give? | [whole-job](runs/whole-job.md) |
| [earlier-figures](runs/earlier-figures.md) | What was measured before the steady path was redesigned? | [whole-job](runs/whole-job.md) |
| [earlier-scale](runs/earlier-scale.md) | What did the fleet measure before Raft was replaced? | [fleet](runs/fleet.md) |
| [first-promise-list](reviews/first-promise-list.md) | What did the first release promise? | [promise-list](reviews/promise-list.md) |
