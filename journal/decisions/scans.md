# Linearizable scans

A current scan of several ranges visits each range twice, and the second visit proves from the order of the range's log that
nothing was written between the two. Ranges that are being written to are fenced meanwhile, which only makes that proof
succeed: no answer depends on the fence. The older scan, which needs no fence and is not linearizable, stays as the snapshot scan.

## The problem

A scan used to ask each leader for its timestamp, `last`, and read every range at the largest. That misses no write that was
acknowledged before it began. But while it runs, a debit can land above that timestamp on one range, and the credit that follows
it can land below on another. The scan then shows the credit alone.

A review found this with no faults at all. One caller wrote `a` and then `z`, and a bystander read 5 ms ahead of the clock, which
pushed one range's time ahead. With the fix taken out, 199 of 801 scans in 5 s show `z` ahead of `a`. With it, none of 856 do.

Neither the simulator nor the outside checker could have seen it. Both judged each key alone, and each key alone was right.

## The options

None of those that lost was built, so they have no numbers.

| Option | Why not |
| --- | --- |
| Trust the clocks, and wait out their error | No promise may depend on a clock. |
| One source of timestamps for the cluster | Every write would wait for it, to serve the few requests that are scans. |
| Visit twice, and try again until nothing changed | It is right, and never finishes under steady writes. It is what a scan of quiet ranges still does. |
| Locks in the log | Each range would take two entries before its writers could go on, and a dead caller's locks would need recovery. |
| Trust the leader's memory that its fence held | Every way to lose it (an election, a split, a merge, a paused process) would be a way to give a wrong answer. |

Some write has to wait. Callers can order their writes through channels that Seam never sees, so no message between ranges can tell
them apart. What is left to choose is how long it waits, and that nothing else rests on the waiting.

## What Seam does

1. **Look.** Each leader gives its `last`, when it was last written to, and how long its writers should be left alone. This also finds
   the routes and waits out elections, while nothing is held.
2. **Fence** the ranges written to in the last 5 s, or all of them if that is a quarter or more, or if an attempt has failed. The leader
   stops proposing writes, and gives its `last` once those under way have been applied.
3. **Seal** every range at the largest `last`. The leader proposes an empty entry that raises `last`, and lets the waiting writes follow it
   at once. Applying the entry shows whether any write came since the visit before.

If no seal finds a write, then each range's writes at or below the timestamp were applied before the seals were sent, and all the others
are committed after. So the span really was in that state. The data is read afterwards, from history, and nothing is held between pages.
After 16 attempts the scan fails with an error that names the snapshot scan.

The first two steps are not confirmed by a majority. If a deposed leader answers, its `last` is too low, and the seal finds the writes that
it missed. A range that is already at the timestamp and unchanged needs no entry, so scanning a quiet span again writes nothing.

To know when it was last written to, a range would have to note every write. It notes the opposite: the run of entries that only raised `last`.
Any write makes that note out of date, so the path of a write gained only the test for a fence.

## What it costs

`scripts/scanload` writes 2,000 times a second, evenly over the ranges, while callers scan them all without a pause. Three nodes and the
callers shared three cores of a busy machine, with the data in memory (`/dev/shm`). Each figure is from one run of 5 s, in milliseconds.

| Ranges, scanners | Write p99, no scans | With snapshot scans | With current scans | Their p99.9 | Current scan, p50 and p99 | Snapshot scan, p50 |
| --- | --- | --- | --- | --- | --- | --- |
| 8, 1 | 2.6 | 4.6 | 3.7 | 8.6 | 4.0, 7.3 | 3.9 |
| 8, 8 | 2.1 | 7.6 | 9.2 | 12.7 | 10, 129 | 6.5 |
| 100, 1 | 3.3 | 8.9 | 7.7 | 11.1 | 26, 37 | 26 |
| 1,000, 1 | 5.8 | 22.6 | 21.3 | 31.6 | 237, 879 | 206 |

No scan or write failed. Up to 100 ranges the writers stay within the main job's limits, 10 ms at p99 and 50 ms at p99.9. **At 1,000 they
miss the first**, under either kind of scan: both raise every range with an entry, and that takes these three cores. On the machine's shared
disk the writers' p99 was 9 to 21 ms with no scans at all, so those runs show nothing about the limit.

With ranges of 8 KiB under the ledger at 1,500 operations a second, about 1,800 ranges merged up to 45 times a second. Scans of the whole
keyspace, by `seam scan` and `etcdctl` in turn, all succeeded (28 of 28), most in 0.4 to 1.4 s. The ledger's write p99 was then 109 ms.
That run was before the seals were spread out. In two later ones it was 76 and 51 ms, and again no scan failed. The slowest took 8 s, while loading split
1,800 ranges; apart from loading, the first attempt succeeded in all seven scans that were traced.

