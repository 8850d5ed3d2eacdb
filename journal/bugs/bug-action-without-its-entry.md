# An administrator's action went ahead though no other node had its entry

**Found by** the fixer of [entries that were lost with a disk](bug-audit-entry-lost-with-a-disk.md), who left it.

**How it showed.** A node whose two peers were down recorded a removal. Gossip would spread that once they were back, while the entry had only the one disk.

**The cause.** The entry was made after the action, and a failure to copy it was ignored, in case the action was what mended the cluster.

**The fix.** The entry is saved first, as "outcome unknown", on the node and its keepers. If that fails, the action is refused as unavailable. The outcome then takes its place.

No mending is lost by this:

- If the first range serves though no other node answers, as when new nodes were lost before they voted, the entry goes straight to the trail, and the action goes ahead. A read comes first: without it, the test once in 40 runs found the entry of a refused action, which a lone leader had logged.
- `seam node remove` itself carries a write-off, a forced mark or a retirement to several nodes, and each makes an entry. A forced mark comes only after most voters have the write-off. So a node that is cut off accepts these steps. At first it did not, and the scenario `unheard` failed.
- Any other action can be asked of a node that is not cut off, or has no effect on the rest until the cut heals.
- If there is no such node, the first range has no majority. `seam node remove`, `node drain` and `upgrade` refuse then anyway, and none of them brings a majority back. The cures are to start a node or to salvage, and neither needs an entry.

No node is in the cluster before `seam init`, so none can keep its entry beforehand. The founder saves it on its own disk, and [the first range begins with it](bug-unanswered-init-loses-its-entry.md).

The same reading found that an `init` that timed out, or an `upgrade` that had only begun, left no entry. Both now do.

**The cost.** An action waits for copies twice. A node that is cut off refuses a drain or a plain removal, and their `--cancel`, after 4 s.

**The tests.** `TestActionIsRefusedIfNoOtherNodeCanSaveItsEntry` and `TestSoleVoterCanRemoveLostNodesOnceTheTrailHasThat`.
Three fault tests had a lone node accept a forced removal, which is this bug. That state can still arise, if the others stop just after they save the entry. So their helper `markGone` now enters the call at that point, and their demands are unchanged.
