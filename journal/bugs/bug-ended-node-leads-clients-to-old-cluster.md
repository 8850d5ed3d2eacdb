# An ended node sent clients to the old cluster, which took their writes

**Found by** the independent test of salvage.

**How it showed.** A rebooted survivor was salvaged. The two lost disks turned up and were started beside it, as the manual advises. A Go client that knew only the ended node learned of them from it, and they acknowledged a write.
It showed without a reboot too, if the ended node shared no range with them.

**The cause.** An ended node still answered questions about routes. And its peers took its word only if their ranges had recorded its incarnation, since ending on the word of a stray copy cannot be undone.

**The fix.** An ended node names no route and no node, and a client that finds nobody else is refused at once. The node also gossips that it has ended. While its peers hear that, they refuse clients, unless they know it to be an old copy.
They do not end, so stopping it undoes the refusal.

| other options | why not |
| --- | --- |
| Only hide the routes | Clients usually have every node among their endpoints, and would still write to the old cluster. |
| End on the word of any node | The salvage of one stray copy would end a cluster in use for good. |

**What it cost.** Originals cannot tell an old copy that nobody heard get further from their peer's real disk after a reboot. If such a copy is salvaged and left running in their cluster, they wait until it is stopped.

**The tests** are `TestLostDisksThatTurnUpBesideAnEndedNodeServeNobody`, and `TestSalvageOfACopyDoesNotEndItsOriginals` for both kinds of copy.
