# The verdict on each promise

The brief and the documents of ef3e152a make 295 promises. Six independent tests tried them on real processes on one machine.
The tests of the core, of the clients and of the operator's tools ran at 7a50d192. The test of the rest ran at 4088c33a, and took the promises that those had left.
Second tests of the core and of the tools ran at 02a9213d, and took the last 16.
The verdicts are of those commits, and do not reflect later fixes.

| verdict | promises | meaning |
| --- | --- | --- |
| held | 134 | These runs showed no breach, which is no proof. |
| in part | 135 | At least one test tried only some of the promise. |
| broken | 25 | These are D13, D21, T3, I2, I6, I8, I9, I10, E1, E4, E16, V9, U4, P8, P9, C2, O2, O6, O7, O9, L2, L6, Z10, Z13, J4. |
| not checked | 1 | The row gives the reason. |

Where the tests differ, the worst verdict stands, so "in part" prevails over "held". The test of the clients called I6, E1 and C2 "in part", but it saw a breach of each, so they count as broken. I10 was changed on purpose.

No test lost a confirmed write within the fault model. Two finds break no promise as it is worded, but matter: Go's `net/http` pays twice with the header `X-Idempotency-Key` (H10), and a read can see half of etcd's `DeleteRange` (E9).
The README's known issues were not run again, so a promise may have held here although one of them breaks it.

## The records and cases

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

**The second tests of the core and of the tools** ran a case or two for each of their promises, on the unchanged program. That of the core also found new breaches of [Z10](bugs/bug-put-in-flight-stopped-a-full-range.md) and [L6](bugs/bug-too-large-uses-up-its-id.md), which were already broken.

## Each promise

The evidence names the test that it comes from: *Core*, *Clients*, *Tools*, *Rest*, *Second core* or *Second tools*. The IDs are this page's own, and are not the rules of docs/architecture.md.

