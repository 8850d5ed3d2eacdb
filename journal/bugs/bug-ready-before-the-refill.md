# A node was ready before it was refilled

**Who found it.** The independent test of replication and membership, on real processes.

**How it showed.** Nodes were rebooted in turn, each once `/readyz` passed on the last. The first came back empty or damaged, and was ready at once. After the second reboot, 19 of 30 ranges waited for the lost store for good.
A node that was merely far behind was ready too, so the next restart stalled writes.

**The cause.** Readiness asked only whether the ranges that name the store had recorded its incarnation. None names a new store, and a process that only restarts needs no record.

**The fix** (`node/ready.go`). After each start, the leader of each range in which the store votes must confirm that it is up to date. A new store waits until every range has all its voters, up to date and answering.
That it is new is kept in `PEERS` until then, so a restart in the midst changes nothing. A damaged store is not ready.

| other options | why not |
| --- | --- |
| Wait for the store that had this address | A pod or a machine may come back at another. |
| Be ready only while every range is whole | One node's death would take all the others from their load balancer. So a range is not asked again once it has confirmed, and one that has stopped does not hold back an old store. |
| Go by the leaders alone | This was tried. A node that was killed, damaged and restarted within half a second was ready, since its leader had yet to miss the old store. So a new store also calls each voter. |

**A bug of this fix.** The independent test of the fixes found that a node which cannot dial its own advertised address, as behind a NAT, never got ready. A node now puts all its own questions to its listener, and reaches a peer through a relay where its store does.
`TestNodeThatCannotDialItsOwnAddressGetsReady` shows the first. A firewall that keeps a node from its own listener still keeps it unready.

**The tests.** `TestNodeWithANewStoreIsReadyOnlyOnceTheNextMayReboot`, `TestNodeThatIsFarBehindIsReadyOnlyOnceItHasCaughtUp` and `TestNodesStayReadyWhenAnotherDies`.

**The cost.** A start makes one current read of each of the node's ranges. A node that is added while another is down or behind is not ready until that is repaired. One that restarts beside a range with no majority takes 8 s to get ready.
