# Telling a cluster's backups from its copies'

**The problem.** Copies of the nodes' folders have the cluster's ID and its jobs. A round used to accept a manifest unless some rule showed it to be a copy's.
Each test found a case between the rules. Two fixes held only up to a bound, [32 KiB of audit trail](../bugs/upgrade-images-older-than-the-job.md) and [32 authors](../bugs/drill-place-synced-back.md), and a rule that went by the job's times gave two false forks.

**The decision.** A round accepts only what its cluster's records vouch for. If they have been trimmed, that costs a new place, and never a wrong restore.

| manifest | what vouches for it |
| --- | --- |
| It names an author. | The cluster has recorded that author, and a round of it that may have ended then. No job, name or audit entry matters. |
| It is ef3e152a's. | A job's record names its very time, or that of a later manifest in the place. |

A reader has no cluster to ask. So each manifest carries the authors of the whole time since its place's last one, and a stranger between two of them is disowned by the second.

**Other options.** These were weighed, and not built.

| option | why not |
| --- | --- |
| Tell a trimmed entry from one that the cluster never had, by their order | It fails once the copy has run 400 commands of its own, so it only moves the bound. |
| A new author for each round, against copies of a running machine | A following job would push out its own 400 in a quarter of an hour. Its last two rounds' times do the same in a few bytes. |
| Accept any of ef3e152a's manifests from before some job's stop | A drill's following job would pass whenever a job to another place was stopped afterwards. |

## Manifests that name no author

Four fixes in a row guessed who had written ef3e152a's manifests, from the audit entries in them, the times of commands and stops, and where links led. Tests broke each one, both ways.
No guess can work. A drill that stops its job under ef3e152a has the same records as a real cluster that does so, and both see a chain that ends before the stop.

| the cluster's records | the round |
| --- | --- |
| name the place's newest manifest, to the nanosecond | goes on. A copy has such a record only if the real cluster has written nothing since, which is [`copy-writes-first`](../bugs/bug-copy-writes-first.md). |
| do not | records a fork, [even if no copy exists](../bugs/upgrade-link-moved-on.md). The operator can name the manifest in a file `adopt-T`, which lifts the forks before T. |

ef3e152a records no fork when it goes on beside an upgraded drill. A reader finds that, since a signed and an unsigned manifest then continue the same one.

**The cost.** A place needs the operator's step if ef3e152a stopped its job or pushed it out, or if its newest manifest is lost before this release has written one.

**What failed:** a third answer, which refused the place but left no fork. A prune and a restore [then went by a drill's backups](../bugs/upgrade-drill-in-a-stopped-place.md).

**Weighed, and not built:** without proof, begin a new full backup, and keep prunes from the older ones. That needs no step, but a plain restore would then give a drill's state, though the real cluster had written first.
