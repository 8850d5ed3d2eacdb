# A backup to a dead mount never ended

**How it showed.** A folder was made to hang, by a named pipe in the place of its file `cluster`. `seam backup` said nothing for 75 s, until it was stopped, though its wait for the place is bounded at a minute. The nodes served, and stopped when told to.

**The cause.** The bound was a context, which ends no call to a file system. Reading found more of the kind. An owner gives way when its round stalls, and leaves the round's calls hanging. The next one makes new calls.
So a mount that stayed dead would hold ever more threads and buffers on every node. That was not played with a real mount.

**The fix.** The claim is waited for only until its time is up. A node has at most 16 calls under way at one place, and the others wait where a context can end them.
The tests are `TestClaimOfAFolderThatHangsEnds` and `TestPlaceThatHangsHoldsFewCallsAndStopsNoOther`.

**What it does not cover.** `seam restore` from a dead mount waits until it is interrupted.
