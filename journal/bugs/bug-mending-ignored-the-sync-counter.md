# Mending wrote zeros over an acknowledged write

## How it showed

A lone node acknowledged a put and was killed. At its next start the sectors with that put could not be read. The node wrote its log anew with zeros in their place, and only then
found that its sync counter was ahead of the disk. It gave no wrong answer, since it then waits for an operator. But the only copy was gone, and a repair of the disk could not bring it back (P2).

## The cause

The trial of [F3](f03-failed-write-cost-the-store.md) asked only the log and the engine. The engine's note of the log lags by a few syncs, of which only the sync counter knows.

## The fix

The trial must also reach the sync counter. If it does not, nothing is changed, and the store is damaged like any other that has lost a synced sector: it is set aside, or left as it is if the node is alone.
The counter is raised only after a sync that succeeded, so a write that failed still costs no store.

## The test

`TestUnreadableEndOfALogThatWasAcknowledgedIsNotWrittenOver` fails without the fix. The simulator's nodes ask their counters too.

## What it cost, and what is left

A node with peers is refilled in this case, where it used to catch up. After a reboot there is no counter, so a lone node now [keeps a mark on its disk](bug-lone-node-gave-up-its-tail.md) too.

## A second reader

By reading, a kill, a full disk or a failed write shuts nobody out by this. The counter is asked only once a sector has proved unreadable, and never counts a sync that failed.
But the log writes its last page again with each sync. On a device where a failed write makes a page unreadable that was sound before, acknowledged frames are really lost, and the store is set aside. A lone node no longer does that.
