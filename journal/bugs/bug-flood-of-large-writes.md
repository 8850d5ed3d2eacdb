# A limited client's flood of large writes delays the others

This is open, as the known issue `flood-of-large-writes`. It costs time and no data (P45).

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
A fix probably has to bound the bytes that a certificate may send in a second, before they are read.

**The test.** `TestLargeWritesOfALimitedCallerAreNotAheadOfAnothersPut` is the expected failure, and shows only that turns take no notice of bytes. The rest is shown by `intruder` on four cores, if `wipe` is dealt during that attack. The scenario is unchanged.
