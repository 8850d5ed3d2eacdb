# A revision could miss the writes of a range that had just moved

**How it showed.** It was suspected from reading, and the state was then reached in the simulator. A range moves from A, B and C to B, C and D while A is away and C waits for its disk. C logs the move, so it commits, and C applies none of it.
C still vouched for its mark. With B and D then cut off, [a covering read](f04-revisions-for-other-keys.md) that hears A and C would take them for a majority, and its revision would miss what B and D acknowledge (P3, P37). No clock need be wrong.

**The cause.** A round learns who must answer from the nodes' directories, which show a move only once it is applied. A majority of the old voters need only have logged it.

**The fix.** New voters can do without the old only after two changes, of which the second needs a majority of the old. So one of any half of those has applied the first, and names both sets, or has two changes to apply.
A store with such a replica does not vouch for its mark. If too few others do, the revision is provisional.

**The test** is `TestStoreThatHasNotAppliedAMoveDoesNotVouchForItsMark`, and the mutant is `marks-of-a-move`.

**The cost.** A store that is catching up on a move does not count in a round for that moment. One whose replica has halted with two such changes ahead does not until that is mended.
