# Writes that an operator gives up can leave half a transaction, and its repeat then applies twice

This is open, as the known issue `accepted-old-disks`.

**How it showed.** A review asked where else the record of a request ID can be lost, now that [a recovery's losses are covered](bug-undated-id-applied-again.md). Two of three nodes are put back on old disks, and
`seam init --force` gives up what those have lost. The third node had a payment in one range, and lacked the record of its ID in another. The repeat paid again, and was told of success, though its ID had a date (P25, P34).

**The cause.** The ranges simply go on from the best log that is left. Unlike `seam range recover`, the command begins no era and leaves no gap, so no range knows that it has lost anything, or from when.

**What was weighed.** No fix was built.

| option | why not |
| --- | --- |
| Have the command begin an era, and each range that goes on by its word log a gap | This is the fix. It needs every survivor to change its lineage, which those that wait on old disks cannot be trusted with as things are, and a new kind of entry. |
| Refuse any request that meets its trace and finds no record, recovery or not | Dated IDs leave no traces, and an ID that has just expired could not be used again. |
| Take the command away | A cluster whose folders were all put back on purpose would never serve. |

Two old disks that nothing shows to be old lose writes in the same way, and [that cannot be helped](undecidable-disks.md).

**How to avoid it.** If the range's third voter is on its newest disk, stop the two old ones and name them to `seam range recover`. Otherwise stop the callers first, and repeat nothing from before.

**The test** is `TestRepeatPaysNothingTwiceAfterOldDisksAreAccepted`, which is expected to fail, and did in 6 runs of 6.
