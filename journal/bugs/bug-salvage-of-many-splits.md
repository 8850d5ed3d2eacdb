# A salvage replayed a long log for each of many splits

**Found by** the independent test of the fixes for stores that cannot open.

**How it showed.** One node had missed 150 MB and 100 splits, and the other two had lost only their markers. The salvage had not ended after 400 s.

**The cause.** Among equal logs the plan preferred the store that could open. Each of its right halves then fetched and applied the whole log of its parent.

**The fix.** The plan prefers the replica that must borrow the fewest entries. If only the lagging one has any data, it is still that slow.

**The test** is `TestStoresThatCannotOpenLendTheirLogsAndHaveNoVote`.
