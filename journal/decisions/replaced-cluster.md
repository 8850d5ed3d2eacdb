# Stopping the old cluster

## The problem

After `seam open` or a restore, an old cluster that only seemed lost goes on acknowledging writes, which the new one never has. One client that was not restarted is enough. The two clusters share only the backup's place.

A rehearsal must never stop the real cluster. We looked for a way to tell one from a disaster, and there is none: a careful rehearsal stops the old nodes first, opens the standby, and starts them again, which is just what a region that returns looks like. So the operator must say which it is, and silence must mean a rehearsal, as it did in 0.4.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| The old cluster holds a lease from the place. | It is the only complete answer. But the real cluster would stop whenever its place did, and an opening would wait out the lease. |
| `seam open` ends the old nodes that it reaches. | It needs their addresses and certificates. Whoever can reach them can stop them, and the region that matters is the one out of reach. |
| A mark in the place ends the old cluster, as a salvage does. | That cannot be undone, so one wrong flag, or anyone who may write to the bucket, would force a salvage. |
| Every opening leaves a mark that only raises an alert. | Each rehearsal would page somebody, and no write would be saved. |
| **With `--stop-old-cluster`, a mark has the old cluster refuse applications while it is there.** | The old cluster serves until it sees the mark. |

The job's owner looks every two seconds, apart from its rounds, and every node hears within a second more and saves that. A place that cannot be read changes nothing either way.
The mark names the cluster, so a place that is used again stops no other. It is written after the opening, so the old cluster is never stopped for one that does not serve.
The first build also kept a system record for the stores to save. A tester went back to 0.4, which left that record behind its job, and the cluster then refused with no mark. Now only the jobs decide (`TestOnlyTheJobsSayThatAClusterIsReplaced`).
Backups, feeds and an operator's reads go on, since the last writes exist nowhere else.

## What is left

The old cluster serves for about three seconds after it reaches the place, and for good if it never does, if its backup is stopped or paused, or if the flag is left out. `TestOldClusterThatMissesItsMarkTakesNoWrite` shows that. `TestOldClusterStopsOnlyOnRequest` holds the rest.

## Why nothing short of a lease closes that

In one history the old cluster loses its way to the place, and nothing else happens. In the other it is cut off in the same way, and the standby is opened. It sees the same in both, so it stops in both, or in neither.
To stop in both is a lease. An outage of the bucket would then stop a healthy ledger, and an opening could lose no less than now unless it waited out the lease. Only an operator can choose that, so it would be a new mode, and no fix of this one.
The same holds for the first seconds after the mark, unless each write first asks the place.

The old nodes could also be stopped by their clients. A client that has seen the new cluster could tell the old one, but the writes that are lost are those of a client that has not.
