# A new backup job accepted what copies of the cluster had written

**Found by** the fixer of [the record of forks](bug-copy-writes-first.md), by reading.

**How it showed.** A job was stopped, and a drill on copies of the folders backed up to its place. The real cluster then backed up there again, with no error and no fork. A restore of one of the drill's times gave the drill's data.
Two copies could also both look, and then both write, so that the newest backup was the drill's just after the real one had been confirmed.

**The cause.** A job knew its manifests by their times, and `seam backup stop` forgot those. A round looked only before it wrote.

**The fix** has three parts.

- Each manifest names an author, which is a random ID that the cluster has recorded with a time beforehand. The record outlasts the jobs. A round records a fork if the cluster does not vouch for the place's newest manifest, or for any after the job's latest.
- A round looks again after it has written. Of two that race, at least one sees the other.
- That one may be killed first. So a manifest also carries its cluster's latest authors, and two that each lack the other's are of two copies. A restore compares its manifest with those on either side, a prune does so for the full backup that it keeps, and `verify` for all.

**What was rejected.** The time of a stopped job's last manifest would not do, since a copy of the place may end at any earlier one. An author for each owner would not either: a job whose place is away changes owners every few seconds, and would push out the one that matters. So only an owner that begins a round is recorded.

**The cost.** The system keyspace holds up to 8 KiB more, and a manifest up to 700 bytes. Each round lists the place once, where a following job in a very large place did so only every few minutes.
The record has 400 authors, and the place with the most gives way first. A cluster refuses a place whose newest author it has forgotten, and records no fork. That takes 400 other places, or an old copy of a busy one.
A cluster whose folders were put back can no longer keep its place by `seam backup stop`. Manifests of ef3e152a have no author, and are judged by their times as before.

**The tests.** `TestNewJobKnowsItsClustersBackupsFromThoseOfCopies`, `TestCopyThatWritesBetweenTheLookAndTheManifestIsSeen` and `TestRaceThatNoCopyRecordedIsFoundByReaders`.
