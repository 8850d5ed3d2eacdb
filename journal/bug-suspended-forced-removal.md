# A suspended forced removal missed another

This is fixed. It cost a range its majority, so that only `seam range recover` could bring it back.

## How it showed

It was known from reading, and a test then showed it (P48). A was down, and `seam node remove --force A` had all its answers when it was suspended. A returned, B died and was declared gone,
and A fell silent again. The first command went on, and two of three voters were gone.

## The cause

The nodes remember a write-off for a minute, or until they restart. Nothing checked that a mark came within that time.

## The fix

The first mark names the stores that the command counted as gone or about to be. The node refuses it if it knows of another, or if it no longer has this write-off with half its time left. The command then asks
again. That node is the endpoint, or another if the endpoint did not answer the questions.

## The tests

`TestSuspendedForcedRemovalDoesNotMissAnother` fails without the fix. `TestForcedRemovalIsRecordedOnlyOnAnswersThatStillHold` has each guard.

## What it cost, and what is left

`RemoveRequest` has a new field, `written_off`. A command may ask once more when another runs beside it.

Write-offs are still kept in memory. So two commands can miss each other if, within half a minute, every node that both asked restarts, and a partition keeps each one's first node from hearing of the other.
To close it, write-offs would have to be durable. It is from reading, and no test shows it.
