# Ballast was kept where its room was needed, and counted where it held none

## How it showed

A review of [the ballast](bug-no-room-to-compact.md#the-fix-ballast) and [the mark](bug-lone-node-gave-up-its-tail.md) found three things. None loses data.

- A lone node whose log had filled its last file could not open on a full disk, and so never gave up its ballast.
- A store that was set aside kept its ballast, up to 9% of the disk, from the store that had to fit beside it.
- Pieces that a power cut had emptied or lost were counted as whole for good.

## The cause

Opening a log blanks the header after its last frame. Marked frames end with their pages, so the last one in a file ends with the file, and the blank header needed a new block.
The log opens before the engine, and only an engine that opened gave ballast up. That went by the pieces' names alone.

## The fix

The blank header stops at the end of the file. A store whose log is refused for want of room drops its ballast, as does one that is set aside.
An engine that opens with room to make its ballast again drops the old one.

## The tests

`TestLogThatHasFilledItsFileOpensOnAFullDisk`, `TestBallastDoesNotKeepTheLogShut`, `TestStoreThatIsSetAsideHoldsNoBallast` and `TestBallastThatHoldsNoRoomIsMadeAgain` each fail without the fix.

## Changed tests

`TestBallastOutlastsARestartUnlessItsRoomIsNeeded` has the same steps and demands, on a disk that reports just the room that a step names. Opening used to add that of a spare log, if one had been left.

## What it cost, and what is left

A store is without ballast for about a second after it starts. One that starts with less than two reserves free still trusts the pieces that it finds.
