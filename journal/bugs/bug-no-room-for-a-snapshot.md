# A voter with no room for a snapshot stayed behind

This is fixed. It left a range with two working voters, and cost no data.

## How it showed

It was known from reading, and a script then showed it (P40). A voter that had fallen behind the log refused every snapshot, and was never replaced, though an empty node had joined.

## The cause

A store that counts as exhausted has its replicas rebuilt elsewhere. But a snapshot needs room beside the old copy, and may use only a third of the reserve. So a store could have room for writes, call itself
well, and still refuse. With ranges of 64 MiB that takes a disk that is full but not yet exhausted, or one of under 1.5 GiB.

## The fix

The refusal says that it is for want of room. The leader then treats that one voter as exhausted until it has caught up, so the range moves it to a store that has room.

## The test

`TestVoterWithNoRoomForASnapshotIsReplacedWhereThereIsRoom` fails without the fix.

## What it cost, and what is left

`Transfer` has a new field, `no_room`. If no other store can take the replica, it keeps its vote and stays behind until its disk has room. It does not delete its old copy to make some, since that may be what a recovery needs.

## A second reader

By reading, only a want of disk space sets the flag, and not a full budget. It ends with an installed snapshot or with catching up, and the move follows the rules for an exhausted voter. Nothing was found.
