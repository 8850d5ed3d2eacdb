# One frame for each peer

A worker sends each peer one frame of numbered appends. The answer and the notice of the commit are runs of those numbers (R40).

## The problem

Among thousands of ranges nearly every write is alone in its entry. A write took 4.5 messages, and its three replicas were visited about 17 times:
for the request, the append, each sync, each acknowledgement, the notice, and the timers behind those. Each visit fetched some 55 cache lines from a dozen objects.
In a profile of 4,000 ranges at saturation, that was about half of all the time.

## The options

1. **One cumulative number each way**, as in the probe. It is safe only over a connection that loses nothing, and needs lists of exceptions for refusals
   and for ranges that commit late. The model loses a write with it as soon as one frame is lost. Not built.
2. **Packed messages with no numbers.** They need no state, but each still costs a lookup, and each range keeps its timers. Not built.
3. **Numbered appends, and runs of numbers.** A run is as short as a cumulative number while all is well, and an exception is only a gap.
   Each number is taken as the message of plain Raft that it stands for, by the same code, so no rule of Raft changes. Both ends keep a list in order of time,
   whose head is the only timer. Seam does this.

Tests see a frame as its messages, and the simulator packs again what its rules leave. So every script, fault and audit reached frames unchanged.

## What went wrong

With fewer batches on a quiet link, a node that stuttered was found later: in 16 seeds it was first avoided after 1.2 to 4.2 s, against 1.2 to 1.8.
A peer's first timed batch stood for all until the next answer, and it was seldom the one that met the pause. The slowest now does, and the time is 1.2 to 1.8 s again.
