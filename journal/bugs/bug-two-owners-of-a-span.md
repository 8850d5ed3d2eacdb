# Two transactions had one span's lock, and the second's delete was dropped

**Who found it.** The independent tests of transactions and of span locks, on three nodes with no fault.

**How it showed.** An archival was acknowledged, its receipt was there, and its span delete had never applied. Or two drains of a queue returned the same entries.
With a split at the right moment it took about ten trials.

**The cause.** There were two.

1. A transaction with spans joined if no slot in them was *wanted or in use*. A younger one's piece was neither for a moment, if a split had just cut it off, or its Lock had been refused.
   The session then had two slots for the same keys. A range knows a lock only by its session, took the second Lock for a copy of the first, and gave the same grant.
2. The first part released the lock. The second found none, as a copy of an Unlock does, and the reply did not tell the two apart.

**The fix of the first.** A session keeps its pieces in one ordered list (`coordinator/pieces.go`). Only `take` adds to it, and refuses keys that are there already. A piece stays from before its Lock until its part has applied,
has one owner, and is never asked for again. So ownership no longer depends on flags that each round sets afresh. One more test in the old `mayJoin` also passed the cases, but left it so.

**The fix of the second.** If a part finds no lock, the leader reads the history at the part's own timestamps (`eval/parts.go`). Nothing else can have written there, so the changes are there if and only if the part has applied, or would have changed nothing.

| the history | the step's reply | the callers |
| --- | --- | --- |
| has the changes | as before | are answered |
| lacks them | `lost`, once the range is in doubt for those timestamps | get "outcome unknown", and so do their repeats |
| has been collected | `unproven` | get "outcome unknown", and a repeat is answered from its record |

The doubt is that of a salvage, so status shows it, and `seam doubt clear` ends it. The leader also logs an error.

These were set aside:
- *Receipts of applied parts in the range.* That is new replicated state, which splits, merges, snapshots and salvage must carry, and nothing says when the last copy of an Unlock has come.
- *Counting attempts in the coordinator.* A leader may finish a session's locks by itself, so even a first attempt can rightly find no lock.

**What was left.** A repeat that came before the lost part did was answered from its record, and so was `RequestStatus`. That has [its own fix](bug-record-before-a-lost-part.md).

**The cost.** No format changes. A leader reads once for each part in an entry that has a copy of an Unlock, or a span that a split has cut.

The four cases then passed 20 runs each, on two cores where ef3e152a failed every run.

**The tests.** `TestNoTwoTransactionsHaveOneSpan`, `TestUnlockTellsAppliedBeforeFromNeverApplied` and `TestNobodyIsAnsweredForAPartThatNeverApplied`.

The simulator missed it because its transactions seldom queued for spans, and those spans were mostly empty. Its seeds from 58,000,000,000 now do that, beside splits and scans and over slow links.
With the old coordinator one of the first 40 is not linearizable. A first try, in which all spans ended at one key and no transaction had a second leg, found nothing in 40: an older transaction must wait for something that a younger one does not need.
The scenario `span-queues` does the same on real processes. At full size it failed ef3e152a in its one run, by the checks that every storm has. Its small size passed that build twice.
Every seed now also fails if a session uses a lock twice, or a range reports a lost part.
