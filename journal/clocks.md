# What a clock that jumps should cost

No answer depends on a clock, but a read at a timestamp is refused if that looks too old or too new. In the drill `clocks`, 15% of the follower reads were refused (15.4% when I ran it again).

**Why.** The cluster's clock was the median of three, so it ignored one machine's jump and followed two. The ledger reads at timestamps that it was given
2 to 5 s before. From the code, three things then go wrong:

1. **Forwards:** those timestamps are suddenly an hour old, and refused although the data is there. Leaders then raise their horizons, which drops the
   history, and the request IDs of that hour, before their time.
2. **Backwards:** a timestamp from one range is an hour in the future for any other whose `last` is lower.
3. **Forwards and back** is the second case for a whole hour, since timestamps never fall. The drill ends 6 s into it, and so hid most of the cost.

**A clock that never goes back** would cure the last two. But one mistake would then put the cluster ahead for good, and a caller who reads at its own
wall clock would be told that that is too old. It was not built.

**What was built** (`peers/clock.go`):

- Each batch already carries its sender's wall and monotonic clocks, so a jump can be seen exactly. For ten minutes, a clock that has jumped counts as a vote for the
  time so far, unless all the clocks agree. My first thought was to take its vote away. Then one node that restarted with a wrong clock would have ruled two that had just been put right.
- When the cluster's clock does leap forwards, history and request IDs go on ageing by the monotonic clock.
- When it is set back, a timestamp up to the latest that it ever showed is not "in the future". The read raises the range's `last`, as any read ahead of it does (R1).

The first alone would pass `clocks`, and leave it testing nothing else. So `clocks-all` moves all three clocks at once, and both now fail if 1% of the follower reads are refused.
Both answered 100.00%.

**What remains.** A node that restarts forgets the latest time and whom it doubted. After an hour forwards and back, a range that was written meanwhile has timestamps an hour ahead,
and keeps its history until the clock has caught up.
