# News did not cross the one link that worked

**How it showed.** In `TestBackupsStopServingThoughTheProofComesAsGossip` a witness can reach only one of four nodes. In 5 of 75 runs its proof took 10 to 14 s to arrive, and in one it had not come after 30 s. Backups serve old data until it does.

**The cause.** A node sends news to three neighbors, picked among those that the failure detector hears. That hears a store through others, so a node could keep three neighbors that it could not dial, and pass over the one that it could.

**The fix.** A neighbor whose last dial failed is still tried, but no longer counts as one of the three (`membership/news.go`). The proof then came within a second in all of 60 runs.

**The test** is `TestNeighborsThatCannotBeDialedMakeWayForOthers`, which failed before.

**What it cost.** A node that is cut off dials more stores, until the failure detector misses them.
