# Idle nodes

An idle node costs about 2% of a core, among 18 or among 48. The aim is 1%, and is **missed**. Most of it is being woken by heartbeats.
[resting-peers.md](resting-peers.md) is later, and overturns two of the guesses below.

## Where it goes

48 processes on 4 cores, with 1,300 ranges. 35 s after they were made a node used 4.2%, and after 75 s it used 2.2%.

| of the 2.2% | |
| --- | --- |
| the runtime waking and parking threads | 41% |
| sending heartbeats, and receiving them | 14%, and 11% |
| the timers that watch each connection | 6% |
| the workers' rounds | 6% |
| gossip's facts | 5% |
| judging the whole cluster's health, for the log | 2% |

A store sends heartbeats to those that it shares a range with, which among 18 were 2 to 7, and for 40 s more to any that it has had to do with.
Balancing moves a range now and then for two minutes after a load, so it had about 14 peers at first. That does not grow with the cluster.

## What was changed

- **Each node judged every range, every 5 s.** That is small here, but it is the one part that grows with the square of the cluster: by proportion, 0.3% a node at 8,100 ranges.
  A range can only become unavailable while some store is silent, stalled or reports a trouble, so a node now looks at the stores first.
- **Periodic timers fall on one grid in each process**, so that they share a wake-up. Among 18 nodes, side by side with the version before, switches of thread went from 646 to 533 a second,
  and CPU from 2.56 to 2.38%. That is one run, and the second figure is within the noise.

## What was not

| Option | Why not |
| --- | --- |
| Every node sends its heartbeats at the same instant | It gains only where many processes share a machine. And it would line up the replicas' checkpoints, which now seldom coincide. |
| Half as many heartbeats between idle stores | A healthy echo can be three intervals old, and a peer is given up on at 800 ms. So failover would slow, or false alarms rise. |
| A heartbeat is answered at once, by the peer with the higher ID | It would halve the wake-ups, and is the next thing to try. It changes how delays and relays are judged, which needs storms of its own. |
