# Faults that last

When the link between two stores is cut, their batches go through a third store, below everything that knows about ranges. A store that its
peers cannot use is treated as silent and then dead, whatever gossip says. A full disk is no longer called sick, and takes from its reserve
the entries that its range cannot commit without.

## The problem

Every test healed its faults before it asked for progress. A review left them in place, and found ranges with a majority that stopped for good.

| fault | what stopped |
| --- | --- |
| The link between the two leaders of a merge | Nothing carried the Thaw, so the right range stayed frozen. |
| The link to the first range's leader | The other end got no range IDs, and could not split. |
| Any one link of three | A third of the etcd writes through either end failed. |
| A firewall on TCP, or a refused certificate | Gossip over UDP called the node live for ever. Nothing was rebuilt. Alone in a new zone, it kept a learner in every range, which stopped all splits. |
| A dead node, and a follower with no room | The follower refused one put, and deletes, reads and repair waited behind it. |
| A dead node, and a leader with no room | The follower shunned the "sick" leader, and could not win its vote with a shorter log. |

## A cut link

| option | verdict |
| --- | --- |
| Followers forward each kind of message to their leader | It needs a patch for each request and each answer, and the next message to be added would lack one. |
| Move every leader to the store that reaches both ends | All the load lands on one node of three. In a large cluster the two ends may share no range. |
| Tunnel whole connections through a third node | One mechanism for everything. But it lives in the transport, which the simulator does not run, and a stalled connection takes as long to notice as an election. |
| **Relay batches, and choose the way from the heartbeats** | The simulator runs it. It adds no byte to a batch while the link works. |

These were weighed by argument. Each batch already echoes the peer's clock; it now also says how far behind the newest *direct* reading is,
and through whom the newest came. A store that has had no echo for 300 ms sends heartbeats through each of its other peers in turn. It switches
only when a relayed one has proved 250 ms better than the direct link. Switching on mere lateness would double the traffic of an overloaded cluster. Heartbeats keep
trying the direct link, so it is used again as soon as it heals. Each direction decides for itself.

The etcd API uses an ordinary client, which speaks to other nodes over its own connections. When one of those fails, it asks the store
which way works, and tunnels through that node.

Two guesses were wrong.

- **Only a peer that answers directly can relay.** The simulator cut A to B, B to C and C to A. Nobody had such a peer, and every range stopped, though each message
  had a way. Silent peers are now tried when there are no others.
- **A relay need not mark what it passes on.** After a wipe, a batch for a node's old store went through its new one, and so to the same node again, for ever. The real
  transport refused that, but the simulator spun.

## A store that nobody can use

Stores already gossiped which peers they had just missed, but only for 15 s, and that could never make a store dead. A peer is now missed for as
long as it is watched and useless: silent on every way, never heard at all, or with a stalled disk. A node believes its own account, or that of two others.

Once the last replica has left such a store, nobody would watch it, it would pass for live, and it would be given replicas again. So whoever misses a store that gossip
still hears keeps trying it. A new node is found out only when it is first tried, so it may hold a learner for a few seconds.

This is a reason to repair and no more. It never makes a store *gone*.

## A full disk

"Sick" meant both a stalled disk and an exhausted one, but an exhausted store can vote, acknowledge deletes and even lead. It now has a health of its own.

Refusing every put before any follower is exhausted cannot be enough: the news takes a heartbeat to arrive, and a voter may reboot long after the third has been left
behind. So the leader marks its appends and snapshots when nothing commits without their receiver, and those may use the reserve, down to its last eighth. The
leader also stops taking data, which bounds what it can press on anybody. We considered stopping puts as soon as the needed disk is *full*, at twice the free space. That
would refuse writes during every rolling restart of a cluster with one such disk.

## How it is tested

The simulator's ordeals and the checker's `lasting-` faults do not heal until the cluster has served. With relaying in place and the full disk not yet mended, 6 of
the first 56 seeds stopped on a delete or a write that got no answer, the first at seed 26.

They found the ring of cuts above, and three more bugs. A leader whose round trips took over 500 ms was still trusted by its followers, whose
patience stretches with late echoes. But a current read gave up on its confirmation after 500 ms, so the range took writes and answered no current read (one seed in 1,000).
Reads now get the same slack.

A later run found a leader that wanted to hand over to a follower behind slow links. Each attempt paused the range for 400 ms, timed out, and was followed at once by
the next, for as long as the links were slow. The pause between attempts on one follower now doubles, up to 51 s.

The third was a moving target. A current read of an idle range first has `last` raised to within half of `history.keep`. When a commit took longer than that, `last`
was too old again by the time it applied. The read now judges it as of its own arrival, and waits for that entry as long as a write would.

With only slow nodes as the ordeal, 2 of 198 still failed: a read took longer than the simulated caller's 2 s, because a node a second away from all the others kept
its leaders. A store whose nearest peer is late now adds that to the delay that it gossips, and placement moves leaders off it as it does off a slow disk ([since replaced](slow-machines.md)).
The same seeds and 100 more then passed, with 254 such ordeals.
