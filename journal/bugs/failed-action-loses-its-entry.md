# An action that failed halfway had no audit entry

**Found by** the fixer of [the entry for `init`](bug-unanswered-init-loses-its-entry.md), by reading.

**How it showed.** In a test, the founder's disk failed between its file `CLUSTER` and the first range. A restart finished the founding, and the trail had no `init`.

**The cause.** Any such failure counted as a refusal, which takes the entry back. A removal whose mark could not be saved, but may be gossiped, was treated the same.

**The fix.** Both keep their entries, with "outcome unknown".

**The cost.** An `init` that failed with no effect may leave such an entry too.

**The test.** `TestInitThatARestartFinishesHasItsEntry`.
