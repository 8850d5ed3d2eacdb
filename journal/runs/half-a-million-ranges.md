# Half a million ranges on 300 servers

[The question](where-the-time-goes-in-a-fleet.md#the-questions) was whether the whole job holds at its real size. **It gives right answers, and does not hold its limits.** [The guide](../../docs/scale.md) has the figures.

It took 136 machines for 45 minutes, or 410 core-hours. The plan had been 23 minutes. The rest went to the five bugs below, which a rehearsal with 27 nodes and 31,000 ranges had not shown.
The servers ran three builds in turn. The last was that of "store: pass the directory's gaps once in judging readiness". [The reports](half-a-million-ranges.tar.xz) have the drivers' totals and the check's output.

## What broke on the way

| what | why | now |
| --- | --- | --- |
| The first load failed: splits timed out after 30 s. | 1,000 callers wrote to the three founders. A range that is about to split first moves off a crowded store, and one such learner waited 140 s for its snapshot. This probably also lost the second run. | The run went on after `seam range split`, once the ranges had spread. A split that a caller waits for now drops such a learner after 4 s. That was tried only in the simulator. |
| Half of the drivers' splits of the cold journal timed out, at 4,500 splits a second in all. | Not traced. A few servers did not answer for 10 s. | They were repeated. |
| No driver could start beside 516,000 ranges. | It fetched every route within 2 s, to count merges. | It lists its own ledger's ranges. |
| An idle cluster held 600 to 2,600 elections a second. | A store that was judged slow handed over 1,700 idle leaders, which made it slower. Every node had to learn each change. | Beyond 1,000 replicas, an idle range stays with a slow store. Idle, it then held 70 a second, and under load 210. |
| After a restart some servers burned 2 to 12 cores for minutes, and two took two minutes to stop, probably for that reason. | Readiness searched all the gaps of the directory for each range, while the directory was still arriving. | It passes them once. |

The last two were mended together. With the last build, 301 of the 303 that had started were ready when first asked, after 91 s. The build before had 78 ready after 38 s, 293 after 69 s and all after 103 s.
The machine whose servers were slow to stop was left out, so the run had 303.

## Where the time goes

These are 80 s of the ledger with transfers and pauses, before any fault.

| phase | the limit | half had finished | 99% | a server's machine was | why the last were last |
| --- | --- | --- | --- | --- | --- |
| a write | 11 ms; p99 168 | 25 to 36 ms | 170 to 480 | computing 26%, in the kernel 43%, on the disk 4%, stolen 11%, idle 14% | crowded hosts, which took up to 65% of a machine |
| a write, inside its server | a round trip and a sync: 14 ms under this load | under 15 ms | under 250 | | the same |
| a read, inside its server | | under 0.1 ms | under 15 | | |

In two profiles, system calls took 24 to 27%, the workers 26 to 29%, the scheduler 8%, collections 4% and gossip 3 to 4%.

**So question 4 has no good answer.** With 32 drivers and 8,350 ranges, a write's p50 and p99 were 23 and 263 ms, where the first run had 21 and 208. The floor's were 11 and 168, where they had been 27 and 149.
The hosts took twice as much as then, and the drivers' own lag still had a p99 of 61 ms. These machines cannot show a p99 of 10 ms for any server.

## The faults

| from second | what happened | write p50, p99 in ms | failed requests |
| --- | --- | --- | --- |
| 150 | the check begins | 28, 277 | 0 |
| 160 | a machine is destroyed | 38, 388 | 0 |
| 180 to 220 | five lose power, and return | up to 57, 3,056 | 154 |
| 230 | their zone is cut off, as the destroyed one's replicas are being rebuilt | 151, 4,030 | 670 |
| 240 | it is back at 245 | 328, 10,011 | 49,055 |
| 250 | | 691, 10,052 | 120,196 |
| 260 | the check begins to count all keys | 158, 10,019 | 70,443 |
| 270 | | 82, 2,992 | 10,890 |
| 280 to 310 | | about 100, 2,500 | 302 |

The worst came **after** the zone was back. By the same faults, the fleet with 8,700 ranges had failed no request.
My guess is the 170,000 elections, and then as many transfers to even out the leaders, each of which 300 nodes must learn. No profile was taken then, so that is not shown.

Transfers were worse. They stalled for seconds from the start, and 65,530 failed during the pauses. From 20 s before the zone was cut off almost none got through, until the run ended 100 s later, and 671,505 failed in all. The audit found every balance right.

## The promise check

It judged 180,877 operations. **Its first report had violations of `linearizable`, `exact-at`, `conditions` and `durable`.** They came from the check: it reads everything back only once the cluster serves, and takes a transaction whose receipt it never saw for one that did not happen.
I scanned the check's keys by hand, 12 s after it ended, and added that to the record as its final scan. All four then passed. So that verdict rests on one current scan, and not on one from each replica.

| check that still fails | why |
| --- | --- |
| `recovery` | A count of all keys never finished. |
| `tiling` | The list of ranges did not come in time. |
| `self-check` | 4,211 ranges were still short of a replica. None was two minutes later, and `seam check` then did not finish in 100 s. |
| `script` | The check could not count its own keys for 8 s, from its third second on, while status called every range available. |
| `sufficient` | 4 etcd transfers succeeded, of the 27 that it needs. Over half of its transactions timed out. |
| `undecided` | 24 balances had adds of unknown outcome, which it repeats only if the cluster serves. |

The ledger's drivers read back 87 million keys, and all were right.

## A current scan of everything

[Two changes](../decisions/a-million-ranges.md#beyond-24-nodes) were made for this beforehand, and were not enough. A scan of the 8,300 idle ranges of the accounts took 0.17 s. No scan of all 518,000 ever finished, with limits of 8 to 20 s.
By the relay's stacks, asking the stores takes about half a second, since balancing had cut the ranges into many short stretches. Some stretch is always amid a move, so each answer leaves more to visit, and the relay's 5 s run out.

## What to try next

1. **Do not tell every node who leads an idle range.** A caller can ask the range's voters. That should remove most of a lost zone's cost, and of a restart's.
2. Pace idle ranges' elections and transfers by the cluster's ranges. Today that begins only at 10,000 replicas on one store.
3. Let a paged scan promise a snapshot, and be current only for the keys that it has returned. It would then ask only the ranges that it reads.
4. Page `seam range list` and `seam check`, which first fetch 1.5 million replicas' descriptions.
5. Have the check read back even when it finds no service, so that it cannot report false violations.
