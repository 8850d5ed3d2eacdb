# After a reboot, a lone node gave up the damaged end of its log

## How it showed

A lone node acknowledged a put, and its machine lost power. The sectors with that put then could not be read, or had a flipped bit. The node took them for a write that the
power cut had torn, and served without the put (P2, P42). [The sync counter](bug-mending-ignored-the-sync-counter.md) shows such a loss after a kill, but a reboot takes it.

The damage could also be the node's own doing. Each sync wrote the log's last page again, with the acknowledged frames on it, and so did each start. A device that fails a write may spoil the whole page.

## The cause

A frame that was synced and then damaged leaves the same disk as one that was torn. Only something that is written after the sync, and before the acknowledgement, can tell them apart.
With other voters that is their logs: a rebooted store counts only in a wide quorum (R19). A range's only voter had nothing of the kind.

## The fix

While a store is the only voter of any range, it follows each sync of the log with a second, of the **mark**: the log's sequence, in `store/SYNCED`. Nothing is acknowledged before both.
A log that ends before its mark is damaged. That is found before anything is written, so a lone node exits and leaves its files as they are. The mark has two pages that are written in turn, and either may be spoilt.

A marked frame is also filled out to the end of its page, and is not written again at a start. So no write touches a page that holds an acknowledged frame.

| other options | why not |
| --- | --- |
| Refuse every bad tail | Every power cut would need an operator. |
| Write each frame twice in one sync | The two copies can be damaged together, and it doubles the bytes. |
| Mark and fill out every store's frames | It doubles every cluster's wait for the disk, to guard against what the other voters already do. That was wrong: [every frame is now marked](bug-bad-last-page.md). |

## The tests

`TestLoneNodeGivesUpNoAcknowledgedFrameAfterAReboot`, `TestDamageToAMarkedTailIsCorruption` and `TestFailedWriteSpoilsNoMarkedFrame` fail without the fix.
Two more seeds of `TestCrashAtEveryFileOperation` mark their frames, and show that no power cut makes a sound log look damaged.

## Changed tests

`TestUnreadableEndOfALogThatWasAcknowledgedIsNotWrittenOver` now deletes the mark before the restart, so that it still shows the sync counter to be enough. Its demands are the same.

## What it cost, and what is left

A write to a lone node waits for two syncs, one after the other, and each sync takes at least 4 KiB of its log. So it is too for a founder until others have joined, and just after a recovery. The log has a new kind of record.

A log that has outgrown its file, as on a full disk, packs its frames again. A failed write that spoils them then stops the node, and gives no wrong answer.

A store with other voters still writes its last page again. If that spoils it, it is one damaged disk, which its peers make good. If the same synced frames are destroyed on two voters, a majority has not survived.

## A second reader

A real lone node, under load, was killed, lost its sync counter, was replaced by a copy taken while it was paused, grew to three nodes with a kill on the way, and was recovered back to one.
It started each time and lost nothing. The mark stood still while it had other voters, and moved again after the recovery. Its log stayed within `log.max-bytes`.

The filler did cause one bug: [a log that had filled its file could not open on a full disk](bug-ballast-was-not-given-up.md).

The changed test is as strict as it was, since without the mark only the counter can refuse. The first six seeds of `TestCrashAtEveryFileOperation` play the same histories as before.
