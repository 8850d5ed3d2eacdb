# Calls on cursors were not safe to repeat, or to deliver late

Outside tests of the packages and of recovery found these.

## How it showed

- A drop whose answer was lost raised `InvalidError`, and a create `UnavailableError`, though both had applied.
- An attempt that a slow link held up for 2 s ended a newer cursor, or brought back a dropped one.
- A reader that created its cursor at each start got a new one after its own had expired, and skipped changes with no error.

## The cause

The packages noted a doubt only for a call with a request ID. A create named no moment, and nor did a drop outside Go. The cluster kept nothing of a cursor that had ended.

## The fix

The record of the cursors numbers each create, new ttl and end, and keeps the latest ends. That needs cluster version 5.
A client lists the cursors once, and sends the next number as `as_of` with every attempt. A node undoes no change at or after that. A lapsed cursor's name is refused until it is dropped.
All three clients call the outcome unknown if an earlier attempt had no answer.

| also considered | why not |
| --- | --- |
| A date, as a request ID has | It rests on clocks that differ, and the calls are milliseconds apart. |
| One count of drops, with no names | Any drop would refuse every create under way, and three clients would need a loop for that. |
| Begin a lapsed cursor anew, and warn | A program does not read warnings. |

## What it costs

The Go client of 0.4 cannot drop a lapsed cursor, so for it one still begins anew.
A create or a drop takes one more read. A reader whose cursor has lapsed must drop it, where it used to look at `new`.
The ends share the cursors' 12 KiB. If live cursors need the room, the oldest lapsed one is forgotten.

## The test

`TestLateCallsOnACursorUndoNothing`, `TestCursorEndsOnceItKeepsTooManyBytes`, and each package's test of a call on a cursor.

## Later

A cursor also [began anew after a restore](cursor-began-anew-after-a-restore.md).
