# An upgrade left ranges in doubt if their first leader did not know the time

**Found by** a flaky test, and the review of changed tests.

**How it showed.** `TestRecoveryOlderThanRequestKeepLeavesNoDoubt` failed in 12 of 28 runs with late gossip. New request IDs got "outcome unknown" for `request.keep`, because of a recovery that was long past. The test was then moved to three machines, which hid this.

**The cause.** A range's first entry in the new format says how old a recovery must be to leave no doubt. A leader that was unsure of the time said nothing, so every doubt stayed. Nodes that share a machine are sure only once gossip has told them that they do.

**The fix.** Such a range holds no election for up to 3 s while its store has no vote on the time. If it wins one with none even then, its machine has the range's majority, and goes by its own clocks, as it would a moment later anyway.

**The cost.** Up to 3 s, once, in an upgrade from 9dd52c34.

**The test.** That test, on one machine again.
