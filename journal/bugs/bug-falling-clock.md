# The client's clock fell when a paused node resumed

**How it showed.** With a busy client polling `Now`, and a node paused for 3 s, `Now` fell by up to 3 s as the node resumed. A read at
that time missed writes that the same client had seen acknowledged.

**Cause.** Each answer carries the node's reading of the cluster's clock, and the client believed the last one to arrive. A node that is
paused between stamping an answer and sending it delivers a reading that is as old as the pause. Nothing tied `Now` to commit timestamps either.

| option | |
| --- | --- |
| keep the highest offset for ever | A cluster whose clocks are set back refuses every later write, as born ahead of the clock. |
| only clamp what `Now` returns | An idle client whose last reading was the stale one stays 3 s behind. |
| lower the offset only on proof, and clamp `Now` | chosen |

**Fix.** A reading was taken between the sending of a request that it answers and its own arrival. The offset falls only if it lies above that
whole interval. Writes are born at that estimate. `Now` is the estimate, but no lower than any timestamp that the client was given or that `Now` returned.
A new client asks a node before its first `Now`, which used to be the machine's clock and could fall at the first answer.

The cost: after a cluster's clocks are set back, an old client's `Now` stands still until they have caught up.

**Tests.** The four in `client/clock_test.go`. Each failed before the fix.
