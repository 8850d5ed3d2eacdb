# `seam init` on a wiped node

**How it showed.** One node of three was wiped while the other two were stopped. `seam init` founded a second, empty cluster on it, which answered as if no key had ever been written (P12, P50, X10).

**The cause.** A closed port was taken to mean that no node had started there yet. And a node that did not answer the founder's claim was taken to have granted it.

**The fix.** Every `--join` node must answer that it is in no cluster. At first three of five were enough, but the two that are silent may be a range's majority. A claim with no answer fails the command. `--force` overrides both.

**The tests.** `TestInitOnAWipedNodeFoundsNoSecondCluster` and `TestFoundingWithMissingSeeds`.

**What it cost.** Founding a cluster before its `--join` nodes have started now takes `--force`. The command waits for them until eight seconds before its `--timeout`, but for eight at least, and then names them.

**What is left.** If all the seeds are wiped and no other member reaches them, they are exactly a new cluster. The operator's command is then the only word there is; `--cluster` guards against it.

## Changed tests

- `TestFoundingWithMissingSeeds` required a founding to succeed with closed ports, with two of three seeds, and later with three of five. All must now be refused, and the last must succeed with `--force`.
- The fault `new-cluster-at-old-address` gave its new node a second seed at a closed port. That is now another name for the node itself, which the old cluster does not know either. It must still be founded without `--force`.
- `TestWipedNodeAndItsOldDisk` failed now and then. It ran `init` at once on a wiped node with no `--join`, and so required its peers to call within the second that `init` waits. That is the case which is left above, and it asserted a speed.
  The test now runs `init` once they have called. `TestNoPromiseBeforeOldPeersCouldHaveCalled` holds the second, and `TestInitOnce` an immediate `init` on a wiped node that has seeds.

## A second reader

On real processes `seam init` gave up on a node that started 12 s late, though it had 30 s. It now waits for as long as its caller will (`TestFounderWaitsForASeedForAsLongAsItsCallerWill`, which failed before).

What is left cannot be decided. In one history a new node, whose `--join` names only empty nodes, is given `init`. In the other those nodes were wiped, and the rest of their cluster is stopped or cut off. The folders are empty in both, the
command lines are the same, and no member calls. To refuse both would found no cluster at all, against P47, and to ask for `--force` in both would only rename the command.
So it is one of the README's limits. The expected failure that played the second history is gone, since no change could make it pass.
A later review agrees, and `TestInitOnWipedSeedsIsRefusedOnlyIfTheyWereToldTheirCluster` pins both the limit and the README's way round it.

- `TestFoundingWithMissingSeeds` is **stricter**: two foundings that passed must now be refused.
- The fault `new-cluster-at-old-address` is **as strict**. The new node still has a seed that the old cluster does not know, and must still be founded unforced and stay apart.
- `TestWipedNodeAndItsOldDisk` is **looser**, and rightly: it no longer requires peers to call within a second, which is the case above. It still requires them to find a node that has no seeds.
- `TestStartRefusesWithAClearError` wants the same error, and allows it to come after the start. That is **looser in time only**.

Both have since been [made stricter again](../reviews/changed-fault-tests.md#changes-that-had-no-verdict).
