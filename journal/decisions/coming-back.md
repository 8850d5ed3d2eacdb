# Coming back under the full load

## The problem

With 60 million accounts at 550,000 ops/s, a restart was followed by [three minutes of overload](../runs/whole-job.md#sixty-million-accounts). That run left no record of the nodes.

## A second run

    bench/job.sh full --duration 101s --faults restart --fault-every 135s --fault-for 5s --timeline 5s

This was on a quiet 32-core machine, whose processors waited 5 s for the host. Of the changes since ebed4e26 it had only [the cuts at leaps](sharing-the-disk.md). No request failed, and no answer was wrong.
The write p99 was 423 ms, mostly from the first 16 s. An op took 34.5 µs.

| seconds | | write p99 of the median second, in each 5 s | cores of the first node; of each other | the first node's rounds, ms |
| --- | --- | --- | --- | --- |
| 0 to 16 | the load's compactions go on, and syncs take up to 38 ms | 99, 295, 468 | 5.2 to 6.8; 7 | 28 to 53 |
| 16 to 42 | calm | 17, 19, 22, 15, 16 | 6.6; 6.6 | 2 |
| 42 to 64 | the first node is drained, and away | 40, 57, 13, 48 | 0; 7 | |
| 64 to 79 | it catches up from the logs | 42, 49, 30 | 7 to 3.9; 7.3 | **1,632, 2,462, 341** |
| 79 to 95 | it takes 2 to 7 snapshots a second | 38, **96, 142** | **4.3**; 7.4 | 8, 8, 1 |
| 95 to 100 | it has leaders again | 22 | 5.6; 7.1 | 2 |

**It did not collapse, and nor did any smaller model.** So the causes below are inferred from runs that went only part of the way.
Two nodes have almost nothing to spare when they lead everything, and three things made that last or made it worse:

1. **A loop.** Overworked leaders slow their snapshots, to as little as a sixteenth. The returned node counts as lagging while any comes, and a lagging node got no leaders. So it idled, and the others stayed overworked.
2. **Rounds of seconds.** It applied all its backlogs at once. It was then avoided as slow.
3. **One node was left with everything.** In the model, the busier of the two was avoided as well, and gave all its leaders to the other. That would explain the first run's seconds at under 300,000 ops/s.

## The changes, each by itself

The model has three nodes of one core and 512 MiB on a shared machine, and 2.5 million accounts in 340 ranges. The commit "trial: turn single changes off, to measure each", on a branch, has the switches.
Later runs of a series had more data. These are one or two runs each, and their p99s are noisy.

| change | conditions | without | with |
| --- | --- | --- | --- |
| Backlogs take turns, 256 entries to a round. | 66,000 ops/s, away for 15 s | rounds of 517 ms; leaders back after 30 s; write p99 77 | 8 ms; 20 s; 55 |
| A lagging store gets leaders from one whose waits are 1 ms longer. | the same | leaders back after 20 s; write p99 116 | 20 s; 55 |
| A store stands in for two only if it is three times quicker. | | seen once in three runs | only a unit test |
| When room is short, a log that can serve nobody goes first. | 34,000 ops/s, away for 22 s, 48 MiB of logs | 216, 245 snapshots | 207, 187 |
| A snapshot's chunk is made in a reused buffer. | a refill | its growth was 71% of a sender's garbage | not profiled again |
| A digest goes in steps, so that it gives way to requests. | | one step for a range of any size | not measured |

The second row's difference is probably noise: in both runs the node was still avoided for 10 s, for rounds of 8 to 12 ms, and that decided. Not judging a store while it first catches up is the next thing to try.

A view that stayed open kept whole write buffers, outside `node.memory`: up to 144 waiting digests, and the snapshots, could each have their own. Once a buffer is in the tables, such a view now gets a copy of its own part (`mvcc/linger.go`).

## At full size, with all the changes

These three runs of 72d10b79 followed each other on one ledger, with `--keep`. That build also has more workers, and other changes. No answer was wrong.

| flags of `job.sh full` | waited for the host | write p50, p99, p99.9, longest | each 5 s: the write p99 of the median second |
| --- | --- | --- | --- |
| `--duration 126s --faults restart --fault-every 135s --fault-for 5s -- --settle 10s` | **1,359 s** | 5,530, 15,262, 18,498, 21,004 | 45 32 56 87 85 282 1,436, and then about 5,000 to 20,000 |
| `--rates 330000 --duration 52s --faults kill --fault-every 60s` | 36 s | 4.1, 20.7, 391, 711 | 9 7 8 12 14 11 11 7 7 7 |
| `--rates 330000 --duration 42s --faults pause --fault-every 60s --fault-for 5s` | 6 s | 3.3, 10.3, 28.8, 254 | 8 8 11 7 9 11 8 7 |

**The first collapsed, and 11.6 million requests failed.** Its host was starved, and some syncs took hundreds of milliseconds. The drain was refused, so no node was restarted. It says nothing of the changes, but shows two faults that remain:

- One node led nothing for the first 84 s, while the others were overworked. It had probably been avoided during the load, and a probation does not end when the others need help.
- From 95 to 105 s each node used 1.5 cores, and its rounds took under a millisecond or so, yet requests were 13 s late. So the driver or the client is slow to get out of a deep backlog. That was not profiled.

The second is [now mended](../bugs/bug-retries-of-a-backlog.md#plain-calls). For the first, a probation now ends after 3 s in which the peers' work waits 5 ms or more,
if the store's last slow waits would not be slow beside theirs. That has only a unit test.

At 330,000 ops/s both faults came at 20 s, and no request failed. The killed node was ready 6.2 s after its start, had rounds of 10 ms, and led again about 25 s after the kill.
While it caught up, the worst second had a p99 of 23 ms. So the target, of 10 from 2 s on, is missed. Each run also had a second of over 100 ms at its start, with empty caches.

## What did not help, and wrong guesses

- **Counting a store as lagging while it is refilled.** At 20,000 ops/s the write p99 was 15.3 ms against 16.2. It is 6 ms before a refill, and 11 to 22 during one either way. So **a refill still breaks the p99** on such small nodes. The digests that follow each snapshot were 7% of a sender's CPU over a whole run.
- I expected thousands of snapshots, from logs over their budget. An absence of 20 s caused about 80.
- I expected each install to force a flush. A replica that needs a snapshot applies nothing, so one flush serves them all.
- Cold caches did no visible harm once the leaders were back.
