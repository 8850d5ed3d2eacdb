# A limited client's flood of large writes delays the others

This is fixed only in part: `intruder` still fails on a starved machine. It costs time and no data (P45).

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
