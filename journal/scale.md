# What broke at 300 servers

The figures are from rented virtual machines, described in [docs/scale.md](../docs/scale.md). They are noisy, and each
row is one run.

## A new cluster took its load on three nodes

Every range begins on the three founders, and a split leaves both halves where they were. Loading 60 million accounts
into 300 empty servers therefore ran at the speed of three. That much was expected to last some seconds. It lasted
minutes: the ranges being filled were the last to leave.

A store started no move while 32 snapshots were queued, and the queue was always full of finished, idle ranges, which
outnumber the busy ones. And a range that jumps needs three snapshots, of which the crowded leader often sent all.

| | after 55-75 s | the load took |
| --- | --- | --- |
| 3d9973d | 22% at 75 s; the busiest store had 1,246 replicas | stopped at 28%, after 90 s |
| 0dd5fe1: busy ranges may queue deeper and jump sooner; the new replica leads, and sends the other two | 38% at 55 s | about 165 s |
| 7fef6fb: a lagging store sheds too (below); 20 drivers, not 10 | 63% at 55 s | about 110 s |

The percentages are one driver's. The last row changed two things, so neither has the credit alone.

## The founders lagged, and so were never relieved

Traffic then began while the founders still held four times their share, each for 260 peers, so with no batching. Two of
them fell behind. A range with a lagging member counted as unsettled, to keep leaders off a store that is catching up,
and an unsettled range does not move. So the overload held its own cause in place. Writes timed out for a minute, and
about 80,000 requests failed.

Lagging now only keeps leadership away. It holds up a move only if the store has no surplus
(`TestLaggingStoreShedsReplicasAndTakesNoLeader`). The later runs also waited 45 to 90 s after loading (`--settle`), so
they do not show how a cluster with the fix takes full traffic while it is still spreading.

## Stalls of 200 ms

On four machines, p99 jumped from 8 ms to 200-240 ms in the seconds when snapshots flowed. The kernels had counted
thousands of retransmission timeouts each, and one had dropped 11,376 packets at its tunnel. Linux waits at least 200 ms
before it resends the last packet of a burst, and nearly every packet of a request is the last of its burst.

Since Linux 6.15 a socket may choose a lower minimum, and `internal/socket` asks for 20 ms. **The gain is not shown.** I
ran three clusters of 12 with it and three without, at once, at 66,000 requests a second. Write p99 was 75, 143 and 214 ms
with, and 87, 2,232 and 42 ms without. Those machines lost almost no packets, and differed sevenfold in speed, which drowned
everything else. It stays on the kernel's arithmetic alone. Older kernels ignore it.

## Small batches: what limits the full job

Three servers reach 51,000 requests a second each, because every round carries hundreds. At 300 servers each gets 1,800
a second, spread over 17 to 25 peers and 20 drivers, so nearly every request has packets of its own, and each machine
flushed its disk 1,300 times a second. A server then spends about 260 us of CPU on a request, and a machine as much
again in its kernel, its tunnel and its virtual disk. The machines were 75-93% busy, and their bare round trip rose from
2 ms to 6, with a p99 of 41.

A profile of such a server has no peak: a fifth is system calls, a tenth the scheduler. What would help is fewer packets.
Neither of these was built:

- Ask one follower to confirm a current read, and the other only if it is late. By count, that is 16% of all messages.
- Use one connection for both directions between two stores, so that TCP's acknowledgements ride on the answers.

## The slowest machines set the p99

Of 100 machines, five or six were always several times slower than the rest. Their servers took 60-130 ms for a write
where the median took 12, and with 1% of the leaders each, they are the p99. Seam moves leaders off a store that is
stalled or catching up, but not off one that is merely slow. I looked for a local signal. Timers were late by 0.7-1.8 ms
on the slow machines and 0.2-1.3 ms on others, which does not tell them apart. It would take comparing round trips among
peers. Not built.

## 2,777 wrong answers that were my own

One full run reported wrong answers from its start. I had wiped the servers and founded a new cluster at the same
addresses while the last run's drivers, with the same seed, were still retrying. They wrote into the new cluster. The
foreign versions date from the second in which it was founded, six seconds before the new drivers started. That run is
void, and was repeated with another seed.

It does show a gap: a client does not notice that the cluster behind its addresses has been replaced.

## Open: 5,000 tiny ranges on three of 1,008 nodes

With the storm's settings, ranges split far faster than they leave the founders, and the promise check failed on time
limits ([docs/scale.md](../docs/scale.md) has the figures). The logs show two things, and neither is fixed:

- The founders shed about 20 replicas a second between them, though each was a few KiB. One follower had fallen behind
  logs of 16 entries, and the leaders' queues were also serving its snapshots: 1,256 installed, and 2,645 refused.
- Repair is not paced. When a founder was taken for dead, its ranges all added a learner within moments, and one leader
  then did nothing but promote them, 1,511 in one minute. A range with a learner cannot split or merge, and wakes
  ten times a second. The backlog that paces balancing would not pace this, as a snapshot is offered only once the learner
  has answered. A count of the ranges with a learner would.

A scan of everything timed out meanwhile, after 6 s, and its last error was a redirect. I did not find out whether that was
only the overload.

## Open: stalls of seconds in the full job

In the last full run, write p99 rose to 2-10 s for every driver at once at 50, 280 and 370 s, and requests failed. Only the
house account is common to all drivers and over 1% of writes. The run before it had failed writes with "too many writes"
from two ranges, and unanswered ones from a server on one of the slowest machines. I guess that a hot range was led from
such a machine, or was being moved. I kept no server logs, so it is only a guess.

## Suspects that were innocent

- Heartbeats. At 300 servers the ring kept the median store to 16-25 peers once it was balanced.
- Range IDs from the first range. They come 256 at a time, and 9,200 splits never showed a wait for them, though I did
  not time it apart.
