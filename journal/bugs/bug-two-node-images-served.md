# Images of a cluster's first two nodes served old data

**Who found it.** It was a known limit of the first release, which the manual had stopped naming.

**How it showed.** Two nodes were imaged, the cluster grew to three, and both images were put back across a reboot. They served the old value, although their `--join` named the third node. One such image cannot serve, since it needs the other voter.

**The cause.** Both of two voters are a wide quorum. Only a sole voter asked whether the cluster might have grown without it.

**The fix.** If a range has never had a third member, and neither disk is proved current, its voters survey the stores as a sole voter does, and wait until every `--join` address has led to one.
The later node then shows both disks to be old. Unlike a sole voter they go on in copied folders, so that a cluster of two can be moved. A range that has lost its third member is not held to this, since the address of a lost node may stay in `--join` for ever.

**What cannot be fixed.** With no later node in `--join`, the images are [the same as a power cut](../decisions/undecidable-disks.md#x1-two-restored-disks).

**The tests.** `TestImagesOfTheFirstTwoNodesWaitForTheLaterOnes` and `TestTwoNodesServeAfterAPowerCut`.

**The cost.** After a power cut, a cluster of two whose `--join` names a third node that never ran waits for that one, and says so.
