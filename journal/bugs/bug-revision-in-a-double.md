# Revisions did not survive a double

The review of the manual's limits found it.

## How it showed

Node's `etcd3` made 2,000 puts at once. Of their revisions, 1,892 changed when they were converted to a double and back, as that library does with the start of a watch. All 2,000 stayed the same when 1 was added. etcd's are small, and had neither fault.

## The cause

Doubles are 256 apart at today's timestamps. After 16 writes in a burst, a range took whole microseconds, of which a double holds one in 32.

## The fix

A burst now takes steps of 6.4 µs, until it is 25.6 ms ahead of the clock. No shorter step is both held and printed by a double. Of the same 2,000 revisions, none changed.
This changes an entry's result, so it applies only to entries of version 3.

The rest stays open. These were weighed:

| Option | Why not |
| --- | --- |
| Revisions in microseconds | Only this would make `revision + 1` work, since that needs a number under 2⁵³. But a revision is promised to be a Seam timestamp, near Unix nanoseconds. Provisional timestamps and those of 9dd52c34 are no whole microseconds, so two versions could share a revision, and a compare could pass wrongly. |
| Take an incoming multiple of 256 for the microsecond next to it | It would give wrong answers to callers who sent that very number. |
| Never take a shorter step | A range could take only 156,250 writes a second. One key takes 228,000 adds. |

## What it cost

A range in a burst, or past 156,250 writes a second, is up to 25.6 ms ahead of the clock. Before, that was half a millisecond, short of a million writes a second.

## The test

`TestTimestampsAreAsRoundAsTheirRateAllows` and `TestOnlyAStrictEntryGivesABurstTimestampsThatADoubleHolds`.
