# A halted replica stayed, and a senseless record ended its node

These were `halted-replica-stays` and `senseless-data-exits`.

**Who found it.** Both were admitted limits of [halting](../decisions/halting.md).

**How it showed.** A replica that had halted left its range with two voters for good. A node whose store had a record that made no sense exited at each start, so not even a salvage could ask it.

**The cause.** A bug could leave the same on every node, and three stores must not be given up at once. So none ever was. That reason was older than [the gate](../decisions/giving-up-a-store.md), which shows whether the others are well.

**The fix.** Both go through that gate, as damage does.

- A store that makes no sense is held until every range has a working majority without it. If its peers fail alike, all three stay as they are.
- A store with a replica that has been halted for `node.dead-after` counts as damaged, but only once every range is doing without it, the halted one too.

A process does this only to its first store. If the next fares no better, its replica stays halted or the node exits, since bad memory would otherwise fill the disk with such folders.

| other option | why not |
| --- | --- |
| Send the halted replica a snapshot | It takes no part in Raft, so it would need a way back in that does not acknowledge the entry. The store's other data is from the same memory, too. |
| Open the store without the senseless range | Its keys and its votes are unknown, so the store could not safely take any new replica. |

**The cost.** A whole store is refilled for one replica. The old one is kept, as after any damage.

**The tests** are `TestStoreThatAloneMakesNoSenseIsReplaced` and `TestStoresThatAllMakeNoSenseAreHeld`. They take the place of the two expected failures, which ran stores without the node that replaces them.
