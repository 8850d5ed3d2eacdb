# A restored spare node said that it was ready

**How it showed.** A node was copied before it had a replica, became a voter, and was restored. It passed `/readyz` for a fifth of a second, though its range could not record it (A16; P44, P53). A reboot of the next node would have stopped that range.

**The cause.** A store that had logged nothing was taken to have no vote anywhere. That holds for the store, and not for a copy of it.

**The fix.** It is taken so only in the store's first incarnation, which no copy runs in. Any other waits until the directory accounts for every key. The same test guards its word on the latest write that it has logged.

**The test** is `TestNodeRestoredToBeforeItHadAReplicaIsNotReadyUntilItIsRecorded`, and the mutant is `empty-copy-may-be-a-voter`.

**What it cost.** A spare that reboots is ready only once it has heard where all the ranges are.

## A second reader

The fix was read, and nothing was found. A copy always runs in a later incarnation, unless it was made with its memory. No existing test was changed.