## On a slow machine

A range rests from fences for a hundred times whatever its writers waited beyond 5 ms, up to a second, which keeps long waits out of their 99th percentile.
But a fence cannot be briefer than a commit. On starved cores every scan cost the full second, to protect a limit that the writers missed anyway.

So each leader now notes how long its slower commits take. Up to 4 ms nothing changes. At n times that, a wait n times as long is tolerable, and the rest for a longer
one falls with the cube of n. It is never shorter than the wait, so writers have at least half the time. A fence also holds for at least four such commits.

These are runs of `scripts/scanload` for 4 s each, on a shared machine, in milliseconds. The starved ones have three nodes, the callers and some busy loops on one core,
and 500 writes a second. The others have three cores and 2,000, and were run twice before the change. No scan or write failed.

| Machine, ranges, scanners | Scans before | After | Scan p99 before | After | Write p99 before | After | With no scans |
| --- | --- | --- | --- | --- | --- | --- | --- |
| starved by 3 loops, 16, 4 | 25 | 306 | 1,067 | 138 | 32 | 40 | 31 to 43 |
| starved by 6 loops, 50, 4 | 23 | 80 | 1,095 | 286 | 63 | 95 | 33 to 41 |
| in memory, 8, 4 | 1,746 and 2,879 | 1,576 | 18 and 11 | 22 | 8.1 and 5.0 | 9.0 | 3.0 to 3.4 |
| in memory, 100, 1 | 141 and 177 | 160 | 38 and 190 | 38 | 8.4 and 8.2 | 7.7 | 2.5 to 4.2 |
| on disk, 8, 4 | 1,869 and 1,092 | 1,157 | 17 and 53 | 82 | 7.6 and 11.3 | 11.5 | 3.7 to 5.1 |

Starved writers pay for it: with 50 ranges their median went from 12 to 41 ms. On three cores the difference is within that between runs, and with four scanners on
disk the writers are about at their limit either way. The first try only raised the tolerable wait to two commits. That gave 127 scans in the first row, with a p99 of 830 ms,
since the one range that waited a little longer still set everyone's rest.

## What went wrong on the way

- **A merge looked like a write.** It takes the larger `last`, so one half's seal would always fail, and a wide scan could not finish
  during archival. A merged range now remembers when each of its parts was last written to.
- **Seals can get in each other's way.** A thousand entries were proposed at once, ahead of the requests that lift the other fences. A seal now
  lifts its fence at once, and puts off its entry by up to 0.1 ms for each seal before it, unless a write comes. At 1,000 ranges the writers'
  p99 was 54 ms before and 46 ms after, on the shared disk, which is within the noise between runs.
- **Scans that overlap could keep writers waiting for ever.** Queueing their fences would deadlock across ranges. So a scan waits at the look,
  where it holds nothing, and all who wait are told the same moment to begin.
- **I first meant a fence to answer without waiting for the writes under way.** They have begun, so it seemed that the scan could include them. But
  a get that starts after another range's next write could still miss them, and no order fits all four. The oracle now checks for such cycles.
- **Moving the scan's logic out of the client broke its routing.** A follower's answer was taken for a leader's, and the client then held the wrong
  leader against every correction. The etcd model test caught it; the simulator could not, since it routes in its own way.

## How it is tested

Given each key's versions in order, a read must follow the versions that it saw and precede those that replaced them. One pass over that graph
decides whether every operation can be given an instant between its call and its return (`internal/testing/checker/precedence`). The simulator's oracle
and the outside checker both use it, and both workloads now write keys in turn, behind a read ahead of the clock, while they scan.

With the fix taken out (the mutant `scan-fixed`), 44 of the first 100 seeds fail, and the first is seed 5. A storm of 25 s on real processes, with
pauses as its only fault, failed the check `across-keys` at the first try.

## What is left

- In a cluster of hundreds of nodes, current scans of everything [are shared, and still take seconds](../runs/fleet.md#scans-of-everything-stopped-all-writes).
  Callers should ask for snapshots. The etcd API has no such option, only `serializable`.
- A fence stops the writes of a whole range, even if the span covers only a part of it.
- The rest between fences is kept by the callers. One that ignores it can keep a range's writes waiting a second at a time.

The project's own callers need no more than a snapshot. The ledger's archival and its checks read spans that are no longer written to. `seam check` reads
one range at a time, and a span delete counts its keys in history.
