# An earlier `CLUSTER` file founded the cluster again

**How it showed.** The founder's replicas had moved to other nodes. Its `CLUSTER` file alone was put back to its first version, as a disk that returns stale sectors might. It then answered a current read of an acknowledged key with "not found" (P3).

**The cause.** A founder first writes the file with a mark that the first range may not exist yet, so that a crash can be finished. With that mark and no replica, it made the first range again, empty, in a history of its own.

**The fix.** No node is let in before the mark is cleared. So beside a `PEERS` of that cluster which names another store, the file is known to be an earlier version, and counts as damaged: the store is set aside, and the node joins as a new one.

The file's other earlier versions were read through. One of an earlier history or lineage does not match the store, which is set aside. One that lacks an invitation leaves the node behind, and it stops. Neither answers.

**The test** is `TestFounderWhoseClusterFileGoesBackFoundsNothingAgain`. **It cost** nothing.

## A second reader

With `PEERS` lost as well, the founder still made the first range again, and so did a new store in its folder. Both answered "not found".

The file now names the founder from its first version, and the store notes that it has made the first range, in the batch that makes it. Only that store may finish a founding, and only while it has not made the range, or is still alone with it.
Otherwise the mark is dropped, and the node looks for its cluster as one that has lost `PEERS`. The test has both cases, and the mutants are `founded-once` and `founded-by-one-store`.

It cost a field in the store's identity. A founding that is interrupted, and whose store is then lost too, is no longer finished: its folder must be emptied.

## A copy of the whole folder

**How it showed.** The founder's whole folder was put back to a moment after it had recorded the cluster, and before it had made the first range. It finished the founding. While the nodes in its `--join` list were down, it answered a current read of an acknowledged key with "not found" (P3).

**The cause.** The new range recorded the incarnation that made it. So it did not count as restarted, and nothing that holds back an old sole voter applied.

**The fix.** The first range records the store's first incarnation, in which every founding begins (`replica/install.go`). One that is finished after a reboot then waits as any rebooted sole voter does.

**The test** is `TestCopyFromDuringAFoundingServesNoEmptyRange`, which starts a copy from before each step, and failed without the fix. The mutant is `founding-outlasts-no-reboot`.

**What it cost.** Such a founding serves only once its `--join` nodes have answered, and three seconds have passed. That was already so for a power cut a moment later. No format changed.
