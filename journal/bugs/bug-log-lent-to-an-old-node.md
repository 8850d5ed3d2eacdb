# A salvage could lend a log to a node that would not apply it

Reading the changes since ef3e152a for what a mixed cluster would do found it. It was in no release, and was not run on real processes.

## How it showed

A replica whose log needs a bad page lends that log to one that is behind. In a cluster that is half upgraded, the plan gave it to a node of ef3e152a, and called the span sound.
That program ignores the entries that it is lent, so the files would have lacked their writes.

## The cause

The plan took every survivor for one of its own release.

## The fix

A survivor says that it applies lent entries, and no other is lent any.

## What it cost

Such a span is doubtful until the other nodes have the new program. A salvage can then be repeated.

## The test

`TestNoLogIsLentToANodeOfAnEarlierRelease`.
