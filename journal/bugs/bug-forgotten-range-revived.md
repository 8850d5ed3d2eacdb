# A range that had been merged away came back on a restored disk

## How it showed

A routine run of the simulator found it: seed 5212, at d4d48e6c. Range 6 lived for half a second on A, C and D. D never heard of it. C was then restored from before it, and twenty seconds later A was restored from its lifetime.
C and D made empty replicas, and elected A. The simulator saw a leader that lacked committed entries.

It could commit nothing there, since C and D had newer replicas of those keys and would have refused its snapshots. But if the keys have moved to other stores, nothing is in the way.
A script then had the old range fill both replicas, record A, and answer a current read with an old value, while the real range served elsewhere. It would have taken writes, and lost them.
A must not hear of the newer range meanwhile, but that is only gossip, and the old range was whole half a second after A started.

## The cause

A wide quorum allows for one store that has forgotten. A second restore was held to be safe once the first store had been recorded, or its old replicas collected.
But a range that is gone records nobody, and a store that has no replica of it gets no tombstone. So C stayed forgetful for good, however long the operator waited.
Nothing showed as long as the third voter had a tombstone. It has none if a snapshot took it past both the split and the merge, or if it too was once restored.

## The fix

If the operator has waited, each other voter of such a range has a tombstone or nothing at all. With a tombstone it does not vote. So the only quorum left is a wide one in which no replica but the candidate has any data.
That one is called hollow, and now also needs a survey (R19), which finds the newer descriptor. A vote already carries its voter's commit index, which is 0 only in an empty replica, so no message has changed.

Having an empty replica refuse its vote when its store knows of a newer range would have stopped the seed. But the directory is a hint, and is empty after a restart.

The first try still failed. A simulated process knows no other store until gossip comes, so its survey asked nobody, and passed. A real node starts with the stores in `PEERS`.
A survey now always asks the voters too, and their answers count only if they know of the same stores.

## Tests

The script is `bug_forgotten_range_revived`, and the mutants are `survey-hollow` and `survey-voters`. Seed 5212 passes at d4d48e6c with this change alone. On later code it tells another story.
One older test [had to say that its voters have data](../reviews/changed-fault-tests.md#votes-that-named-no-commit-index).

## What it cost

A range whose data is on one replica alone, and which needs a wide quorum, waits for every store that is not gone. `seam status` says for which. It takes a restored disk, a voter that missed the range's split, and another store that is down.
After a power cut a new right half can look the same for a moment, and goes on as soon as a second store has applied the split.

**The attack.** A tester who did not write the fix played 63 rounds of splits with a lagging node, kills and reboots on real processes, and each served within about 2 s. The bug itself was found by the simulator, and was not reproduced on real processes.
