# A removed voter's old disk helped to elect an old log

**How it showed.** When [remnants went](../decisions/no-remnants.md), `TestTwoRestoredVotersDoNotStandInForTheLastCopy` failed with two descriptors of one generation. It was edited to drop the restored disks' votes,
since two restored disks are a known limit. A second reader ran the same story at 9dd52c34, where it does not fork.

**Cause.** C is away while a range splits, and moves from B to D. A and B are then put back to before that. Both hear the newer descriptor from D.
B used to save a remnant and go. It now waits until somebody has the right half's keys, and went on voting meanwhile. When C returned, all three old voters elected it, 5 ms before it heard of D.

| option | outcome |
| --- | --- |
| A candidate stands down if a descriptor shows its log to be old | Built first. It changed nothing, since only the voters knew. |
| A replica that has been dismissed does not vote | Not built. A candidate that has yet to learn of the removal can need that vote, and it does nothing for A. |
| **A voter counts the entry that made a newer descriptor as part of its own log** | Chosen. That entry is committed, so every rightful leader has it, and no such leader loses a vote. |

The test has its old faults again, and fails without the fix. Two restored disks can still elect an old log if none of the three has heard of a newer descriptor. That is the limit.