| ID | promise | verdict | evidence |
| --- | --- | --- | --- |
| B1 | A write is acknowledged only once durable on a majority. | held | *Core:* No write was acknowledged while most disks hung. Records 2 and 7 cut the power of all nodes, and lost unsynced data. |
| B2 | No acknowledged write is lost while a majority survives. | held | *Core:* Records: each read against the history, and current ones against real time. |
| B3 | Current reads are linearizable. | held | *Core:* Records: each read against the history, and current ones against real time. |
| B4 | A follower read is exact or a retryable error. | held | *Core:* Records: each read against the history, and current ones against real time. |
| B5 | A merge loses and duplicates no key. | held | *Core:* Records: each read against the history, and current ones against real time. |
| B6 | No crash over snapshot data that a replica deleted. | held | *Core:* `merge-storm` and the records, judged by answers and exits: 116,569 exact scans on the lagging node, and every refusal retryable. |
| B7 | Overload or a lost majority gives no wrong answer. | held | *Core:* Record 8 had 2,802 refusals for overload, and lost majorities. |
| B8 | Three copies of each range, and small neighbors merge. | in part | *Core:* Ranges split by size and merged by themselves, 9,235 times in one storm. Splits by load and the timings were not checked. |
| B9 | Data is not deleted under an apply or a read. | held | *Core:* `merge-storm` and the records, judged by answers and exits: 116,569 exact scans on the lagging node, and every refusal retryable. |
| B10 | A lagging replica is rebuilt, and a destroyed one stops serving first. | held | *Core:* `merge-storm` and the records, judged by answers and exits: 116,569 exact scans on the lagging node, and every refusal retryable. |
| B11 | One snapshot's clean-up spares another's data. | in part | *Core:* Over 18,000 snapshots under faults gave no crash or wrong answer. The exact interleaving was not observed. |
| B12 | A subsuming snapshot spoils no follower read. | held | *Core:* `merge-storm` and the records, judged by answers and exits: 116,569 exact scans on the lagging node, and every refusal retryable. |
| B13 | Staged snapshots do not pile up. | held | *Core:* No staged byte or file was left after `merge-storm` with 8,000 ranges, or after records 2 to 8. |
| B14 | All holds at 60 million keys on 300 servers. | in part | *Core:* 8,000 ranges and 800,000 keys, on four nodes. |
| B15 | A node's fault costs only time. | held | *Core:* Records: each read against the history, and current ones against real time. |
| B16 | An old or empty disk catches up before it votes or answers. | held | *Core:* Records 1 and 8, with one old or empty disk at a time. |
| B17 | Confirmed or irreplaceable data is never lost. | held | *Core:* Records: each read against the history, and current ones against real time. |
| B18 | Programs that follow a release's manual keep working. | in part | *Clients:* ef3e152a's tutorial, three examples, command, Go client and steps to replace the authority worked with today's nodes. The changelog lists the one break that showed, the state 4 of `RequestStatus`. *Tools:* The old Go client ran the ledger through the upgrade. Adds, transfers and span deletes that were sent to one release and repeated at the other applied once. |
| B19 | Earlier releases' data opens whole. | in part | *Tools:* Folders and a backup of ef3e152a, and a chain written through the upgrade, matched. 9dd52c34 was not tried. *Rest:* Small folders of 9dd52c34 opened whole. |
| D1 | Ranges fail over in about a second. | held | *Core:* `availability`: the longest wait was 0.5 s after a kill, and 2.2 s after two nodes of five paused. |
| D2 | A dead node's replicas are rebuilt, and it may return. | in part | *Core:* Nodes outlasted `node.dead-after`, or came back on old or empty folders, at the same addresses. |
| D3 | Bad packets cause no wrong answer. | in part | *Core:* Dropped packets and reset connections, but no corruption. |
| D4 | A third node relays around a cut link. | held | *Core:* `availability`: no request failed, and the longest wait was 3.9 s. |
| D5 | A power cut of all machines loses nothing. | held | *Core:* No write was acknowledged while most disks hung. Records 2 and 7 cut the power of all nodes, and lost unsynced data. |
| D6 | One old folder catches up unaided. | held | *Core:* Records 1 and 8, with one old or empty disk at a time. |
| D7 | Two known old copies wait for the newest disks. | held | *Tools:* With a node down and one rebooted, ranges waited and a forced removal was refused. A majority resumed at new addresses. Two old copies waited, and the newest disks resumed. |
| D8 | Old copies that served refuse everything once exposed. | held | *Rest:* Three old copies served, and one original returned. All then refused reads and writes, also after restarts, and no store was moved. |
| D9 | A full, hung or damaged disk gives up its leaders. | in part | *Core:* Full and hung disks gave no wrong answer, and writers waited at most 2 s for a hung one. No damage was played. |
| D10 | A damaged store is set aside and refilled. | in part | *Tools:* Nodes with a bad block or a missing table refilled, and the data was whole. The steps to move the log worked. |
| D11 | A damaged store that opens waits until it can be spared. | held | *Rest:* With a bad page and a third node down, the store stayed. It was set aside 1.5 s after that node returned, and the data was whole. |
| D12 | A store set aside is deleted only when that is safe. | in part | *Rest:* With 20% free, the folder stayed while a node was down, and went once it was back. The day's wait and a dispute were not tried. |
| D13 | On senseless data with good checksums, a node exits and moves nothing. | broken | *Rest:* `nonsense`: overlapping range bounds under good checksums had the store set aside, and once deleted. With all three nodes alike, all three were set aside. |
| D14 | A replica that cannot apply an entry halts alone. | held | *Second core:* One log entry was altered under a valid checksum. Only that replica halted, and it refused reads and made no majority. The runbook's removal worked under load. |
| D15 | A slow node's leaders move away. | held | *Rest:* A node paused for three quarters of the time lost all its leaders, and led again within 15 s of the last pause. With the factor at 0 it kept them. |
| D16 | One wrong clock changes no answer. | in part | *Core:* Record 6 held with one clock off by up to 400 days, but on a build with the project's patch of `time.Now`. |
| D17 | The cluster recovers from most clocks being ahead. | held | *Second core:* All wall clocks ran 12 s ahead, and were corrected. The lead fell by 1 s in each 8 s. No timestamp fell, and none of 93,000 calls failed. |
| D18 | Three replicas survive the loss of a machine or zone. | in part | *Core:* `availability`, without the loss of a zone, a forcing command or a new address. *Tools:* Three minutes of reboots and wipes under the ledger, each begun as soon as `/readyz` passed, stopped no range. A node that was away past `node.dead-after` was ready only after its 64 s refill. |
| D19 | A range waits with one node down and one rebooted. | in part | *Core:* `availability`, without the loss of a zone, a forcing command or a new address. *Tools:* With a node down and one rebooted, ranges waited and a forced removal was refused. A majority resumed at new addresses. Two old copies waited, and the newest disks resumed. |
| D20 | A range without a majority refuses, and resumes by itself. | in part | *Core:* `availability`, without the loss of a zone, a forcing command or a new address. *Tools:* With a node down and one rebooted, ranges waited and a forced removal was refused. A majority resumed at new addresses. Two old copies waited, and the newest disks resumed. |
| D21 | Other ranges serve meanwhile, with four exceptions. | broken | *Rest:* `id-in-a-lost-range`: a transfer between healthy keys fails if its request ID sorts into a range without a majority. Puts and other transfers were served. |
| D22 | A rolling restart fails no request. | held | *Core:* `availability`, through the Go client. |
| D23 | A diverged replica is found, saved and rebuilt. | held | *Rest:* A planted wrong value was outvoted within 3 s at `range.check-every=2s`, saved and rebuilt, twice. |
| D24 | A disputed range refuses until a fit replica is chosen. | in part | *Rest:* Three differing replicas refused reads and writes. `keep` refused a node that was down and a non-member, and then ended the dispute. A lagging replica was not tried. |
| D25 | The last witness against a leader is compared before it goes. | in part | *Rest:* Removing the only right replica beside a wrong leader led to a dispute, and it stayed. Its refill was not tried. |
| D26 | A missing or new log disk stops the start. | in part | *Tools:* Nodes with a bad block or a missing table refilled, and the data was whole. The steps to move the log worked. |
| R1 | Reads are linearizable through any API. | held | *Core:* Records: each read against the history, and current ones against real time. |
| R2 | A current scan of several ranges shows one instant. | held | *Core:* Records: each read against the history, and current ones against real time. |
| R3 | A read at a timestamp is exact or an error. | held | *Core:* Records: each read against the history, and current ones against real time. |
| R4 | A recent read is exact and under a minute old. | held | *Core:* Records: each read against the history, and current ones against real time. |
| R5 | A snapshot scan misses no earlier write and blocks nobody. | in part | *Core:* Snapshot scans missed no write, and writers went on beside scans. Their delays were not measured. |
| R6 | `BatchGet` is one ordered read. | held | *Core:* Records: each read against the history, and current ones against real time. |
| R7 | Scans keep their order and limit. | held | *Core:* Records: each read against the history, and current ones against real time. |
| R8 | History is readable, with errors outside it. | held | *Core:* Records, and one read an hour ahead. |
| R9 | A key's timestamps strictly increase. | held | *Core:* Records: each read against the history, and current ones against real time. |
| R10 | `Created` and `Version` are right. | held | *Core:* Records: each read against the history, and current ones against real time. |
| R11 | Survivors without a majority answer reads of the past. | in part | *Core:* Survivors answered at a second before the last write. |
| R12 | Scans do not starve writers. | in part | *Core:* Snapshot scans missed no write, and writers went on beside scans. Their delays were not measured. |
| R13 | Counts and pages are exact. | held | *Core:* Records: each read against the history, and current ones against real time. |
| M1 | Each key is always in exactly one range. | held | *Core:* Records: each read against the history, and current ones against real time. |
| M2 | Ranges split by size and load. | in part | *Core:* Ranges split by size and merged by themselves, 9,235 times in one storm. Splits by load and the timings were not checked. |
| M3 | Small cold ranges merge on time. | in part | *Core:* Ranges split by size and merged by themselves, 9,235 times in one storm. Splits by load and the timings were not checked. |
| M4 | Ranges serve during a merge. | in part | *Core:* Over 18,000 snapshots under faults gave no crash or wrong answer. The exact interleaving was not observed. |
| M5 | A replica that missed a merge catches up. | held | *Core:* `merge-storm` and the records, judged by answers and exits: 116,569 exact scans on the lagging node, and every refusal retryable. |
| M6 | A snapshot installs wholly or not at all. | in part | *Core:* Over 18,000 snapshots under faults gave no crash or wrong answer. The exact interleaving was not observed. |
| M7 | Keys and replicas are cleared only on proof. | in part | *Core:* Over 18,000 snapshots under faults gave no crash or wrong answer. The exact interleaving was not observed. |
| M8 | Locks and request IDs move with their keys. | held | *Core:* Records: each read against the history, and current ones against real time. |
| M9 | Only compatible ranges merge. | in part | *Rest:* Nothing merged across the bounds of a policy of five replicas in two minutes, even on request. Restores and doubts were not tried. |
| M10 | Space returns after a span delete. | in part | *Core:* Emptied ranges had merged 6 s after their pin was dropped. Space was not measured. |
| T1 | Transactions are atomic. | held | *Core:* Records: each write, repeat and status against the history. |
| T2 | Transactions are strictly serializable. | held | *Core:* Records: each write, repeat and status against the history. |
| T3 | A conflict waits and never fails. | broken | *Core:* `batch-outgrows-its-limit` |
| T4 | Adds respect floors, overflow and types. | held | *Core:* Probes under the faults of records 2 to 8. |
| T5 | Adds to one key run in turn, and `MustExist` holds. | held | *Core:* Probes under the faults of records 2 to 8. |
| T6 | A transaction reads the state just before it. | held | *Core:* Records: each write, repeat and status against the history. |
| T7 | `Else` runs only on a failed condition. | held | *Core:* Records: each write, repeat and status against the history. |
| T8 | A decline names its leg and reason. | held | *Core:* Probes under the faults of records 2 to 8. |
| T9 | A conditional write needs all its conditions. | held | *Core:* Records: each write, repeat and status against the history. |
| T10 | `IfSpan` makes archival safe. | held | *Core:* Records: each write, repeat and status against the history. |
| T11 | Statement lines are exact and ordered. | held | *Core:* Records: each write, repeat and status against the history. |
| T12 | A span delete is atomic by range, or wholly in a transaction. | held | *Core:* Records: each write, repeat and status against the history. |
| T13 | An answered transaction survives the loss of its home. | held | *Rest:* The home's majority was killed under load four times. All 80 reads of the last acknowledged writes in other ranges were right. |
| T14 | A dead coordinator's locks go. | held | *Core:* No lock was left after any record. In `huge-span`, gets waited under 2 s when the coordinator was killed. |
| T15 | A transaction has its timestamp to itself. | held | *Core:* Records: each write, repeat and status against the history. |
| I1 | A write with an ID applies once. | held | *Core:* Records: each write, repeat and status against the history. |
| I2 | A repeat gets the first answer. | broken | *Tools:* After a salvage that lost nothing and `seam doubt clear`, dated repeats on a key that had spilled got "forgotten" in place of their answers (2 of 2 runs), and got them without the date. Nothing paid twice. Without a spill, the ledger matched. |
| I3 | Reusing an ID is an error. | held | *Core:* Probes under the faults of records 2 to 8. |
| I4 | IDs have the stated scopes. | held | *Core:* Probes under the faults of records 2 to 8. |
| I5 | A repeated span delete deletes nothing twice. | held | *Core:* Records: each write, repeat and status against the history. |
| I6 | `RequestStatus` tells the truth. | broken | *Clients:* 91,343 answers about adds and transfers agreed with the data. A transaction that deleted a key is "absent" if that key is given (`deleting-txn-is-absent`). Nodes of ef3e152a still answer for the first range of a span delete alone, and its client sees the state 4. |
| I7 | A dated request never applies twice. | held | *Core:* `expiring-ids`: 10,174 late dated repeats got the first answer or `ErrForgotten`. |
| I8 | The date is no part of a request's identity. | broken | *Tools:* After a salvage that lost nothing and `seam doubt clear`, dated repeats on a key that had spilled got "forgotten" in place of their answers (2 of 2 runs), and got them without the date. Nothing paid twice. Without a spill, the ledger matched. |
| I9 | A key that spills keeps its IDs and answers. | broken | *Tools:* After a salvage that lost nothing and `seam doubt clear`, dated repeats on a key that had spilled got "forgotten" in place of their answers (2 of 2 runs), and got them without the date. Nothing paid twice. Without a spill, the ledger matched. |
| I10 | An empty ID names nothing in Go. | broken | *Core:* On purpose, as the fix of a known bug: an empty ID is now `ErrInvalid`. |
| G1 | The client is a module without the server's dependencies. | in part | *Rest:* A program built against the checkout, and the client imports no Pebble or Raft. The separate module was not cut. |
| G2 | One client and one endpoint are enough. | held | *Core:* Records: each write, repeat and status against the history. |
| G3 | The client retries until its deadline. | in part | *Core:* Only as far as the load touches it. *Clients:* No write applied twice, none that "changed nothing" applied, and none that was confirmed was lost. No write gave up before its context ended. |
| G4 | Its retries never apply twice. | held | *Core:* Records: each write, repeat and status against the history. |
| G5 | Any error but an unknown outcome changed nothing. | held | *Core:* Records: each write, repeat and status against the history. |
| G6 | Errors are classed rightly. | in part | *Core:* Only as far as the load touches it. *Clients:* No write applied twice, none that "changed nothing" applied, and none that was confirmed was lost. No write gave up before its context ended. |
| G7 | The client never talks to another cluster. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* One call each tried a wrong cluster ID, `MaxPending`, a failed swap, an empty bound, three replicas' digests and `LimitReads`. |
| G8 | An idle client outlives every node that it knew. | held | *Rest:* An idle client paid after all three nodes were replaced, 12 s apart. |
| G9 | The client works through proxies. | held | *Rest:* Three clients paid through TCP proxies, with the nodes' own ports blocked. |
| G10 | `Connect` gives up, and `Close` fails what is pending. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* `done` ran once, and no call ended over 1 s after its deadline, cancellation or `Close`. Finer bounds were not checked. `Now` was never below a write's timestamp or a checkpoint. |
| G11 | `MaxPending` and `OverloadTimeout` hold. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* One call each tried a wrong cluster ID, `MaxPending`, a failed swap, an empty bound, three replicas' digests and `LimitReads`. |
| G12 | `Now` never falls. | held | *Core:* Probes under the faults of records 2 to 8. |
| G13 | Callbacks run once and on time. | in part | *Core:* Probes under faults, without cancellation, `Mutate` or a forced `ErrReadsLost`. *Clients:* `done` ran once, and no call ended over 1 s after its deadline, cancellation or `Close`. Finer bounds were not checked. `Now` was never below a write's timestamp or a checkpoint. |
| G14 | A batch's operations are independent, and all sent. | in part | *Core:* Probes under faults, without cancellation, `Mutate` or a forced `ErrReadsLost`. *Clients:* `done` ran once, and no call ended over 1 s after its deadline, cancellation or `Close`. Finer bounds were not checked. `Now` was never below a write's timestamp or a checkpoint. |
| G15 | Results carry previous values and existence. | in part | *Core:* Only as far as the load touches it. *Clients:* One call each tried a wrong cluster ID, `MaxPending`, a failed swap, an empty bound, three replicas' digests and `LimitReads`. |
| G16 | Swaps and mutations are atomic. | in part | *Core:* Probes under faults, without cancellation, `Mutate` or a forced `ErrReadsLost`. |
| G17 | A covering read misses no earlier write. | in part | *Core:* Only as far as the load touches it. |
| G18 | Paging and instants miss no earlier write. | held | *Core:* Probes under the faults of records 2 to 8. |
| G19 | Pages give one snapshot in order. | in part | *Core:* Only as far as the load touches it. *Clients:* In the record, `BatchGet`, reverse pages and `Iterate` always had all eight accounts and their constant sum. Their freshness was not checked. |
| G20 | Reads go to the chosen node or zone. | in part | *Core:* Only as far as the load touches it. |
| G21 | `DeleteSpan` refuses an empty bound. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* One call each tried a wrong cluster ID, `MaxPending`, a failed swap, an empty bound, three replicas' digests and `LimitReads`. |
| G22 | Range calls tile the span and change no key. | in part | *Core:* Only as far as the load touches it. |
| G23 | Replicas give equal digests. | held | *Core:* Probes under the faults of records 2 to 8. |
| G24 | Errors about a transaction's reads mean what they say. | in part | *Core:* Probes under faults, without cancellation, `Mutate` or a forced `ErrReadsLost`. *Clients:* One call each tried a wrong cluster ID, `MaxPending`, a failed swap, an empty bound, three replicas' digests and `LimitReads`. |
| G25 | A program may exit once it has its answer. | held | *Rest:* Thirty programs exited straight after a transfer. The total was exact, and no lock was left. |
| H1 | Any node answers any call, and serves the schema. | in part | *Core:* Only as far as the load touches it. *Clients:* In the record, every node answered, and every reason told truly whether the write could have applied. Reflection was not tried. |
| H2 | A payment with an ID may be sent again anywhere. | in part | *Core:* Records: each write, repeat and status against the history. *Clients:* In the record, every node answered, and every reason told truly whether the write could have applied. Reflection was not tried. *Tools:* The old Go client ran the ledger through the upgrade. Adds, transfers and span deletes that were sent to one release and repeated at the other applied once. |
| H3 | A scan's pages show one timestamp. | in part | *Core:* Only as far as the load touches it. |
| H4 | `BatchCommit` gives each transaction's outcome. | in part | *Core:* Only as far as the load touches it. *Clients:* In the record, every node answered, and every reason told truly whether the write could have applied. Reflection was not tried. |
| H5 | A failed condition declines, or runs `otherwise`. | held | *Core:* Records: each write, repeat and status against the history. |
| H6 | Comparisons work on bytes and absent keys. | held | *Clients:* About 70 odd requests got the documented answers, except that a `Grpc-Timeout` of 99999999H overflows and gives 503. |
| H7 | Transfers and spans are validated. | in part | *Core:* `contracts`: a few calls, with no fault. |
| H8 | Bytes that are not UTF-8 travel unchanged. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* About 70 odd requests got the documented answers, except that a `Grpc-Timeout` of 99999999H overflows and gives 503. |
| H9 | 64-bit numbers come back as strings. | held | *Core:* `contracts`, with no fault. |
| H10 | Bad fields and `Idempotency-Key` are refused. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* Repeated and mistyped fields were refused. `X-Idempotency-Key` is not, and Go's `net/http` then paid 20 of 18,867 transfers twice over two kills (`x-idempotency-key-pays-twice`). |
| H11 | Errors have true reasons and codes. | in part | *Core:* Only as far as the load touches it. *Clients:* In the record, every node answered, and every reason told truly whether the write could have applied. Reflection was not tried. |
| H12 | A decline gives its index and total. | in part | *Core:* Only as far as the load touches it. *Clients:* About 70 odd requests got the documented answers, except that a `Grpc-Timeout` of 99999999H overflows and gives 503. |
| H13 | Calls have the stated timeouts. | held | *Clients:* About 70 odd requests got the documented answers, except that a `Grpc-Timeout` of 99999999H overflows and gives 503. |
| E1 | etcd's tools and libraries work unchanged. | broken | *Clients:* The comparison agreed, and the STM kept its sum through 2,100 commits under faults. Seam refuses a `Txn` that deletes to the end of the keyspace and then puts there (`etcd-wipe-and-put-refused`). With a sort target, a limit and no order, Seam sorts all the keys, and etcd only the first. |
| E2 | `Compact` refuses older revisions. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* After each of six compactions, all three nodes refused older reads and watches, and an open watch went on. |
| E3 | Health calls work, and the rest are unimplemented. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* `etcdctl endpoint health` and `member list` worked, with prefixes too. The rest was not tried. |
| E4 | Revisions increase and survive a double. | broken | *Core:* `revision-after-a-fault`. One key's revisions did increase. |
| E5 | A current `Range` is linearizable. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. |
| E6 | A past or serializable `Range` is exact. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. |
| E7 | Provisional revisions miss no write. | held | *Rest:* With seven ranges down, a current read worked. A read at its revision gave `Unavailable` once the key was written. |
| E8 | A `Txn` is strictly serializable. | held | *Core:* Records: each write, repeat and status against the history. |
| E9 | `DeleteRange` is atomic at least by range. | in part | *Core:* Only as far as the load touches it. *Clients:* 135 of 593 current reads saw half of a plain `DeleteRange` of four ranges. None of 6,243 did in etcd (`etcd-delete-halves-a-txn`). |
| E10 | A `Txn` has the stated limits. | in part | *Rest:* 128 puts or gets passed, and 129 were refused. The other bounds were not tried. |
| E11 | A watch gets each change once, in order. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. |
| E12 | Progress comes every 5 s. | in part | *Core:* Only as far as the load touches it. |
| E13 | Only "compacted" cancels a watch. | held | *Clients:* Watches had etcd's events, compared key by key. One that resumed through every fault equalled a replay of the history. Slow ones ended only as "compacted". |
| E14 | Error codes say whether anything changed. | in part | *Core:* Only as far as the load touches it. *Clients:* No `Txn` applied twice. No node's `Unavailable` was met for a write, so that part was not tried. |
| E15 | Oversized responses and bad revisions are refused. | in part | *Core:* `contracts`: a few calls, with no fault. |
| E16 | The contacted node's replica answers a serializable read. | broken | *Rest:* `serializable-on-a-survivor`: with two of three nodes dead, such reads get `Unavailable`, as they did at ef3e152a. With a majority, the contacted follower answered. |
| F1 | A feed delivers each change once, in order. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. |
| F2 | Transactions and span deletes appear whole. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. |
| F3 | A checkpoint equals a scan. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. |
| F4 | Resuming misses and repeats nothing. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. |
| F5 | A feed from now starts exactly there. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. |
| F6 | Feeds wait out failures. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. |
| F7 | Changes can carry the previous item. | held | *Core:* Records: etcd reads, and Go, gRPC and etcd feeds, against the history. |
| F8 | An export and a feed make an exact copy. | held | *Clients:* A feed and an export spelled 2,591 awkward keys and values so that they gave the same bytes. |
| F9 | A slow reader gets an error, never a gap. | held | *Clients:* 486 readers got everything, and 962 got "too old", 14 of them midway. None saw a gap. |
| K1 | A backup has all earlier writes and system records. | in part | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* Over 15 restores into one or three nodes matched the ledger, at the latest time and at times within a chain. Settings, a policy and the audit trail came along. |
| K2 | A backup outlives its command and nodes. | held | *Core:* Records: a following backup ran through the faults. Sixteen restores equalled the history, and repeats on them were right. |
| K3 | Incremental backups restore any time between. | in part | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* Over 15 restores into one or three nodes matched the ledger, at the latest time and at times within a chain. Settings, a policy and the audit trail came along. |
| K4 | A following backup runs until stopped. | in part | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* Changes came every 2 to 3 s, and `stop` dropped the pin. Once, with a node restarting about every second under load, the backup fell 51 s behind and then caught up. The periodic full backup was not reached. |
| K5 | `list` shows the times, and `verify` finds damage. | in part | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* `verify` found all of 224 flipped, appended or cut bytes. `list` showed the gaps after a lost file and a dropped pin. |
| K6 | Pruning deletes only what older times need. | held | *Tools:* A prune kept the latest time, beside a following backup and beside a restore. A restore of a pruned time failed with an error. |
| K7 | Backups manage their pins. | in part | *Tools:* Pins lasted two hours by their listing, and moved along. `--pin 0` was not tried. |
| K8 | A place is private to one cluster, and S3 works. | in part | *Tools:* Another cluster was refused, a file had mode 0600, and S3 worked from a TLS cluster with credentials in the environment. |
| K9 | Files appear whole, with the manifest last. | in part | *Tools:* A full place still verified, and the job went on once there was room. A copied folder restored. A lost file led to a new full backup. |
| K10 | Copies restore, and bad files are refused. | in part | *Tools:* A full place still verified, and the job went on once there was room. A copied folder restored. A lost file led to a new full backup. |
| K11 | A restore equals a scan at its time. | held | *Core:* Records: a following backup ran through the faults. Sixteen restores equalled the history, and repeats on them were right. |
| K12 | `--at` takes three forms of time. | in part | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* Timestamps and the default worked, and a time ago that was not covered was refused. |
| K13 | A restore can be resumed, and hides loading ranges. | in part | *Core:* Each record listed, verified and restored one undamaged following backup. *Tools:* Restores finished with a node cut off or its mount hung. The cut node and a half-loaded cluster refused reads. No half-loaded restore was resumed. |
| K14 | Request IDs survive a restore. | held | *Core:* Records: a following backup ran through the faults. Sixteen restores equalled the history, and repeats on them were right. |
| K15 | A restored cluster is a new one. | held | *Tools:* The restored cluster had a new ID and no pins, and its own setting prevailed. A prefix restore left existing keys, and `--as` worked. |
| K16 | A prefix restore fills only absent keys. | held | *Tools:* The restored cluster had a new ID and no pins, and its own setting prevailed. A prefix restore left existing keys, and `--as` worked. |
| K17 | An export is one snapshot, and keeps all bytes. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* Those 2,591 rows, with the longest key and value, survived export, `--deleted-from` and import. A bad row was named by its line, and nothing was written. |
| K18 | An import checks first, and keeps existing values. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* Those 2,591 rows, with the longest key and value, survived export, `--deleted-from` and import. A bad row was named by its line, and nothing was written. |
| K19 | The runbook undoes a mistaken delete. | held | *Tools:* The runbook brought back all 1,363 keys of a delete that went range by range beside six writers. |
| K20 | The new cluster's settings prevail. | held | *Tools:* The restored cluster had a new ID and no pins, and its own setting prevailed. A prefix restore left existing keys, and `--as` worked. |
| V1 | A salvage keeps all writes of ranges with most disks. | held | *Tools:* Data matched after one lost disk, with and without a reboot, and in a half-upgraded cluster with either release's command. Salvages also ran with TLS to S3, and on full disks. A half-restored span was called doubtful. |
| V2 | Otherwise it loses only what the best replica lacks. | in part | *Rest:* Two of five nodes were lost under load. All 451 acknowledged transactions were whole, and an undecided batch was listed with its IDs. No survivor was made to lag. |
| V3 | It changes no old data, and can be repeated. | held | *Tools:* Four salvages, each with its command and a node killed twice, were repeated and matched. So did one to a second place. |
| V4 | Its report of spans is true. | held | *Tools:* Data matched after one lost disk, with and without a reboot, and in a half-upgraded cluster with either release's command. Salvages also ran with TLS to S3, and on full disks. A half-restored span was called doubtful. |
| V5 | Transactions are whole or listed. | in part | *Rest:* Two of five nodes were lost under load. All 451 acknowledged transactions were whole, and an undecided batch was listed with its IDs. No survivor was made to lag. |
| V6 | IDs in a doubtful span get an unknown outcome. | in part | *Tools:* A new ID in a doubtful span got "outcome unknown", the doubt was listed and cleared, the old authority was refused, a restarted ended node refused, and a lone node's copied folder was salvaged. |
| V7 | A doubt lasts, and is shown. | in part | *Tools:* A new ID in a doubtful span got "outcome unknown", the doubt was listed and cleared, the old authority was refused, a restarted ended node refused, and a lone node's copied folder was salvaged. |
| V8 | Only administrators are served until `seam open`. | in part | *Rest:* HTTP and etcd calls were refused until `seam open`, and the command was served. TLS and `AsAdmin` were not tried. |
| V9 | Timestamps, answers and settings come along. | broken | *Tools:* After a salvage that lost nothing and `seam doubt clear`, dated repeats on a key that had spilled got "forgotten" in place of their answers (2 of 2 runs), and got them without the date. Nothing paid twice. Without a spill, the ledger matched. |
| V10 | The restore refuses unsafe targets. | in part | *Tools:* A new ID in a doubtful span got "outcome unknown", the doubt was listed and cleared, the old authority was refused, a restarted ended node refused, and a lone node's copied folder was salvaged. |
| V11 | An ended node refuses for good. | in part | *Tools:* A new ID in a doubtful span got "outcome unknown", the doubt was listed and cleared, the old authority was refused, a restarted ended node refused, and a lone node's copied folder was salvaged. |
| V12 | Old releases' and copied folders can be salvaged. | in part | *Tools:* A new ID in a doubtful span got "outcome unknown", the doubt was listed and cleared, the old authority was refused, a restarted ended node refused, and a lone node's copied folder was salvaged. |
| U1 | Every release opens earlier folders. | in part | *Tools:* Folders and a backup of ef3e152a, and a chain written through the upgrade, matched. 9dd52c34 was not tried. *Rest:* Small folders of 9dd52c34 opened whole. |
| U2 | The upgrade from 9dd52c34 keeps everything. | held | *Rest:* A small cluster of 9dd52c34 served with two nodes upgraded, and the third followed. Its 33 keys were whole, and 60 repeated IDs changed nothing. |
| U3 | A range serves once most replicas are upgraded. | held | *Rest:* A small cluster of 9dd52c34 served with two nodes upgraded, and the third followed. Its 33 keys were whole, and 60 repeated IDs changed nothing. |
| U4 | Later releases install node by node. | broken | *Tools:* In 2 of 6 idle upgrades, `seam upgrade` called a node down that had just passed `/readyz`. The rest held: clusters of three and four nodes went forward, partly back and forward again under the ledger, with kills, pauses and consistency checks every 3 s, and matched. Programs were also swapped both ways with a third node down. |
| U5 | The version rises only by `seam upgrade`. | in part | *Tools:* The version stayed at 2 until `seam upgrade`, which refused while a node was old. `node.max-version` was not tried. |
| U6 | IDs that the first release dropped never pay twice. | held | *Second tools:* IDs that 9dd52c34 had dropped, or lost in `range recover`, were repeated with their date, none and a new one. None paid again. `init --force` was not tried. |
| U7 | Refused folders stay untouched, with clear messages. | in part | *Tools:* The old program refused an upgraded folder with the listed message. |
| U8 | The changelog lists every break, and `seam holds` works. | in part | *Rest:* `seam holds` works. The changelog was not audited. |
| U9 | Fixed bugs stay fixed. | in part | *Second tools:* 11 of the 19 bugs that ef3e152a lists as fixed were tried, and none showed. One that was fixed later, a prune of the only good copy, [came back by a new route](bugs/bug-old-images-took-a-pruned-place.md). |
| U10 | `make release` builds the archives. | held | *Second tools:* A fresh clone gave four archives with good checksums. Only linux/amd64 was run. |
| N1 | Only a safe `seam init` founds a cluster. | in part | *Core:* `contracts`: a few calls, with no fault. |
| N2 | An empty node joins the right cluster for good. | held | *Rest:* A node joined the majority's cluster, or the one in `--cluster`. Pointed only at another cluster later, it refused to start. |
| N3 | Two clusters that meet exchange nothing. | held | *Tools:* The runbooks worked as written. Four nodes were replaced under the ledger, two by force, each followed by a reboot, and it matched. |
| N4 | One command line suits any folder. | in part | *Core:* Nodes outlasted `node.dead-after`, or came back on old or empty folders, at the same addresses. |
| N5 | Replicas spread over zones and machines. | held | *Rest:* All 41 ranges on six nodes were in three zones, and took writes after the loss of one. |
| N6 | A new node takes its share. | held | *Tools:* The runbooks worked as written. Four nodes were replaced under the ledger, two by force, each followed by a reboot, and it matched. |
| N7 | Removing a node is safe and can be cancelled. | in part | *Core:* Records 3 and 7 changed replicas and policies, and cancelled drains and removals, with right answers. Placement was not checked. *Tools:* The runbooks worked as written. Four nodes were replaced under the ledger, two by force, each followed by a reboot, and it matched. |
| N8 | A forced removal keeps safe quorums. | in part | *Tools:* Single operators only. Drains moved the leaders, and a second one warned. The cluster served from three replicas to five and back, with leaders in one zone. |
| N9 | A forced removal returns once ranges drop the node. | in part | *Core:* Wiped nodes were removed by force in records 1 and 8, and the cluster became whole. *Tools:* The runbooks worked as written. Four nodes were replaced under the ledger, two by force, each followed by a reboot, and it matched. |
| N10 | A store declared gone returns as new. | held | *Rest:* The store was set aside, and the node joined as new. |
| N11 | A drain keeps leaders off, if safe. | in part | *Core:* Records 3 and 7 changed replicas and policies, and cancelled drains and removals, with right answers. Placement was not checked. *Tools:* Single operators only. Drains moved the leaders, and a second one warned. The cluster served from three replicas to five and back, with leaders in one zone. |
| N12 | A copy and its original never both serve. | held | *Rest:* The copy refused to start beside its original, and a superseded original set its store aside. |
| N13 | A wiped node is refilled, but not counted as gone. | in part | *Core:* Wiped nodes were removed by force in records 1 and 8, and the cluster became whole. *Tools:* The runbooks worked as written. Four nodes were replaced under the ledger, two by force, each followed by a reboot, and it matched. |
| N14 | A lone node waits if the cluster may have grown. | held | *Rest:* An image from before the cluster grew refused to answer, and the new value was read once the others started. |
| N15 | Five replicas survive two faults. | held | *Core:* `availability`, through the Go client. |
| N16 | The cluster serves between three and five replicas. | in part | *Core:* Records 3 and 7 changed replicas and policies, and cancelled drains and removals, with right answers. Placement was not checked. *Tools:* Single operators only. Drains moved the leaders, and a second one warned. The cluster served from three replicas to five and back, with leaders in one zone. |
| N17 | Policies set replicas and the leaders' zone. | in part | *Core:* Records 3 and 7 changed replicas and policies, and cancelled drains and removals, with right answers. Placement was not checked. *Tools:* Single operators only. Drains moved the leaders, and a second one warned. The cluster served from three replicas to five and back, with leaders in one zone. |
| N18 | Impossible settings and policies are refused. | held | *Core:* `contracts`, with no fault. |
| P1 | Settings change atomically, with no restart. | in part | *Core:* `contracts`: a few calls, with no fault. |
| P2 | Settings have their defaults and meanings. | in part | *Rest:* The 19 settings had their listed defaults, and `config get` showed an override. Only some meanings were tried. |
| P3 | Some settings are only per node or per cluster. | in part | *Core:* `contracts`: a few calls, with no fault. |
| P4 | System records are out of clients' reach. | in part | *Core:* `contracts`: a few calls, with no fault. |
| P5 | A pin keeps history readable. | in part | *Core:* Pinned times were read exactly, long past `history.keep`. Expiry was not checked. |
| P6 | A new pin has all earlier writes. | in part | *Core:* `contracts`: a few calls, with no fault. |
| P7 | Pins hold while the first range is down. | held | *Rest:* Changes failed, and a pinned value was read after restarts and 25 s of overwrites at `history.keep=2s`. |
| P8 | The audit trail names who made each change. | broken | *Clients:* Seven drains and cancellations gave two entries, where the logs had seven (`audit-drops-actions`). A repeat is recorded as its sender's delete (`audit-names-the-repeater`). `Compact` leaves no entry (`audit-omits-compact`). |
| P9 | The trail's size and lines are as stated. | broken | *Clients:* Seven drains and cancellations gave two entries, where the logs had seven (`audit-drops-actions`). A repeat is recorded as its sender's delete (`audit-names-the-repeater`). `Compact` leaves no entry (`audit-omits-compact`). |
| P10 | A pin has no later write, and a unique name. | in part | *Core:* `contracts`: a few calls, with no fault. |
| P11 | A change repeated with its nonce is made once. | in part | *Rest:* A setting and a pin that were repeated at another node were made once. Policies were not tried. |
| S1 | With certificates, everything needs TLS. | held | *Clients:* Three limited certificates tried 34 commands each, and two of them 21 calls over HTTP and etcd. None got past its role or prefixes. Those with prefixes can read the metrics. |
| S2 | A reader cannot write. | held | *Clients:* Three limited certificates tried 34 commands each, and two of them 21 calls over HTTP and etcd. None got past its role or prefixes. Those with prefixes can read the metrics. |
| S3 | Only an admin changes the cluster. | held | *Clients:* Three limited certificates tried 34 commands each, and two of them 21 calls over HTTP and etcd. None got past its role or prefixes. Those with prefixes can read the metrics. |
| S4 | Clients cannot send internal steps. | held | *Second core:* All five steps were refused to reader, prefixed, client and admin certificates. A node's certificate was not tried. |
| S5 | Prefixes confine a certificate. | held | *Clients:* Three limited certificates tried 34 commands each, and two of them 21 calls over HTTP and etcd. None got past its role or prefixes. Those with prefixes can read the metrics. |
| S6 | Certificates last, warn and renew. | held | *Clients:* A renewal and a new authority failed none of 138 adds. Expiry was not tried. |
| S7 | A revocation takes effect in 2 s. | held | *Clients:* Open Go and etcd watches got no write made 2.1 s after a revocation, and open HTTP connections were closed. A revocation by ef3e152a lasted through the upgrade. |
| S8 | The authority can be replaced while serving. | held | *Clients:* A renewal and a new authority failed none of 138 adds. Expiry was not tried. |
| S9 | Overload is shared out by certificate. | held | *Second core:* Beside floods of 600 callers, another certificate waited at most 0.6 s, or 1.3 s if the flood was a full client's. The shares themselves were not measured. |
| C1 | Every command exists, with help and common flags. | held | *Rest:* All 54 commands gave their help, which named the common flags. |
| C2 | Exit codes are as listed. | broken | *Clients:* Under faults and interrupts, exit 0 always meant applied, and exit 1 never did. A split, a merge or a backup that cannot print exits 1, and not 5. |
| C3 | Large numbers are strings in JSON. | in part | *Core:* `contracts`: a few calls, with no fault. *Clients:* A total above 2⁵³ was a string, the tutorial gave its output, and each failure printed one line. `make demo` was not run. |
| C4 | Ambiguous times and numbers are refused. | in part | *Core:* `contracts`: a few calls, with no fault. |
| C5 | A time ago uses the cluster's clock. | in part | *Rest:* `--at -2s` gave the older value, but all clocks agreed. |
| C6 | `seam check` finds flaws safely. | in part | *Core:* It was clean after every record and storm. It was given no flaw to find. *Rest:* It found planted differences between replicas. No gap or ownerless data was planted. |
| C7 | `seam local` works and cleans up. | in part | *Rest:* `kill`, `start` and `add` worked, and Ctrl-C deleted the data. `wipe` was tried only on a running node, which it refused. |
| C8 | The README and tutorial give their output. | held | *Clients:* A total above 2⁵³ was a string, the tutorial gave its output, and each failure printed one line. `make demo` was not run. |
| X1 | The Dockerfile builds the image. | not checked | *Second core:* The machine had no container engine. The project's stand-in ran the build line and the entrypoint as processes. |
| X2 | Compose runs three usable nodes. | in part | *Second core:* The stand-in for containers served through the three nodes' ports. Docker was not run. |
| X3 | A replaced container is no reboot. | in part | *Second core:* In the stand-in, a replaced container served with one peer dead. Neither Docker nor Kubernetes made the volumes. |
| X4 | The Kubernetes steps work. | in part | *Second core:* The stand-in ran three pods with TLS from the manifest. Kubernetes, growing, shrinking and readiness before `init` were not tried. |
| X5 | Pods restart in turn with no failed call. | in part | *Second core:* It held for processes: none of 45,809 transfers failed in 30 rolling restarts. Kubernetes was not run. |
| X6 | A node stops in order within 30 s. | in part | *Core:* Every SIGTERM ended its node within 30 s. |
| X7 | A sync counter on a disk or lost counts as a reboot. | held | *Rest:* A counter on a disk was ignored, and a deleted one counted as a reboot. Both were logged. No container was used. |
| X8 | The systemd unit works. | in part | *Second core:* The unit's command ran without privileges. A kept counter served with one node down, and a lost one waited. systemd was not run. |
| O1 | Health and readiness are true. | in part | *Core:* Readiness after faults, status with unavailable and full ranges, and metrics with a hung disk. *Tools:* Three minutes of reboots and wipes under the ledger, each begun as soon as `/readyz` passed, stopped no range. A node that was away past `node.dead-after` was ready only after its 64 s refill. |
| O2 | Status names unwell ranges. | broken | *Tools:* After one of three nodes is removed by force, every range has two replicas, but status and the metric say that none is under-replicated (4 of 4 runs). Unavailable and full ranges were named rightly. |
| O3 | Status explains slow nodes, backups and upgrades. | in part | *Tools:* Status showed each backup's age and error, the history, and the unfinished upgrade. |
| O4 | Range list, events and console inform. | in part | *Rest:* The list gave reasons, and events showed the logs. The console was only fetched. |
| O5 | `seam locks` shows a lock's details. | held | *Rest:* Under load it listed locks with their age, session and home. |
| O6 | Metrics mean what the table says. | broken | *Tools:* After one of three nodes is removed by force, every range has two replicas, but status and the metric say that none is under-replicated (4 of 4 runs). Unavailable and full ranges were named rightly. |
| O7 | Alerts fire for ranges. | broken | *Tools:* That metric is 0, so its alert cannot fire. Prometheus was not run. |
| O8 | Alerts fire for nodes, disks and replicas. | in part | *Rest:* The metrics for a slow node, paused collection and a lagging feed rose, and the rules' own tests pass `promtool`. Prometheus was not run. |
| O9 | Alerts fire for load, locks and certificates. | broken | *Second tools:* `SeamOverloaded` [did not fire for refusals over HTTP](bugs/bug-http-overload-was-not-counted.md). It did for the Go client, as did six other alerts, in a real Prometheus. |
| O10 | Alerts fire for history, feeds and backups. | in part | *Rest:* The metrics for a slow node, paused collection and a lagging feed rose, and the rules' own tests pass `promtool`. Prometheus was not run. |
| O11 | A stuck log reader does not stop a node. | held | *Rest:* A node served with its log's pipe full, and then closed. |
| O12 | Status and a metric show a lagging feed. | held | *Rest:* Status and the metric showed a stalled feed as about 30 s behind. |
| L1 | Keys, values and IDs have the stated limits. | held | *Core:* `contracts`, with no fault. |
| L2 | Transactions have the stated limits. | broken | *Core:* `legal-transaction-refused`. The bounds of 128 keys and of 2 MiB of reads held. |
| L3 | Values returned repeatedly are limited. | held | *Core:* `contracts`, with no fault. |
| L4 | Requests and batches have the stated limits. | in part | *Rest:* 1,000 keys or transactions and 8 MB passed, and 1,001 and 9 MB did not. The limit on streams was not tried. |
| L5 | Policies, pins and prefixes have the stated limits. | in part | *Core:* `contracts`: a few calls, with no fault. |
| L6 | Bad requests are refused before any change. | broken | *Core:* `batch-outgrows-its-limit` |
| L7 | A range holds 400,000 span deletes. | in part | *Rest:* One range took 979,441 deletes of one-key spans within its history. The refusal was not reached. |
| Z1 | A node stays within 1.25 times its memory. | in part | *Rest:* Nodes of 512 MiB peaked at 452 MiB, over an import, a refill and 15 s of overload. |
| Z2 | Budgets shrink to fit the machine. | in part | *Rest:* Memory and disk budgets were lowered and logged. No container's limit was tried. |
| Z3 | A node serves far more data than memory. | held | *Second core:* A node of 256 MiB served 1.4 GB of values, or 444 MB compressed. With each disk read slowed to 300 ms, no warm get or put took over 183 ms. |
| Z4 | Staged snapshots stay within budget. | in part | *Core:* Nothing stayed staged. The budget was never neared. |
| Z5 | Logs stay within budget. | in part | *Rest:* Logs took 8 MiB after 100 MB of writes, with a budget of 64 MiB. The peak was not measured. |
| Z6 | Snapshots and backups obey their rates. | held | *Rest:* Backups averaged 3.96 MiB/s a node against a limit of 4, and snapshots at most 6.9 against 8. |
| Z7 | Disk use follows the sizing table. | in part | *Rest:* 101 MB of live data took 100 MiB of tables. The expiry of IDs was not measured. |
| Z8 | A copy opens without ballast and spare files. | in part | *Rest:* A copy opened, but the small store had no such files to leave out. |
| Z9 | Replicas and leaders leave a filling disk. | held | *Rest:* At 20% free, a node shed 15 of 25 replicas in 6 s. At 10%, one lost its leaders in under a second. |
| Z10 | A full range serves reads and deletes. | broken | *Core:* `full-disks`, only for a deleting transaction with a request ID. Reads, six other kinds of delete, and resuming held. |
| Z11 | A span delete's time hardly depends on its size. | in part | *Rest:* The command took 0.04 s for 1,000 keys, and 0.15 s for 100,000 larger ones. Nothing bigger was tried. |
| Z12 | Threefold overload causes no collapse. | in part | *Rest:* With a peak of 160,000 requests a second and 480,000 offered, it served 134,000 or more, with no wrong answer. That was one run of 15 s, whose driver shared the cores and fell behind. |
| Z13 | No request waits 20 s, and no node exits. | broken | *Core:* `batch-outgrows-its-limit` |
| Z14 | The cluster is clean a minute after faults. | in part | *Core:* Held in the records and storms, with a minute allowed throughout. The range that the first find stops does not heal. |
| J1 | Writes resume within 5 s of a death. | held | *Core:* `availability`: the longest wait was 0.5 s after a kill, and 2.2 s after two nodes of five paused. |
| J2 | Status and `seam check` admit what is unavailable. | held | *Rest:* Status counted seven lost ranges within a second, and `seam check` named the nodes and spans that it could not see. |
| J3 | A watch's progress is true. | in part | *Core:* Only as far as the load touches it. |
| J4 | One client cannot shut others out. | broken | *Core:* `batch-outgrows-its-limit` |
| J5 | Very small settings work. | in part | *Core:* Only as far as the load touches it. |
| J6 | A merge spreads no doubt and crosses no policy. | in part | *Rest:* Nothing merged across the bounds of a policy of five replicas in two minutes, even on request. Restores and doubts were not tried. |
| J7 | Uncovered times and bad rows are refused. | in part | *Clients:* Those 2,591 rows, with the longest key and value, survived export, `--deleted-from` and import. A bad row was named by its line, and nothing was written. *Tools:* Timestamps and the default worked, and a time ago that was not covered was refused. |
| J8 | A failed command prints one clear line. | held | *Clients:* A total above 2⁵³ was a string, the tutorial gave its output, and each failure printed one line. `make demo` was not run. |
| J9 | Metrics count once and are always served. | in part | *Core:* Readiness after faults, status with unavailable and full ranges, and metrics with a hung disk. |
| J10 | A returning node leads only once caught up. | in part | *Second core:* It held at 60,000 requests a second. At 130,000, a node got 33 leaders while behind. That is allowed if its peers were slower, which was not measured. |
