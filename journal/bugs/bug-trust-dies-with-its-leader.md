# The note of a trust died with its leader

**How it showed.** Three backups were started together, and their range recorded them. Its leader was lost before any of its news had left. The other two then met a node that had heard all the originals get further, and went on serving old data (P3, P51).

**The cause.** Only whoever counts a quorum [notes that it rested on unproved disks](bug-backups-keep-serving.md). The note was saved and gossiped in the background. Once the range had committed its record, no later quorum would make the note again.

**The fix.** A leader commits on such a quorum only once another store has the note on disk (`membership/lodge.go`). It hands the note over in a greeting, first to the stores that the note is about. Saving it at home would not do, since the leader may never return.
An election does not wait, for nothing rests on it until it commits. A store with no other in its cluster does not wait either.

**The test** is `TestBackupsStopServingThoughTheLeaderThatTrustedThemIsLost`, and the mutant is `trust-is-lodged`, which `TestTrustIsSafeOnlyOnceAnotherStoreHasSavedIt` catches.

**What it cost.** After a power cut each node that leads makes two saves and one greeting, for all its ranges, before they commit. A single reboot costs nothing. A greeting and its answer each have a new field.
The simulator has no greetings of this kind, and takes a note to be safe at once.

## A second reader

Clusters of one to four nodes had their power cut, before this fix and after it. Some had a node that was dead, could not be dialed or kept restarting, and some had disks that refused or hung on `PEERS`. TLS was not tried.

One wait is new. While no store but the leader's can write `PEERS`, as when all disks are full, its ranges serve nothing after a power cut, where they used to. They go on by themselves once one has room, and each such node logs that it cannot save its list of peers.
That is the price of the fix, since the note would be on no disk that outlasts the leader. No existing test was changed.
It is no dead end: `TestClusterGoesOnAfterAPowerCutOnceItsDisksHaveRoomForTheirPeers` gives the room back. A store stops taking writes while its disk still has a reserve, so only other files can leave none for `PEERS`, and removing those needs nothing of Seam.
