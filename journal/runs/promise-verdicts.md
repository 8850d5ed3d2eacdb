# The verdict on each promise

The requirements and the documents of ef3e152a make 295 promises. Independent tests tried them on real processes on one machine. The verdicts are model-labelled.
Each takes in those runs, the fixes since, and [the known issues](../../README.md#known-issues). No one commit was tested against all the promises.

| verdict | promises | meaning |
| --- | --- | --- |
| held | 107 | These runs showed no breach, which is no proof. |
| in part | 110 | They showed no breach, but one of the first six tests tried only some of the promise. |
| fixed | 36 | A run showed a breach, and its bug is fixed. A rerun on real processes is claimed only where the row says so. |
| changed | 4 | A fix changed the behavior on purpose, so the old wording does not hold. These are D13, I10, G24, L6. |
| broken | 37 | A known issue breaks it, whether or not a fix is possible. These are B8, B10, B16, B17, B18, D6, D10, D16, D19, D20, D21, D22, D23, D24, D25, R4, R12, I1, I5, E1, E11, E13, E16, K2, K3, K4, K6, K8, K11, K12, S6, S9, Z10, Z11, Z13, Z14, J4. |
| not checked | 1 | The row gives the reason. |

Where the tests differ, the worst verdict stands. A promise is judged as it is worded, so some are broken only by faults that [the guarantees](../../docs/guarantees.md#outside-the-fault-model) exclude.
Some known issues were shown only by an expected failure in the simulator or in one package, or by an argument. Their files say which.

None of these tests lost a confirmed write from a cluster within the fault model. Some lost backups or audit entries, and some saw a payment made twice.

## The records and cases

The first tests of the core, of the clients and of the operator's tools ran at 7a50d192, and that of the rest at 4088c33a. The second tests of the core and of the tools ran at 02a9213d, and the third tests at 0dcd380a.

**The independent test of the core** made eight records, of 499,979 calls through the Go client, HTTP, gRPC and the etcd API, on three to six nodes. They had 8,029 merges and 11,840 snapshots.
The faults were kills, pauses, cuts, reboots, power cuts, overload, and old, empty, hung and full disks. Record 6 had a wrong clock, which took a patched build. Its *probes* are callers with a model of their own keys.
The checker caught all twelve planted errors. It flagged records 4 and 5, for refused oversized reads, a signal from outside and a timestamp 0.87 s before its call, and none of those was judged a bug.
Among its cases, `availability` times writes through each fault, `merge-storm` merges up to 8,000 ranges past a lagging node, `huge-span` deletes 8,000 ranges in one transaction, `expiring-ids` repeats requests about their expiry, and `contracts` makes single calls to a healthy cluster.

**The independent test of the clients** made three records, of 194,924 writes through every API and 36 kills and pauses, two of them with ef3e152a's client or nodes.
It compared 8,470 random requests with etcd 3.7.5, began 1,448 feeds about the edge of the history, and tried roles, bad input and the last release's guides.

**The independent test of the operator's tools** ran backups, restores, salvages, upgrades from ef3e152a and the runbooks, mostly once each. Its *ledger* is 24 writers with request IDs amid splits and merges.
*Matched* means that every value, timestamp and version count equalled the clients' record, and that repeats got the right answers.

**The independent test of the rest** ran some 25 short cases, mostly once each and with little load, on damaged and copied folders, lost zones and majorities, slow nodes and limits.
To stand in for bad memory, it changed bytes in a stopped node's engine log and corrected the checksums. In this test and the one before, a reboot was a stopped process whose sync counter was deleted.

**The second tests of the core and of the tools** ran a case or two for each of their promises, on the unchanged program.

**The third test of the core** made nine records, of 536,536 calls on 3 to 26 nodes, each with about a thousand splits and as many merges. It added one-way cuts, wrong wall clocks and forced removals to the faults. Its checker caught all twelve planted errors.

**The third test of the clients** replayed about 750,000 changes on a model, in nine runs of which eight had faults. No error was planted for that checker. It also sent about 1.5 million bad messages, and compared 6,000 requests with etcd.

**The third test of the operator's tools** ran upgrades, removals, restores, backups to a failing S3 server, and 16 salvages from a minority, against a record of its clients' requests.

**The tests of the fixes** each took one area and a later commit, and reported breaches by promise. Their clean runs are mostly left out below.
Until `seam upgrade`, their records still showed ef3e152a's order of a `Txn`'s events (E11), and its reasons for a reused ID or an overflow (I3, T4).

**The last check** made four more records under faults, from 25bcf102 on, and they kept every promise that they check. It also found two breaches of Z10.

## Each promise

The evidence names the test that it comes from. *Since* gives later finds and fixes, and *Open* the known issues. The IDs are this page's own, and are not the rules of docs/architecture.md.

| ID | promise | verdict | evidence |
| --- | --- | --- | --- |
| B1 | A write is acknowledged only once durable on a majority. | held | *Core:* No write was acknowledged while most disks hung. Records 2 and 7 cut the power of all nodes, and lost unsynced data. |
| B2 | No acknowledged write is lost while a majority survives. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core, clients, tools. |
| B3 | Current reads are linearizable. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core, clients. |
| B4 | A follower read is exact or a retryable error. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core, clients. |
| B5 | A merge loses and duplicates no key. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core. |
| B6 | No crash over snapshot data that a replica deleted. | held | *Core:* `merge-storm` and the records, judged by answers and exits: 116,569 exact scans on the lagging node, and every refusal retryable. *Held in the third tests:* core. |
| B7 | Overload or a lost majority gives no wrong answer. | held | *Core:* Record 8 had 2,802 refusals for overload, and lost majorities. *Held in the third tests:* core. |
| B8 | Three copies of each range, and small neighbors merge. | broken | *Core:* Ranges split by size and merged by themselves, 9,235 times in one storm. Splits by load and the timings were not checked. *Third clients:* No repeat finished [an archival of 8,000 ranges with a request ID](../bugs/bug-named-span-delete-never-ends.md). That is fixed within one client. *Open:* `span-delete-by-new-clients`, which costs only time. |
| B9 | Data is not deleted under an apply or a read. | held | *Core:* `merge-storm` and the records, judged by answers and exits: 116,569 exact scans on the lagging node, and every refusal retryable. *Held in the third tests:* core. |
| B10 | A lagging replica is rebuilt, and a destroyed one stops serving first. | broken | *Core:* `merge-storm` and the records, judged by answers and exits: 116,569 exact scans on the lagging node, and every refusal retryable. *Held in the third tests:* core. *Open:* [`writes-outrun-a-snapshot`](../bugs/bug-writes-outrun-a-snapshot.md) and [`voter-without-room-stays-behind`](../bugs/bug-voter-without-room-stays-behind.md) each leave a replica behind. The first one's case on real processes now catches up. |
| B11 | One snapshot's clean-up spares another's data. | in part | *Core:* Over 18,000 snapshots under faults gave no crash or wrong answer. The exact interleaving was not observed. |
| B12 | A subsuming snapshot spoils no follower read. | held | *Core:* `merge-storm` and the records, judged by answers and exits: 116,569 exact scans on the lagging node, and every refusal retryable. *Held in the third tests:* core. |
| B13 | Staged snapshots do not pile up. | held | *Core:* No staged byte or file was left after `merge-storm` with 8,000 ranges, or after records 2 to 8. *Held in the third tests:* core. |
| B14 | All holds at 60 million keys on 300 servers. | in part | *Core:* 8,000 ranges and 800,000 keys, on four nodes. |
| B15 | A node's fault costs only time. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core, clients. |
| B16 | An old or empty disk catches up before it votes or answers. | broken | *Core:* Records 1 and 8, with one old or empty disk at a time. *Held in the third tests:* core. *Since:* A fix let [old images go on serving](../bugs/bug-old-copies-in-two-quorums.md). It was reverted, and the case passed in a rerun. *Open:* Several old copies that start together cannot be detected, and serve, as in the case of D8. |
| B17 | Confirmed or irreplaceable data is never lost. | broken | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core. *Third tools:* After [a rehearsal of the upgrade](../bugs/upgrade-rehearsal-takes-the-place.md), a prune deleted the real backups. That is fixed. *Open:* `copy-writes-first`, and with most disks damaged, `tail-lost-with-its-mark` and `salvage-of-damaged-stores`. |
| B18 | Programs that follow a release's manual keep working. | broken | *Clients:* ef3e152a's tutorial, three examples, command, Go client and steps to replace the authority worked with today's nodes. The changelog lists the one break that showed, the state 4 of `RequestStatus`. *Tools:* The old Go client ran the ledger through the upgrade. Adds, transfers and span deletes that were sent to one release and repeated at the other applied once. *Third clients:* [The status of an archival](../bugs/bug-proof-of-an-archival-stopped-nodes.md) stalled the cluster, and a wide span delete with an ID did not end, where ef3e152a did both. The first is fixed, and passed in a rerun. *Open:* In [`span-delete-by-new-clients`](../bugs/bug-span-delete-by-new-clients.md), a repeat is still slower than in ef3e152a. |
| B19 | Earlier releases' data opens whole. | in part | *Tools:* Folders and a backup of ef3e152a, and a chain written through the upgrade, matched. 9dd52c34 was not tried. *Rest:* Small folders of 9dd52c34 opened whole. *Held in the third tests:* tools. |
| D1 | Ranges fail over in about a second. | fixed | *Core:* `availability`: the longest wait was 0.5 s after a kill, and 2.2 s after two nodes of five paused. *Since:* Payments stopped while [the coordinator was on the small side of a partition](../bugs/bug-coordinator-on-the-small-side.md). That is fixed. |
| D2 | A dead node's replicas are rebuilt, and it may return. | in part | *Core:* Nodes outlasted `node.dead-after`, or came back on old or empty folders, at the same addresses. |
| D3 | Bad packets cause no wrong answer. | in part | *Core:* Dropped packets and reset connections, but no corruption. *Held in the third tests:* core. |
| D4 | A third node relays around a cut link. | held | *Core:* `availability`: no request failed, and the longest wait was 3.9 s. |
| D5 | A power cut of all machines loses nothing. | fixed | *Core:* No write was acknowledged while most disks hung. Records 2 and 7 cut the power of all nodes, and lost unsynced data. *Held in the third tests:* core. *Since:* [A garbled page and a second power cut](../bugs/bug-bad-last-page.md) stopped every range, in 3 runs of 3. That is fixed, and a later run of such cuts set no store aside. |
| D6 | One old folder catches up unaided. | broken | *Core:* Records 1 and 8, with one old or empty disk at a time. *Held in the third tests:* core. *Open:* In [`two-restores-in-power-cuts`](../bugs/bug-two-restores-in-power-cuts.md), two old folders need a salvage, however far apart they came back. |
| D7 | Two known old copies wait for the newest disks. | held | *Tools:* With a node down and one rebooted, ranges waited and a forced removal was refused. A majority resumed at new addresses. Two old copies waited, and the newest disks resumed. |
| D8 | Old copies that served refuse everything once exposed. | fixed | *Rest:* Three old copies served, and one original returned. All then refused reads and writes, also after restarts, and no store was moved. *Since:* A fix let [old images go on serving](../bugs/bug-old-copies-in-two-quorums.md), in 8 restores of 8. It was reverted, and the case passed in a rerun. |
| D9 | A full, hung or damaged disk gives up its leaders. | fixed | *Core:* Full and hung disks gave no wrong answer, and writers waited at most 2 s for a hung one. No damage was played. *Held in the third tests:* core. *Since:* With three damaged stores, [a leader that could not read stayed](../bugs/bug-set-aside-beside-damaged-peers.md). That is fixed, and four orders of such damage passed later. |
| D10 | A damaged store is set aside and refilled. | broken | *Tools:* Nodes with a bad block or a missing table refilled, and the data was whole. The steps to move the log worked. *Since:* Damaged stores [were never refilled](../bugs/bug-set-aside-beside-damaged-peers.md) if all three were damaged, or during a restore. Both are fixed, and the first passed later. *Open:* [`table-of-a-copy`](../bugs/bug-table-of-a-copy.md) is served, and nothing refills [`two-stores-cannot-open`](../bugs/bug-two-stores-cannot-open.md). |
| D11 | A damaged store that opens waits until it can be spared. | fixed | *Rest:* With a bad page and a third node down, the store stayed. It was set aside 1.5 s after that node returned, and the data was whole. *Since:* [The only whole store went first](../bugs/bug-set-aside-beside-damaged-peers.md) in 6 runs of 8, and beside a cut link two went at once in 5 of 9. Both are fixed. |
| D12 | A store set aside is deleted only when that is safe. | in part | *Rest:* With 20% free, the folder stayed while a node was down, and went once it was back. The day's wait and a dispute were not tried. |
| D13 | On senseless data with good checksums, a node exits and moves nothing. | changed | *Rest:* `nonsense`: overlapping range bounds under good checksums had the store set aside, and once deleted. With all three nodes alike, all three were set aside. *Since:* That is [fixed](../bugs/bug-nonsense-condemned-a-store.md). But such a node no longer exits at once: it [replaces its store](../bugs/bug-nonsense-needed-an-operator.md) if every range has a majority without it. |
| D14 | A replica that cannot apply an entry halts alone. | held | *Second core:* One log entry was altered under a valid checksum. Only that replica halted, and it refused reads and made no majority. The runbook's removal worked under load. |
| D15 | A slow node's leaders move away. | held | *Rest:* A node paused for three quarters of the time lost all its leaders, and led again within 15 s of the last pause. With the factor at 0 it kept them. |
| D16 | One wrong clock changes no answer. | broken | *Core:* Record 6 held with one clock off by up to 400 days, but on a build with the project's patch of `time.Now`. *Held in the third tests:* core. *Since:* One clock that was set back [let an expired certificate in](../bugs/bug-expired-certificate-gets-in.md), in 3 runs of 3. That is fixed for a running node. *Open:* [`expired-gets-in-at-start`](../bugs/bug-expired-gets-in-at-start.md). |
| D17 | The cluster recovers from most clocks being ahead. | fixed | *Second core:* All wall clocks ran 12 s ahead, and were corrected. The lead fell by 1 s in each 8 s. No timestamp fell, and none of 93,000 calls failed. *Since:* A node [kept its peers out](../bugs/bug-stale-time-shuts-peers-out.md) after their clocks were put right, in 2 runs of 2. That is fixed. |
| D18 | Three replicas survive the loss of a machine or zone. | in part | *Core:* `availability`, without the loss of a zone, a forcing command or a new address. *Tools:* Three minutes of reboots and wipes under the ledger, each begun as soon as `/readyz` passed, stopped no range. A node that was away past `node.dead-after` was ready only after its 64 s refill. |
| D19 | A range waits with one node down and one rebooted. | broken | *Core:* `availability`, without the loss of a zone, a forcing command or a new address. *Tools:* With a node down and one rebooted, ranges waited and a forced removal was refused. A majority resumed at new addresses. Two old copies waited, and the newest disks resumed. *Third tools:* With a wrong replica and a reboot, a range stayed down though all its nodes were back, in 5 runs of 5. *Open:* part of that, as [`dispute-behind-reboot`](../bugs/bug-dispute-behind-reboot.md). |
| D20 | A range without a majority refuses, and resumes by itself. | broken | *Core:* `availability`, without the loss of a zone, a forcing command or a new address. *Tools:* With a node down and one rebooted, ranges waited and a forced removal was refused. A majority resumed at new addresses. Two old copies waited, and the newest disks resumed. *Held in the third tests:* core. *Third tools:* With a wrong replica and a reboot, a range stayed down though all its nodes were back, in 5 runs of 5. *Open:* part of that, as [`dispute-behind-reboot`](../bugs/bug-dispute-behind-reboot.md). |
| D21 | Other ranges serve meanwhile, with four exceptions. | broken | *Rest:* `id-in-a-lost-range`: a transfer between healthy keys fails if its request ID sorts into a range without a majority. Puts and other transfers were served. *Third core:* [Spans that ended in a lost range](../bugs/bug-span-into-a-lost-range.md) held up its neighbor. That is fixed, and passed in a rerun. *Open:* The request ID's case, which the manual now lists, [`neighbor-waits-for-lost-range`](../bugs/bug-neighbor-waits-for-lost-range.md) and `stm-beside-a-lost-range`. |
| D22 | A rolling restart fails no request. | broken | *Core:* `availability`, through the Go client. *Held in the third tests:* clients. *Open:* In [`restart-near-the-peak`](../bugs/bug-restart-near-the-peak.md), requests failed at 68% and 75% of what the other two nodes could carry. |
| D23 | A diverged replica is found, saved and rebuilt. | broken | *Rest:* A planted wrong value was outvoted within 3 s at `range.check-every=2s`, saved and rebuilt, twice. *Second core:* With one wrong follower, [ranges that grew to five replicas](../bugs/bug-wrong-follower-stopped-a-growing-range.md) were disputed, and it was not outvoted. *Third tools:* A range [forgot a check](../bugs/bug-check-forgotten.md), and its wrong replica served on, in 5 runs of 7. Both are fixed. *Open:* `dispute-behind-reboot` and `wrong-replica-refills-others`. |
| D24 | A disputed range refuses until a fit replica is chosen. | broken | *Rest:* Three differing replicas refused reads and writes. `keep` refused a node that was down and a non-member, and then ended the dispute. A lagging replica was not tried. *Third tools:* After a reboot, `keep` could not end a dispute, in 2 runs of 2. *Open:* part of that, as [`dispute-behind-reboot`](../bugs/bug-dispute-behind-reboot.md). |
| D25 | The last witness against a leader is compared before it goes. | broken | *Rest:* Removing the only right replica beside a wrong leader led to a dispute, and it stayed. Its refill was not tried. *Since:* A fix let a wrong leader [overwrite the replica that had objected](../bugs/bug-objector-overwritten.md), in 3 runs of 3. It was reverted. *Open:* [`wrong-replica-refills-others`](../bugs/bug-wrong-replica-served-on.md). |
| D26 | A missing or new log disk stops the start. | in part | *Tools:* Nodes with a bad block or a missing table refilled, and the data was whole. The steps to move the log worked. |
| R1 | Reads are linearizable through any API. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core, clients. |
| R2 | A current scan of several ranges shows one instant. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core. |
| R3 | A read at a timestamp is exact or an error. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core, clients. |
| R4 | A recent read is exact and under a minute old. | broken | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core. *Open:* If a hypervisor stops a node's clocks unannounced, a recent read can be of that age, for up to a second. |
| R5 | A snapshot scan misses no earlier write and blocks nobody. | in part | *Core:* Snapshot scans missed no write, and writers went on beside scans. Their delays were not measured. *Held in the third tests:* core. |
| R6 | `BatchGet` is one ordered read. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core. |
| R7 | Scans keep their order and limit. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core. |
| R8 | History is readable, with errors outside it. | held | *Core:* Records, and one read an hour ahead. *Held in the third tests:* core. |
| R9 | A key's timestamps strictly increase. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core. |
| R10 | `Created` and `Version` are right. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core, clients. |
| R11 | Survivors without a majority answer reads of the past. | in part | *Core:* Survivors answered at a second before the last write. |
| R12 | Scans do not starve writers. | broken | *Core:* Snapshot scans missed no write, and writers went on beside scans. Their delays were not measured. *Open:* In [`etcd-transfers-beside-scans`](../bugs/bug-etcd-transfers-beside-scans.md), each call took over half a second, and 82 of 1,058 transfers were made. |
| R13 | Counts and pages are exact. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core. |
| M1 | Each key is always in exactly one range. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core. |
| M2 | Ranges split by size and load. | fixed | *Core:* Ranges split by size and merged by themselves, 9,235 times in one storm. Splits by load and the timings were not checked. *Since:* [One tenant's span deletes](../bugs/bug-memory-outside-the-plan.md) stopped its range's splits and everybody's span deletes. That case passed in a rerun, but a range with very many may still put off a split. |
| M3 | Small cold ranges merge on time. | in part | *Core:* Ranges split by size and merged by themselves, 9,235 times in one storm. Splits by load and the timings were not checked. |
| M4 | Ranges serve during a merge. | in part | *Core:* Over 18,000 snapshots under faults gave no crash or wrong answer. The exact interleaving was not observed. |
| M5 | A replica that missed a merge catches up. | held | *Core:* `merge-storm` and the records, judged by answers and exits: 116,569 exact scans on the lagging node, and every refusal retryable. *Held in the third tests:* core. |
| M6 | A snapshot installs wholly or not at all. | in part | *Core:* Over 18,000 snapshots under faults gave no crash or wrong answer. The exact interleaving was not observed. |
| M7 | Keys and replicas are cleared only on proof. | in part | *Core:* Over 18,000 snapshots under faults gave no crash or wrong answer. The exact interleaving was not observed. |
| M8 | Locks and request IDs move with their keys. | held | *Core:* Records: each read against the history, and current ones against real time. *Held in the third tests:* core, clients. |
| M9 | Only compatible ranges merge. | in part | *Rest:* Nothing merged across the bounds of a policy of five replicas in two minutes, even on request. Restores and doubts were not tried. |
| M10 | Space returns after a span delete. | in part | *Core:* Emptied ranges had merged 6 s after their pin was dropped. Space was not measured. *Held in the third tests:* core. |
| T1 | Transactions are atomic. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core, clients, tools. |
| T2 | Transactions are strictly serializable. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core, clients. |
| T3 | A conflict waits and never fails. | fixed | *Core:* `batch-outgrows-its-limit`. *Third core:* [A long queue of spans](../bugs/bug-queue-of-spans-was-quadratic.md) made transfers fail after 20 s. *Since:* That and [the first bug](../bugs/bug-batch-outgrew-its-limit.md) are fixed, and the queue passed in a rerun. |
| T4 | Adds respect floors, overflow and types. | held | *Core:* Probes under the faults of records 2 to 8. *Held in the third tests:* core. |
| T5 | Adds to one key run in turn, and `MustExist` holds. | held | *Core:* Probes under the faults of records 2 to 8. *Held in the third tests:* core. |
| T6 | A transaction reads the state just before it. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core, clients. |
| T7 | `Else` runs only on a failed condition. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core, clients. |
| T8 | A decline names its leg and reason. | held | *Core:* Probes under the faults of records 2 to 8. *Held in the third tests:* core. |
| T9 | A conditional write needs all its conditions. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core. |
| T10 | `IfSpan` makes archival safe. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core. |
| T11 | Statement lines are exact and ordered. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core. |
| T12 | A span delete is atomic by range, or wholly in a transaction. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core. |
| T13 | An answered transaction survives the loss of its home. | held | *Rest:* The home's majority was killed under load four times. All 80 reads of the last acknowledged writes in other ranges were right. |
| T14 | A dead coordinator's locks go. | held | *Core:* No lock was left after any record. In `huge-span`, gets waited under 2 s when the coordinator was killed. *Held in the third tests:* core. |
| T15 | A transaction has its timestamp to itself. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core, clients. |
| I1 | A write with an ID applies once. | broken | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core, clients. *Third tools:* A repeat [paid twice after a restore](../bugs/restore-longer-keep.md) into a cluster that had forgotten an ID. That is fixed, and about 20,000 later repeats after restores were right. *Open:* IDs expire early if a whole cluster is on one machine whose clocks run fast. |
| I2 | A repeat gets the first answer. | fixed | *Tools:* After a salvage that lost nothing and `seam doubt clear`, dated repeats on a key that had spilled got "forgotten" in place of their answers (2 of 2 runs), and got them without the date. Nothing paid twice. Without a spill, the ledger matched. *Held in the third tests:* core, clients, tools. *Since:* That is [fixed](../bugs/bug-salvage-hid-spilled-answers.md). |
| I3 | Reusing an ID is an error. | held | *Core:* Probes under the faults of records 2 to 8. *Held in the third tests:* core, clients. |
| I4 | IDs have the stated scopes. | held | *Core:* Probes under the faults of records 2 to 8. *Held in the third tests:* core. |
| I5 | A repeated span delete deletes nothing twice. | broken | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core. *Third clients:* Nothing was deleted twice, but [no repeat finished a wide delete](../bugs/bug-named-span-delete-never-ends.md). One Go client now does, as a rerun showed. *Open:* [`span-delete-by-new-clients`](../bugs/bug-span-delete-by-new-clients.md), whose case still fails. |
| I6 | `RequestStatus` tells the truth. | fixed | *Clients:* 91,343 answers about adds and transfers agreed with the data. A transaction that deleted a key is "absent" if that key is given (`deleting-txn-is-absent`). Nodes of ef3e152a still answer for the first range of a span delete alone, and its client sees the state 4. *Held in the third tests:* core, clients. *Third tools:* After a restore, a payment [was "absent"](../bugs/restore-longer-keep.md), and [a status failed at cluster version 2](../bugs/bug-status-at-version-2.md). *Since:* These and [the deleted key](../bugs/bug-status-under-the-wrong-key.md) are fixed. With no key, the question is still about a transaction, as both releases define it. |
| I7 | A dated request never applies twice. | held | *Core:* `expiring-ids`: 10,174 late dated repeats got the first answer or `ErrForgotten`. *Held in the third tests:* core, clients. |
| I8 | The date is no part of a request's identity. | fixed | *Tools:* After a salvage that lost nothing and `seam doubt clear`, dated repeats on a key that had spilled got "forgotten" in place of their answers (2 of 2 runs), and got them without the date. Nothing paid twice. Without a spill, the ledger matched. *Held in the third tests:* clients. *Since:* That is [fixed](../bugs/bug-salvage-hid-spilled-answers.md). |
| I9 | A key that spills keeps its IDs and answers. | fixed | *Tools:* After a salvage that lost nothing and `seam doubt clear`, dated repeats on a key that had spilled got "forgotten" in place of their answers (2 of 2 runs), and got them without the date. Nothing paid twice. Without a spill, the ledger matched. *Held in the third tests:* clients. *Since:* That is [fixed](../bugs/bug-salvage-hid-spilled-answers.md). |
| I10 | An empty ID names nothing in Go. | changed | *Core:* On purpose, as the fix of a known bug: an empty ID is now `ErrInvalid`. The changelog has the step. |
| G1 | The client is a module without the server's dependencies. | in part | *Rest:* A program built against the checkout, and the client imports no Pebble or Raft. The separate module was not cut. |
| G2 | One client and one endpoint are enough. | held | *Core:* Records: each write, repeat and status against the history. |
| G3 | The client retries until its deadline. | fixed | *Core:* Only as far as the load touches it. *Clients:* No write applied twice, none that "changed nothing" applied, and none that was confirmed was lost. No write gave up before its context ended. *Held in the third tests:* core, clients. *Since:* Payments stopped while [the coordinator was on the small side of a partition](../bugs/bug-coordinator-on-the-small-side.md). That is fixed. |
| G4 | Its retries never apply twice. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core, clients. |
| G5 | Any error but an unknown outcome changed nothing. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* core, clients. |
| G6 | Errors are classed rightly. | in part | *Core:* Only as far as the load touches it. *Clients:* No write applied twice, none that "changed nothing" applied, and none that was confirmed was lost. No write gave up before its context ended. *Held in the third tests:* core, clients. |
| G7 | The client never talks to another cluster. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* One call each tried a wrong cluster ID, `MaxPending`, a failed swap, an empty bound, three replicas' digests and `LimitReads`. *Held in the third tests:* core (in part). |
| G8 | An idle client outlives every node that it knew. | held | *Rest:* An idle client paid after all three nodes were replaced, 12 s apart. |
| G9 | The client works through proxies. | held | *Rest:* Three clients paid through TCP proxies, with the nodes' own ports blocked. |
| G10 | `Connect` gives up, and `Close` fails what is pending. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* `done` ran once, and no call ended over 1 s after its deadline, cancellation or `Close`. Finer bounds were not checked. `Now` was never below a write's timestamp or a checkpoint. *Held in the third tests:* core (in part). |
| G11 | `MaxPending` and `OverloadTimeout` hold. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* One call each tried a wrong cluster ID, `MaxPending`, a failed swap, an empty bound, three replicas' digests and `LimitReads`. *Held in the third tests:* core (in part). |
| G12 | `Now` never falls. | held | *Core:* Probes under the faults of records 2 to 8. *Held in the third tests:* core, clients. |
| G13 | Callbacks run once and on time. | in part | *Core:* Probes under faults, without cancellation, `Mutate` or a forced `ErrReadsLost`. *Clients:* `done` ran once, and no call ended over 1 s after its deadline, cancellation or `Close`. Finer bounds were not checked. `Now` was never below a write's timestamp or a checkpoint. *Held in the third tests:* core, clients. |
| G14 | A batch's operations are independent, and all sent. | in part | *Core:* Probes under faults, without cancellation, `Mutate` or a forced `ErrReadsLost`. *Clients:* `done` ran once, and no call ended over 1 s after its deadline, cancellation or `Close`. Finer bounds were not checked. `Now` was never below a write's timestamp or a checkpoint. *Held in the third tests:* clients. |
| G15 | Results carry previous values and existence. | in part | *Core:* Only as far as the load touches it. *Clients:* One call each tried a wrong cluster ID, `MaxPending`, a failed swap, an empty bound, three replicas' digests and `LimitReads`. *Held in the third tests:* core. |
| G16 | Swaps and mutations are atomic. | in part | *Core:* Probes under faults, without cancellation, `Mutate` or a forced `ErrReadsLost`. *Held in the third tests:* core. |
| G17 | A covering read misses no earlier write. | in part | *Core:* Only as far as the load touches it. *Held in the third tests:* core. |
| G18 | Paging and instants miss no earlier write. | held | *Core:* Probes under the faults of records 2 to 8. *Held in the third tests:* core, clients. |
| G19 | Pages give one snapshot in order. | fixed | *Core:* Only as far as the load touches it. *Clients:* In the record, `BatchGet`, reverse pages and `Iterate` always had all eight accounts and their constant sum. Their freshness was not checked. *Since:* Legal calls failed over [a thin link](../bugs/bug-thin-link.md). That is fixed. |
| G20 | Reads go to the chosen node or zone. | in part | *Core:* Only as far as the load touches it. |
| G21 | `DeleteSpan` refuses an empty bound. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* One call each tried a wrong cluster ID, `MaxPending`, a failed swap, an empty bound, three replicas' digests and `LimitReads`. *Held in the third tests:* core (in part). |
| G22 | Range calls tile the span and change no key. | in part | *Core:* Only as far as the load touches it. *Held in the third tests:* core. |
| G23 | Replicas give equal digests. | held | *Core:* Probes under the faults of records 2 to 8. *Held in the third tests:* core. |
| G24 | Errors about a transaction's reads mean what they say. | changed | *Core:* Probes under faults, without cancellation, `Mutate` or a forced `ErrReadsLost`. *Clients:* One call each tried a wrong cluster ID, `MaxPending`, a failed swap, an empty bound, three replicas' digests and `LimitReads`. *Held in the third tests:* core. *Second core:* A transaction that read too much changed no key, but [used up its request ID](../bugs/bug-too-large-uses-up-its-id.md). *Since:* It still does, and is now reported as a decline. |
| G25 | A program may exit once it has its answer. | held | *Rest:* Thirty programs exited straight after a transfer. The total was exact, and no lock was left. |
| H1 | Any node answers any call, and serves the schema. | in part | *Core:* Only as far as the load touches it. *Clients:* In the record, every node answered, and every reason told truly whether the write could have applied. Reflection was not tried. *Held in the third tests:* core (in part). |
| H2 | A payment with an ID may be sent again anywhere. | in part | *Core:* Records: each write, repeat and status against the history. *Clients:* In the record, every node answered, and every reason told truly whether the write could have applied. Reflection was not tried. *Tools:* The old Go client ran the ledger through the upgrade. Adds, transfers and span deletes that were sent to one release and repeated at the other applied once. *Held in the third tests:* clients. |
| H3 | A scan's pages show one timestamp. | in part | *Core:* Only as far as the load touches it. |
| H4 | `BatchCommit` gives each transaction's outcome. | in part | *Core:* Only as far as the load touches it. *Clients:* In the record, every node answered, and every reason told truly whether the write could have applied. Reflection was not tried. *Held in the third tests:* core, clients. |
| H5 | A failed condition declines, or runs `otherwise`. | held | *Core:* Records: each write, repeat and status against the history. |
| H6 | Comparisons work on bytes and absent keys. | held | *Clients:* About 70 odd requests got the documented answers, except that a `Grpc-Timeout` of 99999999H overflows and gives 503. |
| H7 | Transfers and spans are validated. | in part | *Core:* `contracts`: a few calls, with no fault. *Held in the third tests:* core (in part), clients (in part). |
| H8 | Bytes that are not UTF-8 travel unchanged. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* About 70 odd requests got the documented answers, except that a `Grpc-Timeout` of 99999999H overflows and gives 503. *Held in the third tests:* core (in part). |
| H9 | 64-bit numbers come back as strings. | held | *Core:* `contracts`, with no fault. *Held in the third tests:* core (in part), clients. |
| H10 | Bad fields and `Idempotency-Key` are refused. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* Repeated and mistyped fields were refused. `X-Idempotency-Key` is not, and Go's `net/http` then paid 20 of 18,867 transfers twice over two kills (`x-idempotency-key-pays-twice`). *Held in the third tests:* core (in part), clients (in part). *Since:* [That header](../bugs/bug-x-idempotency-key.md) is refused too. [libcurl](../bugs/bug-libcurl-paid-twice.md) also paid twice, which is fixed, and passed in a rerun. |
| H11 | Errors have true reasons and codes. | in part | *Core:* Only as far as the load touches it. *Clients:* In the record, every node answered, and every reason told truly whether the write could have applied. Reflection was not tried. *Held in the third tests:* core, clients (in part). |
| H12 | A decline gives its index and total. | in part | *Core:* Only as far as the load touches it. *Clients:* About 70 odd requests got the documented answers, except that a `Grpc-Timeout` of 99999999H overflows and gives 503. *Held in the third tests:* clients (in part). |
| H13 | Calls have the stated timeouts. | fixed | *Clients:* About 70 odd requests got the documented answers, except that a `Grpc-Timeout` of 99999999H overflows and gives 503. *Since:* [An answer after a minute](../bugs/bug-http-answer-lost-after-a-minute.md) was dropped. That is fixed. |
| E1 | etcd's tools and libraries work unchanged. | broken | *Clients:* The comparison agreed, and the STM kept its sum through 2,100 commits under faults. Seam refuses a `Txn` that deletes to the end of the keyspace and then puts there (`etcd-wipe-and-put-refused`). With a sort target, a limit and no order, Seam sorts all the keys, and etcd only the first. *Held in the third tests:* clients. *Since:* [That `Txn`](../bugs/bug-etcd-wipe-and-put.md) is taken. Later comparisons still differed in ties in a sort, and in a nested put that a bounded delete covers. *Open:* Unless it is reconfigured, Node's `etcd3` can pay twice, as it does with etcd. In `revision-in-a-double`, its watches can repeat events. |
| E2 | `Compact` refuses older revisions. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* After each of six compactions, all three nodes refused older reads and watches, and an open watch went on. *Held in the third tests:* core (in part). |
| E3 | Health calls work, and the rest are unimplemented. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* `etcdctl endpoint health` and `member list` worked, with prefixes too. The rest was not tried. *Held in the third tests:* core (in part). |
| E4 | Revisions increase and survive a double. | fixed | *Core:* `revision-after-a-fault`. One key's revisions did increase. *Since:* That is [fixed](../bugs/bug-revision-after-a-pause.md). `revision-in-a-double` concerns sums, and not printing. |
| E5 | A current `Range` is linearizable. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. *Held in the third tests:* clients. |
| E6 | A past or serializable `Range` is exact. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. *Held in the third tests:* clients. |
| E7 | Provisional revisions miss no write. | held | *Rest:* With seven ranges down, a current read worked. A read at its revision gave `Unavailable` once the key was written. |
| E8 | A `Txn` is strictly serializable. | held | *Core:* Records: each write, repeat and status against the history. *Held in the third tests:* clients. |
| E9 | `DeleteRange` is atomic at least by range. | in part | *Core:* Only as far as the load touches it. *Clients:* 135 of 593 current reads saw half of a plain `DeleteRange` of four ranges. None of 6,243 did in etcd (`etcd-delete-halves-a-txn`). *Held in the third tests:* clients. *Since:* It is now [atomic on up to 1,000 ranges](../bugs/bug-etcd-delete-halves-a-txn.md). |
| E10 | A `Txn` has the stated limits. | in part | *Rest:* 128 puts or gets passed, and 129 were refused. The other bounds were not tried. |
| E11 | A watch gets each change once, in order. | broken | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. *Held in the third tests:* core, clients. *Since:* [A crowd of watches](../bugs/bug-crowd-at-a-large-revision.md) got nothing of a large revision, which is fixed. [Slow watchers](../bugs/bug-slow-watchers-hold-the-turns.md) had a healthy one end as "compacted", in 2 runs of 2. *Open:* In `slow-watchers-hold-the-turns`, a healthy one still waits behind slow ones at the same revision. |
| E12 | Progress comes every 5 s. | in part | *Core:* Only as far as the load touches it. |
| E13 | Only "compacted" cancels a watch. | broken | *Clients:* Watches had etcd's events, compared key by key. One that resumed through every fault equalled a replay of the history. Slow ones ended only as "compacted". *Since:* [A crowd of watches](../bugs/bug-crowd-at-a-large-revision.md) got nothing of a large revision, which is fixed. [Slow watchers](../bugs/bug-slow-watchers-hold-the-turns.md) had a healthy one end as "compacted", in 2 runs of 2. *Open:* In `slow-watchers-hold-the-turns`, a healthy one still waits behind slow ones at the same revision. |
| E14 | Error codes say whether anything changed. | in part | *Core:* Only as far as the load touches it. *Clients:* No `Txn` applied twice. No node's `Unavailable` was met for a write, so that part was not tried. *Held in the third tests:* core, clients. |
| E15 | Oversized responses and bad revisions are refused. | in part | *Core:* `contracts`: a few calls, with no fault. *Held in the third tests:* core (in part). |
| E16 | The contacted node's replica answers a serializable read. | broken | *Rest:* `serializable-on-a-survivor`: with two of three nodes dead, such reads get `Unavailable`, as they did at ef3e152a. With a majority, the contacted follower answered. |
| F1 | A feed delivers each change once, in order. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. *Held in the third tests:* core, clients. |
| F2 | Transactions and span deletes appear whole. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. *Held in the third tests:* core, clients. |
| F3 | A checkpoint equals a scan. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. *Held in the third tests:* core, clients. |
| F4 | Resuming misses and repeats nothing. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. *Held in the third tests:* core, clients. |
| F5 | A feed from now starts exactly there. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. *Held in the third tests:* clients. |
| F6 | Feeds wait out failures. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. *Held in the third tests:* core, clients. |
| F7 | Changes can carry the previous item. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. *Held in the third tests:* core, clients. |
| F8 | An export and a feed make an exact copy. | held | *Clients:* A feed and an export spelled 2,591 awkward keys and values so that they gave the same bytes. |
| F9 | A slow reader gets an error, never a gap. | held | *Clients:* 486 readers got everything, and 962 got "too old", 14 of them midway. None saw a gap. *Held in the third tests:* tools. |
| K1 | A backup has all earlier writes and system records. | fixed | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* Over 15 restores into one or three nodes matched the ledger, at the latest time and at times within a chain. Settings, a policy and the audit trail came along. *Held in the third tests:* tools. *Since:* A restore [dropped audit entries](../bugs/restored-trail-drops-entries.md) that its cluster still had. That is fixed, and passed in a rerun. |
| K2 | A backup outlives its command and nodes. | broken | *Core:* Records: a following backup ran through the faults. Sixteen restores equalled the history, and repeats on them were right. *Held in the third tests:* tools. *Since:* A following job that ef3e152a had stopped and started again ended at the upgrade, in 2 runs of 2. *Open:* It still does, as part of [`upgrade-link-moved-on`](../bugs/upgrade-link-moved-on.md). |
| K3 | Incremental backups restore any time between. | broken | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* Over 15 restores into one or three nodes matched the ledger, at the latest time and at times within a chain. Settings, a policy and the audit trail came along. *Third tools:* [Two schedules](../bugs/two-schedules-fork.md) recorded a false fork. That is fixed. *Open:* [`upgrade-link-moved-on`](../bugs/upgrade-link-moved-on.md) records one too. |
| K4 | A following backup runs until stopped. | broken | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* Changes came every 2 to 3 s, and `stop` dropped the pin. Once, with a node restarting about every second under load, the backup fell 51 s behind and then caught up. The periodic full backup was not reached. *Held in the third tests:* core, tools. *Since:* A following job that ef3e152a had stopped and started again ended at the upgrade, in 2 runs of 2. *Open:* It still does, as part of [`upgrade-link-moved-on`](../bugs/upgrade-link-moved-on.md). |
| K5 | `list` shows the times, and `verify` finds damage. | in part | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* `verify` found all of 224 flipped, appended or cut bytes. `list` showed the gaps after a lost file and a dropped pin. *Held in the third tests:* core, tools (in part). |
| K6 | Pruning deletes only what older times need. | broken | *Tools:* A prune kept the latest time, beside a following backup and beside a restore. A restore of a pruned time failed with an error. *Third tools:* After [a rehearsal of the upgrade](../bugs/upgrade-rehearsal-takes-the-place.md), a prune deleted the real backups. *Since:* That, [two more rehearsals](../bugs/upgrade-rehearsal-with-own-mount.md) and [two drills](../bugs/upgrade-drill-in-a-stopped-place.md) are fixed, and the last four passed in reruns. *Open:* `copy-writes-first` and `prune-beside-a-read-only-restore`. |
| K7 | Backups manage their pins. | in part | *Tools:* Pins lasted two hours by their listing, and moved along. `--pin 0` was not tried. |
| K8 | A place is private to one cluster, and S3 works. | broken | *Tools:* Another cluster was refused, a file had mode 0600, and S3 worked from a TLS cluster with credentials in the environment. *Held in the third tests:* tools (in part). *Open:* In [`copy-writes-first`](../bugs/bug-copy-writes-first.md), a drill takes the real place, and a restore gives its state. |
| K9 | Files appear whole, with the manifest last. | in part | *Tools:* A full place still verified, and the job went on once there was room. A copied folder restored. A lost file led to a new full backup. *Held in the third tests:* tools. |
| K10 | Copies restore, and bad files are refused. | fixed | *Tools:* A full place still verified, and the job went on once there was room. A copied folder restored. A lost file led to a new full backup. *Since:* A restore [took a drill's files](../bugs/drill-place-synced-back.md) that had been copied into the place. That is fixed. |
| K11 | A restore equals a scan at its time. | broken | *Core:* Records: a following backup ran through the faults. Sixteen restores equalled the history, and repeats on them were right. *Held in the third tests:* core, tools. *Open:* In [`copy-writes-first`](../bugs/bug-copy-writes-first.md), a drill takes the real place, and a restore gives its state. |
| K12 | `--at` takes three forms of time. | broken | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* Timestamps and the default worked, and a time ago that was not covered was refused. *Open:* After the false fork of [`upgrade-link-moved-on`](../bugs/upgrade-link-moved-on.md), a restore of the latest time is refused. |
| K13 | A restore can be resumed, and hides loading ranges. | in part | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* Restores finished with a node cut off or its mount hung. The cut node and a half-loaded cluster refused reads. No half-loaded restore was resumed. *Held in the third tests:* core, tools. |
| K14 | Request IDs survive a restore. | fixed | *Core:* Records: a following backup ran through the faults. Sixteen restores equalled the history, and repeats on them were right. *Held in the third tests:* core, clients. *Third tools:* A repeat [paid twice](../bugs/restore-longer-keep.md) if the new cluster had forgotten an ID. That is fixed, and about 20,000 later repeats after restores were right. |
| K15 | A restored cluster is a new one. | held | *Tools:* The restored cluster had a new ID and no pins, and its own setting prevailed. A prefix restore left existing keys, and `--as` worked. *Held in the third tests:* tools (in part). |
| K16 | A prefix restore fills only absent keys. | held | *Tools:* The restored cluster had a new ID and no pins, and its own setting prevailed. A prefix restore left existing keys, and `--as` worked. |
| K17 | An export is one snapshot, and keeps all bytes. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* Those 2,591 rows, with the longest key and value, survived export, `--deleted-from` and import. A bad row was named by its line, and nothing was written. *Held in the third tests:* core (in part). |
| K18 | An import checks first, and keeps existing values. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* Those 2,591 rows, with the longest key and value, survived export, `--deleted-from` and import. A bad row was named by its line, and nothing was written. *Held in the third tests:* core (in part), clients. |
| K19 | The runbook undoes a mistaken delete. | held | *Tools:* The runbook brought back all 1,363 keys of a delete that went range by range beside six writers. |
| K20 | The new cluster's settings prevail. | held | *Tools:* The restored cluster had a new ID and no pins, and its own setting prevailed. A prefix restore left existing keys, and `--as` worked. |
| V1 | A salvage keeps all writes of ranges with most disks. | held | *Tools:* Data matched after one lost disk, with and without a reboot, and in a half-upgraded cluster with either release's command. Salvages also ran with TLS to S3, and on full disks. A half-restored span was called doubtful. *Held in the third tests:* tools. |
| V2 | Otherwise it loses only what the best replica lacks. | in part | *Rest:* Two of five nodes were lost under load. All 451 acknowledged transactions were whole, and an undecided batch was listed with its IDs. No survivor was made to lag. |
| V3 | It changes no old data, and can be repeated. | held | *Tools:* Four salvages, each with its command and a node killed twice, were repeated and matched. So did one to a second place. |
| V4 | Its report of spans is true. | held | *Tools:* Data matched after one lost disk, with and without a reboot, and in a half-upgraded cluster with either release's command. Salvages also ran with TLS to S3, and on full disks. A half-restored span was called doubtful. *Held in the third tests:* tools. |
| V5 | Transactions are whole or listed. | in part | *Rest:* Two of five nodes were lost under load. All 451 acknowledged transactions were whole, and an undecided batch was listed with its IDs. No survivor was made to lag. *Held in the third tests:* tools. |
| V6 | IDs in a doubtful span get an unknown outcome. | in part | *Tools:* A new ID in a doubtful span got "outcome unknown", the doubt was listed and cleared, the old authority was refused, a restarted ended node refused, and a lone node's copied folder was salvaged. *Held in the third tests:* tools. |
| V7 | A doubt lasts, and is shown. | in part | *Tools:* A new ID in a doubtful span got "outcome unknown", the doubt was listed and cleared, the old authority was refused, a restarted ended node refused, and a lone node's copied folder was salvaged. *Held in the third tests:* tools. |
| V8 | Only administrators are served until `seam open`. | in part | *Rest:* HTTP and etcd calls were refused until `seam open`, and the command was served. TLS and `AsAdmin` were not tried. *Held in the third tests:* tools (in part). |
| V9 | Timestamps, answers and settings come along. | fixed | *Tools:* After a salvage that lost nothing and `seam doubt clear`, dated repeats on a key that had spilled got "forgotten" in place of their answers (2 of 2 runs), and got them without the date. Nothing paid twice. Without a spill, the ledger matched. *Third tools:* A repeat [paid twice](../bugs/restore-longer-keep.md) if the new cluster had forgotten an ID. *Since:* That and [the first bug](../bugs/bug-salvage-hid-spilled-answers.md) are fixed. |
| V10 | The restore refuses unsafe targets. | in part | *Tools:* A new ID in a doubtful span got "outcome unknown", the doubt was listed and cleared, the old authority was refused, a restarted ended node refused, and a lone node's copied folder was salvaged. |
| V11 | An ended node refuses for good. | in part | *Tools:* A new ID in a doubtful span got "outcome unknown", the doubt was listed and cleared, the old authority was refused, a restarted ended node refused, and a lone node's copied folder was salvaged. |
| V12 | Old releases' and copied folders can be salvaged. | in part | *Tools:* A new ID in a doubtful span got "outcome unknown", the doubt was listed and cleared, the old authority was refused, a restarted ended node refused, and a lone node's copied folder was salvaged. |
| U1 | Every release opens earlier folders. | in part | *Tools:* Folders and a backup of ef3e152a, and a chain written through the upgrade, matched. 9dd52c34 was not tried. *Rest:* Small folders of 9dd52c34 opened whole. *Held in the third tests:* tools. |
| U2 | The upgrade from 9dd52c34 keeps everything. | held | *Rest:* A small cluster of 9dd52c34 served with two nodes upgraded, and the third followed. Its 33 keys were whole, and 60 repeated IDs changed nothing. *Held in the third tests:* tools. |
| U3 | A range serves once most replicas are upgraded. | held | *Rest:* A small cluster of 9dd52c34 served with two nodes upgraded, and the third followed. Its 33 keys were whole, and 60 repeated IDs changed nothing. *Held in the third tests:* tools. |
| U4 | Later releases install node by node. | fixed | *Tools:* In 2 of 6 idle upgrades, `seam upgrade` called a node down that had just passed `/readyz`. The rest held: clusters of three and four nodes went forward, partly back and forward again under the ledger, with kills, pauses and consistency checks every 3 s, and matched. Programs were also swapped both ways with a third node down. *Held in the third tests:* clients (in part), tools. *Since:* That is [fixed](../bugs/bug-upgrade-refused-after-ready.md). For backups, see K4. |
| U5 | The version rises only by `seam upgrade`. | in part | *Tools:* The version stayed at 2 until `seam upgrade`, which refused while a node was old. `node.max-version` was not tried. |
| U6 | IDs that the first release dropped never pay twice. | held | *Second tools:* IDs that 9dd52c34 had dropped, or lost in `range recover`, were repeated with their date, none and a new one. None paid again. `init --force` was not tried. *Held in the third tests:* tools. |
| U7 | Refused folders stay untouched, with clear messages. | in part | *Tools:* The old program refused an upgraded folder with the listed message. |
| U8 | The changelog lists every break, and `seam holds` works. | in part | *Rest:* `seam holds` works. The changelog was not audited. |
| U9 | Fixed bugs stay fixed. | in part | *Second tools:* 11 of the 19 bugs that ef3e152a lists as fixed were tried, and none showed. One that was fixed later, a prune of the only good copy, [came back by a new route](../bugs/bug-old-images-took-a-pruned-place.md). |
| U10 | `make release` builds the archives. | held | *Second tools:* A fresh clone gave four archives with good checksums. Only linux/amd64 was run. |
| N1 | Only a safe `seam init` founds a cluster. | in part | *Core:* `contracts`: a few calls, with no fault. *Held in the third tests:* core (in part). |
| N2 | An empty node joins the right cluster for good. | held | *Rest:* A node joined the majority's cluster, or the one in `--cluster`. Pointed only at another cluster later, it refused to start. |
| N3 | Two clusters that meet exchange nothing. | held | *Tools:* The runbooks worked as written. Four nodes were replaced under the ledger, two by force, each followed by a reboot, and it matched. |
| N4 | One command line suits any folder. | in part | *Core:* Nodes outlasted `node.dead-after`, or came back on old or empty folders, at the same addresses. |
| N5 | Replicas spread over zones and machines. | held | *Rest:* All 41 ranges on six nodes were in three zones, and took writes after the loss of one. |
| N6 | A new node takes its share. | fixed | *Tools:* The runbooks worked as written. Four nodes were replaced under the ledger, two by force, each followed by a reboot, and it matched. *Held in the third tests:* tools. *Second tools:* [The fourth of five nodes](../bugs/bug-fourth-of-five-is-never-ready.md) was never ready. That is fixed. |
| N7 | Removing a node is safe and can be cancelled. | in part | *Core:* Records 3 and 7 changed replicas and policies, and cancelled drains and removals, with right answers. Placement was not checked. *Tools:* The runbooks worked as written. Four nodes were replaced under the ledger, two by force, each followed by a reboot, and it matched. *Held in the third tests:* core (in part), tools. |
| N8 | A forced removal keeps safe quorums. | in part | *Tools:* Single operators only. Drains moved the leaders, and a second one warned. The cluster served from three replicas to five and back, with leaders in one zone. |
| N9 | A forced removal returns once ranges drop the node. | in part | *Core:* Wiped nodes were removed by force in records 1 and 8, and the cluster became whole. *Tools:* The runbooks worked as written. Four nodes were replaced under the ledger, two by force, each followed by a reboot, and it matched. *Held in the third tests:* core, tools. |
| N10 | A store declared gone returns as new. | held | *Rest:* The store was set aside, and the node joined as new. |
| N11 | A drain keeps leaders off, if safe. | in part | *Core:* Records 3 and 7 changed replicas and policies, and cancelled drains and removals, with right answers. Placement was not checked. *Tools:* Single operators only. Drains moved the leaders, and a second one warned. The cluster served from three replicas to five and back, with leaders in one zone. |
| N12 | A copy and its original never both serve. | fixed | *Rest:* The copy refused to start beside its original, and a superseded original set its store aside. *Second tools:* [A torn copy](../bugs/bug-torn-copy-joined-its-original.md) joined its original's cluster. That is fixed. |
| N13 | A wiped node is refilled, but not counted as gone. | in part | *Core:* Wiped nodes were removed by force in records 1 and 8, and the cluster became whole. *Tools:* The runbooks worked as written. Four nodes were replaced under the ledger, two by force, each followed by a reboot, and it matched. |
| N14 | A lone node waits if the cluster may have grown. | held | *Rest:* An image from before the cluster grew refused to answer, and the new value was read once the others started. |
| N15 | Five replicas survive two faults. | held | *Core:* `availability`, through the Go client. |
| N16 | The cluster serves between three and five replicas. | fixed | *Core:* Records 3 and 7 changed replicas and policies, and cancelled drains and removals, with right answers. Placement was not checked. *Tools:* Single operators only. Drains moved the leaders, and a second one warned. The cluster served from three replicas to five and back, with leaders in one zone. *Held in the third tests:* core, tools (in part). *Second core:* With one wrong follower, 12 and 2 of 24 ranges [stopped as they grew to five](../bugs/bug-wrong-follower-stopped-a-growing-range.md), until an operator chose a replica. That is fixed. |
| N17 | Policies set replicas and the leaders' zone. | in part | *Core:* Records 3 and 7 changed replicas and policies, and cancelled drains and removals, with right answers. Placement was not checked. *Tools:* Single operators only. Drains moved the leaders, and a second one warned. The cluster served from three replicas to five and back, with leaders in one zone. |
| N18 | Impossible settings and policies are refused. | held | *Core:* `contracts`, with no fault. *Held in the third tests:* core (in part). |
| P1 | Settings change atomically, with no restart. | in part | *Core:* `contracts`: a few calls, with no fault. *Held in the third tests:* core (in part), tools. |
| P2 | Settings have their defaults and meanings. | in part | *Rest:* The 19 settings had their listed defaults, and `config get` showed an override. Only some meanings were tried. |
| P3 | Some settings are only per node or per cluster. | in part | *Core:* `contracts`: a few calls, with no fault. *Held in the third tests:* core (in part). |
| P4 | System records are out of clients' reach. | in part | *Core:* `contracts`: a few calls, with no fault. *Held in the third tests:* core (in part). |
| P5 | A pin keeps history readable. | in part | *Core:* Pinned times were read exactly, long past `history.keep`. Expiry was not checked. |
| P6 | A new pin has all earlier writes. | in part | *Core:* `contracts`: a few calls, with no fault. *Held in the third tests:* core (in part). |
| P7 | Pins hold while the first range is down. | held | *Rest:* Changes failed, and a pinned value was read after restarts and 25 s of overwrites at `history.keep=2s`. |
| P8 | The audit trail names who made each change. | fixed | *Clients:* Seven drains and cancellations gave two entries, where the logs had seven (`audit-drops-actions`). A repeat is recorded as its sender's delete (`audit-names-the-repeater`). `Compact` leaves no entry (`audit-omits-compact`). *Third clients:* Entries were lost [after 3,000 splits](../bugs/audit-drops-range-changes.md), and [among 700 callers](../bugs/audit-drops-callers.md). *Since:* All are fixed, and a later run with 900 callers had every entry. |
| P9 | The trail's size and lines are as stated. | fixed | *Clients:* Seven drains and cancellations gave two entries, where the logs had seven (`audit-drops-actions`). A repeat is recorded as its sender's delete (`audit-names-the-repeater`). `Compact` leaves no entry (`audit-omits-compact`). *Third clients:* Entries were lost [after 3,000 splits](../bugs/audit-drops-range-changes.md), and [among 700 callers](../bugs/audit-drops-callers.md). *Since:* All are fixed, and a later run with 900 callers had every entry. |
| P10 | A pin has no later write, and a unique name. | in part | *Core:* `contracts`: a few calls, with no fault. *Held in the third tests:* core (in part). |
| P11 | A change repeated with its nonce is made once. | in part | *Rest:* A setting and a pin that were repeated at another node were made once. Policies were not tried. |
| S1 | With certificates, everything needs TLS. | held | *Clients:* Three limited certificates tried 34 commands each, and two of them 21 calls over HTTP and etcd. None got past its role or prefixes. Those with prefixes can read the metrics. |
| S2 | A reader cannot write. | held | *Clients:* Three limited certificates tried 34 commands each, and two of them 21 calls over HTTP and etcd. None got past its role or prefixes. Those with prefixes can read the metrics. *Held in the third tests:* clients (in part). |
| S3 | Only an admin changes the cluster. | held | *Clients:* Three limited certificates tried 34 commands each, and two of them 21 calls over HTTP and etcd. None got past its role or prefixes. Those with prefixes can read the metrics. *Held in the third tests:* clients. |
| S4 | Clients cannot send internal steps. | held | *Second core:* All five steps were refused to reader, prefixed, client and admin certificates. A node's certificate was not tried. |
| S5 | Prefixes confine a certificate. | held | *Clients:* Three limited certificates tried 34 commands each, and two of them 21 calls over HTTP and etcd. None got past its role or prefixes. Those with prefixes can read the metrics. *Held in the third tests:* clients. |
| S6 | Certificates last, warn and renew. | broken | *Clients:* A renewal and a new authority failed none of 138 adds. Expiry was not tried. *Since:* One clock that was set back [let an expired certificate in](../bugs/bug-expired-certificate-gets-in.md), in 3 runs of 3. That is fixed for a running node. *Open:* [`expired-gets-in-at-start`](../bugs/bug-expired-gets-in-at-start.md). |
| S7 | A revocation takes effect in 2 s. | held | *Clients:* Open Go and etcd watches got no write made 2.1 s after a revocation, and open HTTP connections were closed. A revocation by ef3e152a lasted through the upgrade. *Held in the third tests:* clients. |
| S8 | The authority can be replaced while serving. | held | *Clients:* A renewal and a new authority failed none of 138 adds. Expiry was not tried. *Held in the third tests:* clients, tools. |
| S9 | Overload is shared out by certificate. | broken | *Second core:* Beside floods of 600 callers, another certificate waited at most 0.6 s, or 1.3 s if the flood was a full client's. The shares themselves were not measured. *Since:* One limited certificate [stalled all ranges](../bugs/bug-proof-of-an-archival-stopped-nodes.md), and another [stopped all span deletes](../bugs/bug-memory-outside-the-plan.md). Both are fixed. *Open:* [`flood-of-large-writes`](../bugs/bug-flood-of-large-writes.md). |
| C1 | Every command exists, with help and common flags. | held | *Rest:* All 54 commands gave their help, which named the common flags. |
| C2 | Exit codes are as listed. | fixed | *Clients:* Under faults and interrupts, exit 0 always meant applied, and exit 1 never did. A split, a merge or a backup that cannot print exits 1, and not 5. *Held in the third tests:* core (in part). *Third clients:* [An empty `--endpoints`](../bugs/bug-empty-endpoints-go-elsewhere.md) was not refused. *Since:* That and [the exit codes](../bugs/f17-exit-codes-after-a-write.md) are fixed. |
| C3 | Large numbers are strings in JSON. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* A total above 2⁵³ was a string, the tutorial gave its output, and each failure printed one line. `make demo` was not run. *Held in the third tests:* core (in part), clients (in part). |
| C4 | Ambiguous times and numbers are refused. | in part | *Core:* `contracts`: a few calls, with no fault. *Held in the third tests:* core (in part), clients (in part). |
| C5 | A time ago uses the cluster's clock. | in part | *Rest:* `--at -2s` gave the older value, but all clocks agreed. |
| C6 | `seam check` finds flaws safely. | in part | *Core:* It was clean after every record and storm. It was given no flaw to find. *Rest:* It found planted differences between replicas. No gap or ownerless data was planted. *Held in the third tests:* core, tools. |
| C7 | `seam local` works and cleans up. | in part | *Rest:* `kill`, `start` and `add` worked, and Ctrl-C deleted the data. `wipe` was tried only on a running node, which it refused. |
| C8 | The README and tutorial give their output. | held | *Clients:* A total above 2⁵³ was a string, the tutorial gave its output, and each failure printed one line. `make demo` was not run. |
| X1 | The Dockerfile builds the image. | not checked | *Second core:* The machine had no container engine. The project's stand-in ran the build line and the entrypoint as processes. |
| X2 | Compose runs three usable nodes. | in part | *Second core:* The stand-in for containers served through the three nodes' ports. Docker was not run. |
| X3 | A replaced container is no reboot. | in part | *Second core:* In the stand-in, a replaced container served with one peer dead. Neither Docker nor Kubernetes made the volumes. |
| X4 | The Kubernetes steps work. | in part | *Second core:* The stand-in ran three pods with TLS from the manifest. Kubernetes, growing, shrinking and readiness before `init` were not tried. |
| X5 | Pods restart in turn with no failed call. | in part | *Second core:* It held for processes: none of 45,809 transfers failed in 30 rolling restarts. Kubernetes was not run. |
| X6 | A node stops in order within 30 s. | in part | *Core:* Every SIGTERM ended its node within 30 s. *Held in the third tests:* core. |
| X7 | A sync counter on a disk or lost counts as a reboot. | held | *Rest:* A counter on a disk was ignored, and a deleted one counted as a reboot. Both were logged. No container was used. |
| X8 | The systemd unit works. | in part | *Second core:* The unit's command ran without privileges. A kept counter served with one node down, and a lost one waited. systemd was not run. |
| O1 | Health and readiness are true. | fixed | *Core:* Readiness after faults, status with unavailable and full ranges, and metrics with a hung disk. *Tools:* Three minutes of reboots and wipes under the ledger, each begun as soon as `/readyz` passed, stopped no range. A node that was away past `node.dead-after` was ready only after its 64 s refill. *Held in the third tests:* core, tools. *Since:* A node that restarted [in half of an even partition](../bugs/bug-ready-on-the-small-side.md) was ready too soon, in 3 runs of 3. That is fixed. |
| O2 | Status names unwell ranges. | fixed | *Tools:* After one of three nodes is removed by force, every range has two replicas, but status and the metric say that none is under-replicated (4 of 4 runs). Unavailable and full ranges were named rightly. *Since:* That is [fixed](../bugs/bug-two-replicas-called-healthy.md). |
| O3 | Status explains slow nodes, backups and upgrades. | in part | *Tools:* Status showed each backup's age and error, the history, and the unfinished upgrade. |
| O4 | Range list, events and console inform. | in part | *Rest:* The list gave reasons, and events showed the logs. The console was only fetched. |
| O5 | `seam locks` shows a lock's details. | held | *Rest:* Under load it listed locks with their age, session and home. |
| O6 | Metrics mean what the table says. | fixed | *Tools:* After one of three nodes is removed by force, every range has two replicas, but status and the metric say that none is under-replicated (4 of 4 runs). Unavailable and full ranges were named rightly. *Since:* That is [fixed](../bugs/bug-two-replicas-called-healthy.md). |
| O7 | Alerts fire for ranges. | fixed | *Tools:* That metric is 0, so its alert cannot fire. Prometheus was not run. *Since:* That is [fixed](../bugs/bug-two-replicas-called-healthy.md). |
| O8 | Alerts fire for nodes, disks and replicas. | in part | *Rest:* The metrics for a slow node, paused collection and a lagging feed rose, and the rules' own tests pass `promtool`. Prometheus was not run. |
| O9 | Alerts fire for load, locks and certificates. | fixed | *Second tools:* `SeamOverloaded` [did not fire for refusals over HTTP](../bugs/bug-http-overload-was-not-counted.md). It did for the Go client, as did six other alerts, in a real Prometheus. *Since:* That is fixed. |
| O10 | Alerts fire for history, feeds and backups. | in part | *Rest:* The metrics for a slow node, paused collection and a lagging feed rose, and the rules' own tests pass `promtool`. Prometheus was not run. |
| O11 | A stuck log reader does not stop a node. | held | *Rest:* A node served with its log's pipe full, and then closed. |
| O12 | Status and a metric show a lagging feed. | held | *Rest:* Status and the metric showed a stalled feed as about 30 s behind. |
| L1 | Keys, values and IDs have the stated limits. | fixed | *Core:* `contracts`, with no fault. *Held in the third tests:* core (in part), tools. *Since:* Legal calls failed over [a thin link](../bugs/bug-thin-link.md). That is fixed. |
| L2 | Transactions have the stated limits. | fixed | *Core:* `legal-transaction-refused`. The bounds of 128 keys and of 2 MiB of reads held. *Held in the third tests:* core, clients, tools. *Since:* The joint bound on writes and reads is gone, and the third test of the clients ran transactions at every limit. |
| L3 | Values returned repeatedly are limited. | held | *Core:* `contracts`, with no fault. *Held in the third tests:* core (in part). |
| L4 | Requests and batches have the stated limits. | in part | *Rest:* 1,000 keys or transactions and 8 MB passed, and 1,001 and 9 MB did not. The limit on streams was not tried. |
| L5 | Policies, pins and prefixes have the stated limits. | in part | *Core:* `contracts`: a few calls, with no fault. *Held in the third tests:* core (in part). |
| L6 | Bad requests are refused before any change. | changed | *Core:* `batch-outgrows-its-limit`. *Held in the third tests:* core (in part), clients. *Since:* That is [fixed](../bugs/bug-batch-outgrew-its-limit.md). A transaction with an ID that reads too much [uses up that ID](../bugs/bug-too-large-uses-up-its-id.md), and is now declined, not invalid. |
| L7 | A range holds 400,000 span deletes. | in part | *Rest:* One range took 979,441 deletes of one-key spans within its history. The refusal was not reached. |
| Z1 | A node stays within 1.25 times its memory. | in part | *Rest:* Nodes of 512 MiB peaked at 452 MiB, over an import, a refill and 15 s of overload. `memory-outside-the-plan` was shown only for span deletes, which the promise excepts. |
| Z2 | Budgets shrink to fit the machine. | in part | *Rest:* Memory and disk budgets were lowered and logged. No container's limit was tried. |
| Z3 | A node serves far more data than memory. | held | *Second core:* A node of 256 MiB served 1.4 GB of values, or 444 MB compressed. With each disk read slowed to 300 ms, no warm get or put took over 183 ms. |
| Z4 | Staged snapshots stay within budget. | in part | *Core:* Nothing stayed staged. The budget was never neared. |
| Z5 | Logs stay within budget. | in part | *Rest:* Logs took 8 MiB after 100 MB of writes, with a budget of 64 MiB. The peak was not measured. |
| Z6 | Snapshots and backups obey their rates. | held | *Rest:* Backups averaged 3.96 MiB/s a node against a limit of 4, and snapshots at most 6.9 against 8. |
| Z7 | Disk use follows the sizing table. | in part | *Rest:* 101 MB of live data took 100 MiB of tables. The expiry of IDs was not measured. |
| Z8 | A copy opens without ballast and spare files. | in part | *Rest:* A copy opened, but the small store had no such files to leave out. |
| Z9 | Replicas and leaders leave a filling disk. | held | *Rest:* At 20% free, a node shed 15 of 25 replicas in 6 s. At 10%, one lost its leaders in under a second. |
| Z10 | A full range serves reads and deletes. | broken | *Core:* `full-disks`, only for a deleting transaction with a request ID. Reads, six other kinds of delete, and resuming held. *Second core:* [A put in flight](../bugs/bug-put-in-flight-stopped-a-full-range.md) stopped a full range. *Since:* Both are fixed. *Open:* [`full-range-waits-for-writes`](../bugs/bug-full-range-waits-for-writes.md) and [`no-room-to-compact`](../bugs/bug-no-room-to-compact.md). The last check showed the first with every node up, after a reboot or with one disk wholly full. |
| Z11 | A span delete's time hardly depends on its size. | broken | *Rest:* The command took 0.04 s for 1,000 keys, and 0.15 s for 100,000 larger ones. Nothing bigger was tried. *Third core:* The repeat of an archival [scanned its span](../bugs/bug-proof-of-an-archival-stopped-nodes.md). That is fixed. *Open:* With an ID, 1,000 ranges took 8.2 s, and [`span-delete-by-new-clients`](../bugs/bug-span-delete-by-new-clients.md) does not end. |
| Z12 | Threefold overload causes no collapse. | fixed | *Rest:* With a peak of 160,000 requests a second and 480,000 offered, it served 134,000 or more, with no wrong answer. That was one run of 15 s, whose driver shared the cores and fell behind. *Third clients:* 300 callers who [asked about an archival](../bugs/bug-proof-of-an-archival-stopped-nodes.md) got 19 answers in 30 s. That is fixed, and the core's case of it passed in a rerun. |
| Z13 | No request waits 20 s, and no node exits. | broken | *Core:* `batch-outgrows-its-limit`. *Third core:* Requests failed after 20 s behind [the status of an archival](../bugs/bug-proof-of-an-archival-stopped-nodes.md) and [a queue of spans](../bugs/bug-queue-of-spans-was-quadratic.md). *Since:* All three are fixed, and those two passed in reruns. *Open:* `dispute-behind-reboot` and `full-range-waits-for-writes` stop a range that has a majority. |
| Z14 | The cluster is clean a minute after faults. | broken | *Core:* Held in the records and storms, with a minute allowed throughout. The range that the first find stops does not heal. *Held in the third tests:* core. *Since:* The bugs under D11 and D17 outlasted their faults, and are fixed. *Open:* `dispute-behind-reboot` and `two-restores-in-power-cuts` do not heal. |
| J1 | Writes resume within 5 s of a death. | held | *Core:* `availability`: the longest wait was 0.5 s after a kill, and 2.2 s after two nodes of five paused. |
| J2 | Status and `seam check` admit what is unavailable. | fixed | *Rest:* Status counted seven lost ranges within a second, and `seam check` named the nodes and spans that it could not see. *Since:* Status called no range unavailable while [a slow follower stopped writes](../bugs/bug-writes-outrun-a-snapshot.md). That wait was taken out, and the longest stop in a later run was 3.3 s. |
| J3 | A watch's progress is true. | in part | *Core:* Only as far as the load touches it. |
| J4 | One client cannot shut others out. | broken | *Core:* `batch-outgrows-its-limit`. *Since:* That is fixed, as are the later finds under S9 and Z13. *Open:* [`flood-of-large-writes`](../bugs/bug-flood-of-large-writes.md), and the slow watchers under E11. |
| J5 | Very small settings work. | in part | *Core:* Only as far as the load touches it. *Held in the third tests:* clients (in part). |
| J6 | A merge spreads no doubt and crosses no policy. | in part | *Rest:* Nothing merged across the bounds of a policy of five replicas in two minutes, even on request. Restores and doubts were not tried. |
| J7 | Uncovered times and bad rows are refused. | in part | *Clients:* Those 2,591 rows, with the longest key and value, survived export, `--deleted-from` and import. A bad row was named by its line, and nothing was written. *Tools:* Timestamps and the default worked, and a time ago that was not covered was refused. *Held in the third tests:* clients (in part), tools (in part). |
| J8 | A failed command prints one clear line. | held | *Clients:* A total above 2⁵³ was a string, the tutorial gave its output, and each failure printed one line. `make demo` was not run. *Held in the third tests:* clients. |
| J9 | Metrics count once and are always served. | in part | *Core:* Readiness after faults, status with unavailable and full ranges, and metrics with a hung disk. |
| J10 | A returning node leads only once caught up. | in part | *Second core:* It held at 60,000 requests a second. At 130,000, a node got 33 leaders while behind. That is allowed if its peers were slower, which was not measured. |
