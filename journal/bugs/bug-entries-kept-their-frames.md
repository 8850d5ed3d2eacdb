# A follower's waiting entries kept whole frames in memory

Found by reading. A follower's entries lie in the frame that brought them, and stay in memory until they are applied. Only their own bytes count towards
the limit on unapplied entries. So a range that cannot apply, for want of a majority or while it waits for the disk, kept every frame that it had shared with ranges that could.
In the test, 200 entries that counted as 1,200 bytes kept 100 MiB. It was not seen on real processes.

An append is now copied if it is less than half of its frame, and the frame's size times the replica's unapplied entries is over 64 KiB. A small frame for a replica that keeps up is still read in place.
Copying every append would be simpler, but is an allocation for each write on each follower. Neither was timed.

`TestEntriesThatWaitKeepLittleOfTheirFrames` failed without the fix.

Every entry [is now copied](../decisions/rarer-collections.md), into memory that is used again.
