# A rehearsal of the upgrade took over ef3e152a's backups after a stop

**Found by** the independent test of the operator's tools.

**How it showed.** Images of a following cluster ran the new program without the mount, stopped the job, and later backed up to the real place. There was no fork, a prune deleted the real backups, and a restore gave the rehearsal's state.

**The cause.** A new job accepted any manifest without an author, unless it lay between a stopped job's last round and its stop. The rehearsal's failed round kept those times from being saved, and they said nothing of manifests after the stop.

**The fix.** Such a manifest needs a record that names it, like [any other](../decisions/copies-and-their-backups.md). How far ef3e152a had taken each job is saved before this release changes any job, and no later round or stop moves that.
A job's `begun` and a round's `after` are gone, since they rose with rounds that wrote nothing.

**The cost.** The system keyspace keeps the times of up to 64 places.

**The tests.** `TestStopDoesNotHideACopyOfAnEarlierRelease` and `TestUnprovenPlaceIsForkedUntilItIsAdopted`.
