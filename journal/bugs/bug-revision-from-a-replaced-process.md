# A process that its copy had replaced still counted towards a revision

**How it showed.** The simulator was given a check that no set of stores would pass for a [covering round](f04-revisions-for-other-keys.md) while all their marks were below an acknowledged write.
It failed in three storms (seeds 2000000018, 2000000027 and 5000000008), each after a clone. A copy of A's folder is admitted while A is paused, cut off or down, and commits a write with C. A comes back, and vouches for its old mark
until it hears that it was ousted. With B, which the write has yet to reach, it makes two of three. An STM or a mirror would then miss the write (P3, P37, P51). No client was seen to.

**The cause.** Votes, acknowledgements and confirmations of reads count by incarnation (R19). A round of marks counted by store.

**The fix.** A store's answer lists the incarnations that its ranges count for their other voters. Two stores count together only if neither names another process in the other's place. B has logged the copy's record
before the copy can help to commit anything, so it always can tell. A round now needs a majority of each set of voters, and not half. That differs only for two voters, of which the original alone used to be enough.

**The tests** are `TestCoveringReadDoesNotCountAProcessThatWasReplaced` and `TestStoreDisownsAVoterWhoseCopyHasTakenItsPlace`. The mutants are `marks-of-a-replaced-process` and `fellows`.
The simulator's check was not kept, since asking a store for its mark moves its clock's limit, and so changes every seed's story.

**The cost.** `HighWater` has a new field, with an entry for each store that shares a range. Nothing that is stored has changed. After a reboot, a node does not count beside one that has yet to apply its new record in some range.
If the range's third voter is down too, revisions are provisional for that long. They also are while a range of two voters has lost one, and so its majority.

## A second reader

The new rule counts no round that the old one would not, so its only risk is a provisional revision where none is needed. A store that had [taken part in a rebuild](bug-rebuild-counted-replicas-twice.md) ran that risk for good, and is fixed.
In 160 simulated seeds, with restores, copies and bad disks, every store named only its running fellows' present incarnations within 90 s of each storm's end. That check was not kept.
A halted or paused replica may go on naming an old one, which was not tried.
