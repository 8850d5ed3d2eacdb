# A limited client's flood of large writes delays the others

This bug is open.

Its name is `flood-of-large-writes`. It is fixed only in part: on a starved machine the others are still slowed. It costs time and no data (P45).

**How it showed.** Beside Commits that each read 2 MiB, [another's put waited for 1 to 2.3 s](bug-processor-shares.md). And `intruder` failed, with its three nodes, load and attacker on four cores (seed 412826110).
Its attack "listings of many holds" sends Prepares with keys of 4 KB to every node as fast as it can. The fault `wipe` first waits for the cluster to be whole, and a follower of the attacked range stayed behind for the whole minute.
It was given three snapshots, and fell behind after each. Once the flood had ended, every other check of that run passed. The eight attacks after that one were played in a second run, which passed.

That attack was then played alone, from the start of a cluster, when the others still share its range.

| build | the others' round of six calls |
| --- | --- |
| `2fe6910f` | 14 s |
| just before the turns | 7 s |
| with the turns | 16 s, 21 s, and about 33 s; in that last run a follower stayed behind again |
| the same, beside two compilers | 26 s, and three transactions ran out of their 20 s |

So it is older than the turns. The runs are too few to say whether those made it worse. An earlier whole run had measured 0.6 s.

**The cause** is known only in part. The four cores were 96% busy. The nodes spent their time on reading and decoding the flood, and on flushes and compactions. In the run beside the compilers, one said that its disk did not answer.
A turn is counted in keys, so one can put 16 MiB in a range's log. And a leader goes at the pace of its quicker follower, so nothing slows the flood for the other.

**What was tried.** A turn counted each KiB as a key, and a range with 512 KiB of proposals under way took no more from limited callers. The others' round then took over 21 s in three runs of three, so that was dropped.

**The fix.** A turn ends at 1 MiB of writes. A certificate that has over 64 KiB waiting gets none while its range has 1 MiB under way. The earlier attempt had made the modest callers wait as well.

One certificate flooded a range for 5 s, and another put a key in it every 10 ms. Three nodes and the clients shared three cores and a busy disk. Each figure is from one run.

| the flood's values | the other's put before: median, worst | after |
| --- | --- | --- |
| 1 MiB | 229 ms, 1.9 s | 25 ms, 0.6 s |
| 16 KB | 385 ms, 1.7 s | 36 ms, 0.3 s |

**What is left.** The disk and the processor's time for decoding are not divided, and nothing slows a flood for the slower follower.

After the fix, `intruder` **failed** in its one run, with everything on three cores of a busy machine (seed 685723477). The first 13 attacks were played.
From "slow scans among large writes" on, status called one to five ranges unavailable for a minute, since their leaders kept callers waiting. That attack had failed before too (N33, N41).

**The tests** are `TestLargeWritesOfALimitedCallerAreNotAheadOfAnothersPut` and `TestLargeWritesOfALimitedCallerWaitForCommits`. The scenario `intruder` is unchanged.

## Slow scans among large writes, traced

That attack was played alone, with no fault, and with the nodes and the driver on three cores. Status called ranges unavailable within ten seconds. Each figure is from one node in one run.

The first guess was that the scans take the processor, and the second that status counts the attacker's own waits. Scans took 12% of a node's time. Most who were sent away were other callers, in other ranges.
They had waited a second for a merge, a new leader or a lock. Those take several commits each, and every step of a commit was slow.

**Nothing bounds the bytes a second that a limited caller makes a node handle.** A write of 1 MiB is read and decoded before it is refused, and one that is admitted is logged, flushed and compacted.
The heap stood at its limit of 192 MiB. In a trace of 2 s the collector ran 19 times, marked for 1.2 s, and stopped the world for 0.23 s.

A pause after each refusal, which held refused bytes to 16 MiB a second, was not enough. The time that it freed went to admitted writes. It is the commit "trial: pause a limited caller's stream after a refusal", on a branch.

| | as it is | with the pause |
| --- | --- | --- |
| `seam_wait_seconds` for the CPU, the disk and the network | 0.19, 0.21, 0.13 | 0.07, 0.03, 0.08 |
| requests shed, in about 35 and 45 s | 188,000 | 63,000 |
| sent to peers in that time | 123 MB | 395 MB |
| times that status named an unavailable range | 17 of 19 | 13 of 17 |

The next thing to try is that pause together with a rate for a limited caller's admitted bytes, which falls as the node's waits grow.
`TestRangesStayAvailableBesideSlowScansAmongLargeWrites` shows the bug, and is expected to fail.

## It did not outlast the flood

`intruder` failed with the seed 868891013, and its report was read as four ranges that stayed unavailable for a minute after the flood. That would be another bug, but it was a misreading.
The minute is that for which the fault `wipe` waits until the cluster is whole, and the attack goes on meanwhile. By the history it lasted from 133 s to 206 s.

| seconds | the others' operations in each | their median |
| --- | --- | --- |
| 200 to 205 | 29 to 47 | 0.4 to 1.6 s |
| 207 to 209 | 75 to 233 | 16 to 26 ms |
| 210 to 215 | 449 to 893 | 10 to 29 ms |

By 212 s every node had logged that all ranges were available. Merges went on ending throughout, ten of them by an abort.

## Pacing large requests

While a node's work waits for over 20 ms, a limited caller's sockets now rest after each large request (`rpc/pace.go`). The rest grows with that pressure, as a snapshot's does, up to half a second for each MiB.
It counts refused and admitted bytes alike, through frames and gRPC. The first 4 KiB of a request are free, so payments are never paced. Callers that may write every key are not paced at all.

Three nodes and the driver shared four cores of a busy machine, with their folders in memory. The attack ran alone for about 20 s, beside a storm's load. The builds alternated.

| | no attack | before | after |
| --- | --- | --- | --- |
| the others' operations | 11,443 | 2,813, 2,893, 3,052 | 4,953, 4,801, 5,132 |
| times that status named an unavailable range | 0 of 7 | 12 of 16 | 3 of 18 |

**The cost** falls on a limited caller that saturates the nodes by itself. One put values of 256 KiB from 32 goroutines for 5 s, and small ones beside them.

| | before | after |
| --- | --- | --- |
| MiB a second | 32, 46, 34 | 31, 37, 38 |
| its slowest small put, in seconds | 2.2, 0.9, 3.1 | 0.7, 0.4, 0.4 |

A long rest can also make its Go client give a connection up and dial again, as on a thin link.

`intruder` then passed with that seed, unchanged, in its one run on a trial build and its one on the final code. The others' round took 1.9 and 2.6 s during this attack, where it had taken about 9.

| also tried | result |
| --- | --- |
| Resting from 10 ms on, for up to a second a MiB | 6,325 operations in one run, and no range unavailable. But one value's rest would outlast a Go client's patience. |
| Counting each part of a batch too, against the attack "questions" | The others' round took 12, 14 and 10 s, against 14, 14 and 9. It was dropped. Why it did nothing was not traced. |

**What is left.** The others still lose over half their rate. The HTTP port is not paced, and nor are small requests that cost much.
The worst of those is "questions", which kept the others' round for 18 and 19 s in the two whole runs. The known issue and its test stay.

## Pacing sooner, and pacing scans

These are runs of the expected failure, which passes only if status names no unavailable range in 20 s. The machine was busier for the last row.

| | runs that passed |
| --- | --- |
| as it is | 0 of 3 |
| rests from 5 ms on, four times as steep, up to a second a MiB | 1 of 3 |
| each scan counts as a request of 32 KiB | 0 of 3 |
| that, with rests from 5 ms on and four times as steep | 3 of 3 |
| the same from 10 ms on | 0 of 4 |

None was kept. The one that passed would hold an honest limited caller to about 3 MiB a second whenever the node's work waits for 10 ms, and three runs do not show it to be a cure.
The pace goes by the node's pressure, whoever causes that. The next thing to try is to pace by the caller's own share of it.

## A pace that remembers

A caller's rests end as soon as they have lowered the pressure, so its flood comes back at once. In this attempt each caller kept the highest price that it had lately paid for a MiB, which fell to nothing over 10 s.
The expected failure passed 0 of 3 runs, each with one range unavailable within 8 s. It was not kept.

## A price that follows the caller's own rate

In this attempt a caller's price for a MiB doubled in each tenth of a second in which it sent over 1 MiB a second while the node's work waited for 10 ms, up to a second. Otherwise it fell by 3%. Each scan counted as 32 KiB.
The expected failure passed 0 of 3 runs, each with one range unavailable. Compilers and other tests shared those cores, so the runs say little. It was not kept.
