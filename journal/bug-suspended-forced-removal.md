# A suspended forced removal missed another

This is fixed in part (`removals-miss-each-other`). It cost a range its majority, so that only `seam range recover` could bring it back.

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

Two commands can still miss each other if the first node records a mark and falls silent before it has told another. The rest forget the write-off, and agree to a second removal. When that node returns, both stores are gone.
`TestForcedRemovalDoesNotMissOneThatASilentNodeRecorded` shows it every time, and is expected to fail. The first command reports that not every node has recorded its mark.

## A second reader

What is left was thought to need restarts within half a minute. It needs none, since a write-off also ends after a minute, and the node that has the mark can be silent for longer. The test restarts nodes only to save that minute.

So writing the write-offs to disk would not close it. Each would have to name its first node, and last until that node has said that it made no mark and never will. If that node were then lost, an abandoned command would
block the removal of that very node, for good, so there would have to be a way to withdraw one. That was not built. No way was found for the new refusal to make a command ask for ever.
