# Transactions within the limits were refused

**Found by** an outside test of the limits. Nothing changed in either.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| 8,191 totals of one digit were declined as over 2 MiB of reads. | Each key that was read counted 256 bytes more. | A single key counts only its value, since a transaction has at most 8,192. A scan's keys have no such bound, so they count as before, and the manual says so. | `TestReadsWithinTheirLimitAreNotDeclined` |
| 1,024 conditions were too many beside a `max`. | The client adds a check that always holds, so that a node of 0.3 refuses the transaction. | That one does not count. | `TestCheckThatTheClientAddsIsNotCounted` |

**What it cost.** An outcome can be about 400 KiB larger than before.
