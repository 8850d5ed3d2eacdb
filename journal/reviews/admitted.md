# What had been admitted, and how it stands

A reading of this journal at `59bf68e` listed the defects that were admitted but never reproduced (A), the failures that were never explained (U), the fault tests that had been loosened (L),
and the checks that were stale or blind (C). The missing A numbers became [known bugs](../bugs/README.md). U11 and U12 were added later. "Open" means that nothing has been done, unless more is said.

## Admitted defects

| | what | how it stands |
| --- | --- | --- |
| A6 | A rival copy was heard through a relay. | [Fixed](../bugs/bug-relayed-rival.md). |
| A7 | `range recover` missed a stray copy. | [Fixed](../bugs/f24-recovery-as-shown.md), and tested with a stand-in for the copy. |
| A10 | A silent leaving node could be promoted, and one forced removal could miss another. | The first is [narrowed](../bugs/bug-removal-that-nobody-heard-of.md), and the second [fixed](../bugs/bug-suspended-forced-removal.md), with two more gaps that a second reader saw. |
| A11 | Backups could make a second cluster. | Reproduced. [They now stop](../bugs/bug-backups-keep-serving.md) once proof reaches them, and serve until then. |
| A12 | A table's twin passed for sound. | [Fixed](../bugs/f07-stale-sectors.md). |
| A14 | Scans' block buffers, a wedged engine and dropped gRPC connections are in no budget. | [Dropped gRPC connections](../bugs/bug-decoding-charged-to-nobody.md) were attacked, and that is fixed, as is [what they read ahead](../bugs/bug-processor-shares.md). So is [the wedged engine](../bugs/bug-wedged-engines-piled-up.md). Scans' block buffers were attacked, and [are bounded by number](../decisions/scan-buffers.md). |
| A15 | Fetches on a slow disk, and a voter with no room for a snapshot. | [Fixed](../bugs/bug-fetches-on-a-slow-disk.md), and [fixed](../bugs/bug-no-room-for-a-snapshot.md) where another store has room. |
| A16 | A restored node was ready too soon, or never. | The first is [fixed](../bugs/bug-restored-spare-is-ready.md). The second was tried, and did not happen. |
| A17 | A large store's checks were too slow. | [Fixed](../bugs/bug-checks-of-a-large-store.md). |
| A18 | A forged Resolve; a node's certificate can panic memberlist; a stranger can close a distant client's handshakes. | The first is [refused where it can be](../bugs/bug-forged-resolve.md). The second is [fixed](../bugs/bug-gossip-panic.md). The third was reproduced. [Some attempts now get through](../bugs/bug-distant-client-shut-out.md), and [no rule can save them all](../decisions/strangers.md#what-is-left). |

## Unexplained failures

A later pass of the same scenario explains nothing. The later runs under U2, U3, U5 and U6 are of [the eighth check](../runs/promise-checks.md#the-eighth-check), at 3ce98f1 with its first changes.

| | what | how it stands |
| --- | --- | --- |
| U1 | Five runs with transactions failed on crowded machines, and one report was lost unread. | Open. [Crowded runs since](../runs/promise-checks.md) have all been judged. |
| U2 | A returned node refused recent reads for over 30 s. | Not explained, and not seen again in three runs of `restart` (seeds 156545529, 834466858 and 63048111). Its links were not stalled. |
| U3 | `zone` called 26 ranges unavailable as an outage healed. | Not explained. In two runs (seeds 113039947 and 943284971) no range was called so. A third (113203238) shared two cores with `sleepers`, and its writes took up to 5.6 s, as then. It **failed**: during one outage a range was called unavailable, whose replica found no leader. As the outages healed, none was. |
| U4 | Failures that were blamed on starvation. | Counts in `wide` and `elastic` had [causes](../bugs/bug-wide-counts.md) in [the product](../bugs/bug-wide-scans-after-a-stall.md), which are fixed, also [for limited certificates](../bugs/bug-limited-wide-scans.md) and [on slow disks](../bugs/bug-scans-on-slow-disks.md). `wide` [still fails](../runs/promise-checks.md#the-eighth-check) with 27 nodes on six shared cores. `bank`'s pace [follows the host's](../bugs/bug-tests-on-a-crowded-machine.md#time-that-the-host-takes). The rest is open. |
| U5 | `sleepers` had 1,813 elections, of 1,810 allowed. | Not explained. Four failovers (seeds 81339121 and 382247718) had 0 to 6% more elections than ranges, where 25% are allowed. On two cores beside `zone` (72651059) it was 5%. That run **failed** later, with its nodes waiting 19 ms for a processor: one gave up on a leader about 5 s after a return. |
| U6 | A count failed for 8 s while status said that all was well. | Not explained, but [status has since learned](../bugs/f52-links-that-fail-in-turn.md) to report what callers are told. Three minutes of only its faults, `pause-majority`, `delay`, `kill` and `clone`, passed with its seed, in 92,929 operations. |
| U7 | One seed of 1,300 made no progress while most nodes stayed slow. | [Found again, and explained](review-of-raft.md#the-seed-that-made-no-progress). One node was slow, and the next commit had fixed it. |
| U8 | Reads failed with 60 million accounts, and writes stalled at 300 servers. | Open. Neither size has been run again. |
| U9 | The engine's files crept up over an hour. | Open. |
| U10 | Three things were mended on a guess. | Open. |
| U11 | Under `intruder`'s flood of questions, with everything on two cores, the other clients' round of calls took over 30 s. | [Mostly explained](../bugs/bug-processor-shares.md#a-second-reader): the attackers took the processor from the test's own clients. Another of its attacks shows [a known issue](../bugs/bug-flood-of-large-writes.md), by which `intruder` has **failed** on four cores. |
| U12 | `threads-transactions` served too little on four cores. | [Explained](review-of-raft.md#delayed-threads). With two workers its own delays fill the run, and with eight it passes. |
| U13 | In [the ninth check](../runs/promise-checks.md#the-ninth-check), eight transactions got no answer in 75 s of kills and slow syncs, though three had applied by 37 s (N25). | [Reproduced on starved cores, and explained](../bugs/bug-repeat-needs-longer.md): no call had the time for all its commits while the faults lasted. That showed [one bug that is fixed](../bugs/bug-repeat-stayed-aside.md), and the known issue `repeat-needs-longer`. A starved run can still **fail** so. |
| U14 | `rolling` waited 116 s for its leaders to be balanced, in one crowded run. | The host took half of the processor time, and a node logged that it was avoided for 97 s because its work waited for a processor. |
| U15 | In one crowded run of `unheard` at 7976f9a9, a node was ended by a SIGKILL that the scenario had not sent, so its ranges could not move. | The sender is not known. A node never sends that signal, and the kernel killed nothing for memory. Other fault tests were killing processes by number on that machine, whose numbers came round every two minutes. |
| U16 | In `costly` at ebed4e26, with 32 threads on four cores, one range stayed unavailable for a minute after "listings of many locks". | [Reproduced and fixed](../bugs/bug-costly-shut-others-out.md). It was two bugs. |

## Leads that were not borne out

A tester of the client thought that current reads of different ranges might go back in revision, which `clientv3/ordering` would report. That was not reproduced in 1,200 reads of four ranges, half of them beside writes, with no faults.
It did report 447 of 600 `serializable` reads, each of which has its own range's revision. [The guide](../../docs/etcd.md#revisions) now says so.

## Loosened tests

[The changes](changed-fault-tests.md#loosened-tests-made-strict-again) have the details. The new scenarios are not played by CI.

| | what | how it stands |
| --- | --- | --- |
| L1 | `record` excused a false alarm on the nodes' own word. | Strict again. |
| L2 | `threads-engine` had fewer delays and larger memtables. | `threads-cramped-engine` has the first numbers, and its delays never end. It passed its one run. In the other aims they still end with the faults. |
| L3 | The witness model's split with a restore is two smaller searches. | Open. |
| L4 | The placement model bounded medians. | Each seed is bounded again. Eight of nine meet the old 240 s, and one takes 245. |
| L5 | Storms have an operator declare wiped stores gone. | Not undone. The product needs that word [by design](../decisions/identity.md), so a storm without it would stop. |
| L6 | No real process played a dispute. | The scenario `disputed` does. |
| L7 | The test of a survey of many stores had no successor. | It has one. |
| L8 | etcd's client is kept from an address that another cluster holds. | Not undone. That client cannot tell clusters apart, which is [a limit](../decisions/irreversible-steps.md). |
| L9 | No simulated original refutes its copy. | Open. Only the tests of `membership` and `node` play that. |
| L10 | The proxy ignored errors of `Accept`. | Strict again. |
| L11 | `overload-etcd` has 12 busy loops. | `overload-etcd-quick` has none, and **failed** both its runs, on four cores, where its driver lagged by more than its timeout. With a lighter driver [the same nodes served 88% of their peak or more](../decisions/overload.md#the-etcd-api-with-no-busy-loops). |

## Stale or blind checks

| | what | how it stands |
| --- | --- | --- |
| C1 | The mutants had not been run whole. | [They have been](../decisions/mutants.md). That entry says on which commit. |
| C2 | The model had no unsynced log. | With one range, [a disk may stall](../decisions/recovery-model.md#what-the-model-omits). With two, an append is still durable at once. |
| C3 | No seed mixed the kinds of fault. | `TestMixedBands` plays six mixes. |
| C4 | Only seeds with a bad disk tear the engine's files. | [A test of the engine](../bugs/bug-torn-log-was-needed-twice.md) now tears them at every write, and one bug is fixed. Other seeds still do not, so that they replay exactly. |
| C5 | `make threads` never caught two planted races. | Open. They have not been planted again. |
| C6 | CI plays no `Manual` scenario. | Still so. [The checks of the promises](../runs/promise-checks.md) play some, and name them. |
| C7 | No scenario catches a seal that ignores holds, or a node's client that ignores a witness's term. | The scenario `held-scan` catches the first, though CI does not play it. [The second can give no stale answer](review-of-raft.md#two-blind-checks) while every range has a majority. |
| C8 | `damage` mends a table unnoticed, and the check on status counts overload as service. | The scenarios `unmended` and `swamped` cover these. The storms are as they were. |
| C9 | The faults at 300 and 1,014 nodes predate much of the code. | Open. They have not been run again. |
| C10 | The last fixes were never attacked, and no storm plants an entry that halts. | Each bug's file says whether a second reader judged it. No storm plants such an entry. [One review's storms](review-of-raft.md#storms-with-faults-that-the-simulator-lacks) made replicas differ and paused them, but are not kept. |

## Leads that nobody followed

The testers who attacked the last fixes read these in the code, or saw them once. None was reproduced.

- After a forfeit, a replica from the lost future might contradict an idle range that is right, and so dispute it. A rebuilt range also forgets which replicas have yet to be compared.
- Terms and replica IDs go back with an old log. A range that has changed its members is rebuilt, but a learner that holds the lost entries at the same term and index was not tried.
- One run under load ended with `seam init --force` refused, because one node kept the others out. That was not traced.
- After a restore with reboots, a running Go client often says only that no replica can be reached, and not that it must be restarted.
