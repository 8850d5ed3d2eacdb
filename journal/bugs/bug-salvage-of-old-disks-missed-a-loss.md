# A salvage of old disks did not report a loss

**Found by** [the twenty-first check of the promises](../runs/promise-checks.md), on 16e2d805, with about seven runnable threads for each core.

**How it showed.** `seam-chaos scenario salvage-old-disks` failed with seed 531894527. Four acknowledged payments each lacked their receipt under `k/18/`, and the report did not say so. It called 11 spans sound and 28 doubtful.
The scenario had passed in the twentieth check.

The independent test of the operator's tools saw something like it in 1 of 25 salvages of old images. There all four survivors were old copies that had started together after a reboot, which the manual lists as undetectable.

## The cause

Old disks played no part, except to take the majority away.

1. A transaction locks a key of range R. Its timestamp is just after its grants.
2. R freezes with that lock, so that its left neighbor L can absorb it. L goes on serving, and its closed timestamp passes the transaction's.
3. Node C logs the merge's Commit, and is cut off before it hears that this is committed.
4. A and B apply the merge and then the transaction, and acknowledge it. Both disks are then lost or rolled back.
5. The salvage applies C's tail, takes both halves from C, and drops the lock.
6. The plan gave the whole span L's resolved timestamp as its `until`. That knows nothing of R's locks (R28).

So the span was listed, but its `until` was late, by 27 to 458 ms in the runs that showed it. The checker's message covered both a late `until` and a span that was called sound, which sent the search after the wrong rule. It now prints the span's support and `until`.
The files of the first failure were not kept, and a seed does not fix timing, so nothing proves that it was this bug. The scenario, the message and the loss of a few receipts in one lane all match.

## The fix

A source's figures are the worst of those of all the replicas that hold its keys on its store (`measure` in `salvage/plan.go`). That goes by keys and not by merges, so it also covers several merges, a split after a merge, and borrowed logs.
A merged span may get an earlier `until` than its left half needs. To cut the source at the old boundary would avoid that, but the restored halves could then not merge while their doubt lasts.

Every other figure that could come from one half, or from before the tail, was then looked for.

| figure | what was found |
| --- | --- |
| Whether a source is in doubt from an earlier salvage, and since when | **It was the left half's too.** A merge is refused if the doubts differ, but a lost part can raise one afterwards. The files were right, since they take it after the tail, but the report could call the span sound. |
| A doubt that the tail itself raises, by a lost part or the end of a load | **It was left out of the report** in the same way. It now counts, from a borrowed log too. |
| A source's live bytes | They were the left half's. That only made a file larger than planned. |
| The stores whose snapshots a replica has contradicted | **A merge dropped the right half's, and a split gave the right half none.** See [the wrong replica](bug-wrong-replica-served-on.md#a-replica-forgot-a-difference-with-its-term). |
| A source's support, failed checks and batches | They are right. Only a steady range can freeze, and the replay shows the right half's batches as committed. |
| The thresholds, tombstones, locks and `Suspect` of a merged range | They are right, in a replica and in a salvage, since both call `eval.State.Join`. |
| The marks by which request IDs age | A merge keeps the left half's. That is safe, since the cluster's clock must agree before anything expires. |
| Backups and feeds | They read applied state through the gate, and a span of a backup takes the worst of its pages. |
| A restore | A range that is not open does not merge, and each range is given the figures of one span. |
| Status | It shows each replica's applied state, and no figure of a pending merge. |

## The tests

`TestSourceIsMeasuredByEveryReplicaThatHoldsItsKeys` and `TestDoubtThatATailRaisesIsTheSources` fail without the fix. The mutants are `until-of-a-merged-span`, `doubt-of-a-merged-span` and `doubt-in-a-tail`.
The simulator and a storm now find the bug from outside, by cutting the survivor off while merges are under way. They ran on four crowded cores.

| run | failures without the fix | with it |
| --- | --- | --- |
| `salvage-old-disks`, as it was | 0 of 243 | |
| The simulator with many merges, and a cut at any moment | 1 of 300 seeds | 0 |
| `TestSalvageOfASurvivorThatIsCutOffInAMerge`, which cuts as a Commit arrives | **7 of 60 seeds** | 0 of 60 |
| A storm whose 40 lanes keep splitting and merging over slow links | 1 of 4 | |
| The same with a payer in each lane | 0 of 5 | |
| The same with all the merges at once, beside the random splits and merges | 0 of 6 | |
| `salvage-merges`: the same without those | **4 of 6** | 0 of 6 |

More payments were the wrong guess. The random merges had joined the lanes, so a left half had locks as old as its right half's, and its own time was early enough. The left half must have plain writes and no locks.
