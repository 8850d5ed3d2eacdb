# Watches of one large revision kept knocking each other out

**Found by** the independent test of the clients.

**How it showed.** 48 watches of different spans covered one span delete of 18 MiB. After 35 s at most two had it, and none had an error.

**The cause.** All readers shared the room for one largest revision. Whichever passed it dropped all that it had read, and began again, so hardly any finished.

**The fix.** A reader that finds the shared room full waits for its turn, and then reads the revision with room of its own. It loses the turn if its feed gives nothing for 5 s, so a lost range holds up no other for long.

**The cost.** Unfinished revisions may take a quarter more memory than before.

**The test.** `TestManyWatchesGetPastALargeRevision`.
