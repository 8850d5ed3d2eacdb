# One frame for each peer

A worker sends each peer one frame of numbered appends. The answer and the notice of the commit are runs of those numbers (R40).
A write sets no timer and makes no new view, and a worker is woken only when somebody waits for it.

With 8,000 ranges an op costs about a tenth less for it. **That is far from a throwaway prototype**, whose Raft and sockets took 3 µs an op.

## The problem

Among thousands of ranges nearly every write is alone in its entry. A write took 4.5 messages, and its three replicas were visited about 17 times:
for the request, the append, each sync, each acknowledgement, the notice, and the timers behind those. Each visit fetched some 55 cache lines from a dozen objects.
In a profile of 4,000 ranges at saturation, the workers and the peers' sockets took about half of all the time, leaving out evaluation.

## The protocol

1. **One cumulative number each way**, as in the prototype. It is safe only over a connection that loses nothing, and needs lists of exceptions for refusals
   and for ranges that commit late. In the model it counts an entry that the follower never had. Not built.
2. **Packed messages with no numbers.** They need no state, but each still costs a lookup, and each range keeps its timers. Not built.
3. **Numbered appends, and runs of numbers.** A run is as short as a cumulative number while all is well, and an exception is only a gap.
   Each number is taken as the message of plain Raft that it stands for, by the same code, so no rule of Raft changes. Both ends keep a list in order of time,
   whose head is the only timer. Seam does this.

Tests see a frame as its messages, and the simulator packs again what its rules leave. So every script, fault and audit reached frames unchanged.
`model/links` searches two ranges on one link, and finds a violation without each of ten guards. With them all it finds none in 362,000 states of two appends and two faults, nor in 31 million of three. It leaves elections to `model/recovery`.

Reads are still confirmed by a list of claims, in one question for each peer. One counter of a store's votes would replace the list, but every split,
merge or election there would spoil it for all ranges, and archival merges several a second. Not built.

## What each part gains

On a quiet 32-core machine: three nodes of 8 cores, a million accounts in 8,000 ranges, 400,000 ops/s for 10 s, with archival and no faults. The light load is
5,000 ops/s on 500 ranges. Both had the view that advances in place, and neither had the new buffers or the compiler's profile. The host kept the processors waiting for 0.5 to 3.6 s a run.

| three runs each, in turns | before | frames, one object and fewer wake-ups |
| --- | --- | --- |
| CPU µs an op | 41.5, 43.2, 43.7 | 39.6, 37.1, 39.8 |
| of that, taking inputs: messages, syncs, calls and timers | 5.8, 6.7, 6.9 | 3.6, 3.3, 3.8 |
| sending to peers | 4.0, 4.3, 4.2 | 3.2, 3.4, 3.5 |
| bytes allocated an op | 1,254, 1,232, 1,255 | 969, 964, 995 |
| write p99, ms | 389, 55, 42 | 60, 32, 58 |
| light load: CPU µs an op | 446, 439, 461 | 408, 431, 415 |
| light load: write p50, ms | 1.27, 1.24, 1.38 | 1.30, 1.47, 1.31 |

The parts were told apart only on a shared machine, whose speed drifted by a third. So the small ones are from two clusters that ran at once on the same three cores.

| part | load | CPU µs an op without | with |
| --- | --- | --- | --- |
| the view advances in place | 25,000 ops/s, 4,000 ranges | 57.5, 57.3 | 56.0, 56.0 |
| frames, and no timers | the same | 57.8, 57.8 | 56.3, 53.2 |
| Raft's state in the replica's own object, and less prefetched | the same | 54.4, 57.5 | 54.6, 55.2 |
| fewer wake-ups, and one batch for each sync | 3,000 ops/s, 200 ranges | 324, 299 | 317, 284 |
| the reader runs the round | the same | 266, 249 | 259, 235 |

## Who reads the sockets

At a light load three fifths of the time is the kernel's, and most of the rest follows a wake-up.

1. **Workers that poll their own sockets**, as in the prototype. Go's poller wakes a thread for every socket that it knows, and TLS and relays need it. A worker that is
   stuck would also stop reading heartbeats. Not built.
2. **The reader runs the round** of a worker that is idle and whose rounds are short. It is the same hand-off saved, with no polling. A round can hang, so only one
   reader does it at a time, and the session's timer gives the socket a new one. Seam does this for peers.
3. **The same for clients' readers.** In two runs at 4,000 ops/s it cost 226 and 176 µs an op, against 244 and 218 for peers alone, and 262 and 285 for neither.
   But a client's reads would wait behind a round that waits for the disk, with no second link to turn to.
4. **Frames that wait for the sync under way**, and leave with its acknowledgements. That is one write to a peer for each sync, but adds nearly a sync to each write. It was not timed.

The trial of 2 to 4 is "store: try rounds on the sockets' readers, and frames that wait for the sync", which is in the history and not in the product.

## What is left

At 400,000 ops/s the workers still take 14 µs an op. Evaluation is 2.5 of that, their own writes to sockets 2, and waiting for prefetched memory about 2.
The rest is admission, decoding, the progress record and the answer, each a few cache misses for each replica. Confirming reads takes about 2.5 µs more,
mostly in system calls, since a round begins as soon as the last is answered. Pacing those rounds needs a timer finer than Go's, or callers that wait for each other would stall.

## What went wrong

- We expected the messages themselves to be most of the cost. At saturation on single cores the gain looked like a third. On eight cores a node, where
  rounds are small and move between cores, it was a tenth.
- With fewer batches on a quiet link, a node that stuttered was found later: in 16 seeds it was first avoided after 1.2 to 4.2 s, against 1.2 to 1.8.
  A peer's first timed batch stood for all until the next answer, and it was seldom the one that met the pause. The slowest now does, and the time is 1.2 to 1.8 s again.
- Taking the address of a field loads from its object, to check for nil. So a prefetch waited for the very line that it was to fetch, until the code made that check itself.
