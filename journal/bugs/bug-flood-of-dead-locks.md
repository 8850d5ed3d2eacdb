# The recovery of many dead locks choked itself

The scenario `costly` takes locks for sessions that never commit: 60,000 in a step, and then 1,000 in each of many. Half a million were held,
about 5,000 went each second, and the range was reported unavailable. No answer was wrong. Profiles and the node's counters showed three causes.

- A step made one record of any size. Each Unlock of 64 KB saved all the rest of it again, and the sweep took that for a new record.
  So it began another recovery, whose End was of megabytes.
- Every recovery began at once. Together they were more than the node admits, so they were refused and sent again. The heap stood at its limit.
- A lock costs one entry to take and two to recover. The range took new ones as soon as it had room, so it stayed full.

Now a record ends at 256 KiB, as a coordinator's step does, and goes in one Unlock. A store's recoveries share a window of 4 MiB, though every range
may have one. One that has had no answer for 3 s leaves the window. A range whose recoveries wait for room refuses steps that only open a session or take locks.
A step looks only at the records near its keys.

These are single runs on four cores of a crowded machine. A burden takes 4 s at the least.

| | 60,000 in a step | 1,000 in a step |
| --- | --- | --- |
| before | stopped after 30 s | not reached |
| small records, and a job that is named by its last key | 43 s | 11 s |
| in place of that name, one Unlock a record and a window for each range | 4.6 s | stopped after 40 s |
| a window for the store, and no new locks while it is full | 4.5 s | 5.0 s |

A window for each range failed because the range split under the load, and because a recovery left that window after half a second.
Refusing large steps was not tried, since small ones did the same harm. `TestManyDeadLocksAreSentOnceAndAFewAtATime` fails without the fix.
