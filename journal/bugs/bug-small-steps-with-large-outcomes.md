# Small steps could leave gigabytes on every replica

A second reading of the day's changes to transactions found four ways in which a few steps took memory or disk without bound (P45, P56). A client that is limited to its own prefix could use each.
Since [a named transaction keeps what it read](f05-repeat-that-read.md), an outcome may have 2 MiB. Each was shown at a small scale, in a test; no node was actually run out of memory.

| way | how it showed | the fix |
| --- | --- | --- |
| One attempt held many request IDs, and its Resolve wrote the whole outcome into the record of each. | 100 IDs and 64 KiB stored 6.5 MB. A range takes 16,384 holds, so one entry could ask every replica for 32 GiB, and again at each start. | No coordinator has two IDs. Such a Commit is barred, and such a Resolve counts as an abort (R26). |
| A copy of a Commit, or an Inquire, decoded the outcome again, and that counted as no work. | An entry takes thousands, and the leader kept every answer. | It counts towards [where an entry is cut](../decisions/hostile-writes.md). |
| [Each step that reads a span has its own entry](f43-conditions-on-emptied-spans.md), so none was ever cut short and admitted again. | 200 Commits of 60 bytes left 200 MiB of decisions, where there was room for 8. Honest callers could do that too. Room on the disk, and for request IDs, was passed over in the same way. | A leader has at most 8 such steps in the log. The rest wait, and are admitted again. |
| Unknown fields within a vote's sightings were taken, and had no weight. | A decision had 4.3 MB. The leaders send Resolves through a client, which takes 4 MiB, so it could stay for ever. Two would use up a small node's room for that range's transactions. | No part of a step may have unknown fields. A Resolve's sightings are now bounded like a Commit's. |

## The tests

In the table's order: `TestAttemptRecordsOneRequestIDAtMost`, `TestRecallingAnOutcomeCountsAsWork`, `TestStepsThatListASpanCannotMultiplyItWithoutBound`, and `TestWhateverIsDecidedFitsInAResolve` with
`TestStepWithUnknownFieldsInAnyPartIsRefused`.

## What it cost

A range commits at most 8 steps that read a span in each round trip of its log. One that waits for over a second is refused, and its client sends it again. In return the range's other writes wait behind 8 of them, and not behind all.
The first two change what an entry means, so replicas must all have them.

## What is left

One Resolve applies all that its attempt holds in a range. That is bounded by the room for holds and by the range's size, but it may be 16,384 span deletes. How long that takes was not measured.

## A second reader

By reading, nothing was found. The limit on a vote's bytes went, but every list in an outcome is still bounded. `Outcome.Merge` drops sightings beyond the limit, so no honest Resolve is refused for them. Steps that wait for room
are tried again whenever entries are applied. The two changed mutants follow a new name, and the changed test of a span delete fails where it used to exit; they are as strict.
