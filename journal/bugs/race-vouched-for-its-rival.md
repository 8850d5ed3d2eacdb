# The manifest of a race vouched for its rival

**Who found it.** [A review](../reviews/attack-on-archives-and-expiry.md) named the order of events, and a test then showed it. Release 0.3 has the second case below.

**How it shows.** The real cluster and a drill back up to one place at once, and the drill's manifest is the later. Its round sees the other, and records a fork. The operator deletes the `fork-` file but not the drill's manifest, and the real cluster writes no more there.
The drill could then go on backing up, with no new fork, in two cases:

1. The real one's manifest had been archived. A lost manifest counted as the cluster's own if any later one was.
2. The drill's job had been stopped, and started again. A new job looked only at the newest manifest.

A restore refuses while it can read both manifests. Once the real one's was archived, it gave the drill's data.

**The cause.** Both rules took the author of a manifest to have looked further back, and found nothing. But a round looks again after it has written, and its manifest stays if that fails.

**The fix.** Only a round that has succeeded vouches for a lost manifest before it. A new job, which has no record of that, also judges the manifest before the newest, unless the newest continues it.
If that one is lost, it is a stranger if the cluster was signing the place's backups by then, and no round of its can have ended at that time. A first try called it one whenever nothing vouched for it, and forked a sound place.

**Weighed, and not built.** A round that loses a race could delete its manifest. That fails on a crash, and in a bucket that allows no deletes. A restore could judge archived manifests by their names too, but a wrong guess would then refuse it in a disaster.

**What that left.** After a stop of the job, an archived rival still passed if it was the place's very first backup, if the drill was also following to another place, if the drill's manifest was archived too, or if two of the drill's manifests followed it, as [a later review](../reviews/attack-on-marks-and-keepers.md) found.
And no job had to go on at all: a restore passed over any manifest that it could not read.

## The second fix

Each of those was a guess at what the author of a manifest had seen. A manifest now says so: `accepted` is the newest time that its round had found to be the cluster's before it wrote.
One rule then serves both sides, and `lastRaced`, `Skipped` and `BeganAt` are gone:

- **A restore, a prune and a standby** take a manifest that they cannot read for a rival if it lies between another's `accepted` and its time, or if its changes span that one's time ([a full backup's too](../reviews/attack-on-the-last-changes-of-0.4.md)), unless a recorded round has just its time.
- **A new job** goes back from the newest manifest until it reaches a time that one of its own had accepted, and judges each on the way. A round that is still under way, or has another name for the place, no longer vouches for anything.

The earlier worry, that a wrong guess refuses a restore in a disaster, weighs less than a silent choice: `--past-fork` overrides the refusal, and the guess is gone.
A full backup of 0.2 or 0.3 has no such field. Its reader goes by the place's round before, as its authors have it.

Writing the tests first found two cases that nobody had listed: a job that kept its full round after the race, and one that was started again under another name for the place.

| weighed, and not built | why not |
| --- | --- |
| A mark of intent before each look, so that at most one copy ever writes | It closes only future races, not a place that is synced back or that 0.3 wrote. It costs two more calls a round, and a mark that a killed owner leaves could fork a sound place. |
| A conditional write of "the next after T" | Some S3 servers ignore the condition. |
| The author in the manifest's name | 0.3 could not list such a place during an upgrade. |

**The cost.** If a job has been stopped, and the place's newest full backup is archived too, then the cluster must have a record of each archived run before it. Otherwise it needs a new place.

**The edge of the fault model** is as it was: a copy that [writes first](bug-copy-writes-first.md) cannot be told from the real cluster, if that leaves no trace or the operator deletes its `fork-` file.
The same goes for a rival whose name shows nothing: a damaged full backup that is later than the chosen time, and, if 0.3 wrote both, a place's very first backup or one behind another that is archived.

**The tests** are `TestManifestOfARaceDoesNotVouchForItsRival`, `TestNoNumberOfFailedRoundsVouchesForARival`, `TestManifestThatCannotBeReadStillShowsARace` and, on real nodes, `TestRestoreAsksAboutARivalThatCannotBeRead`.
The mutants are `race-vouches-for-an-archived-rival`, `new-job-forgets-a-race`, `round-under-way-vouches-for-a-rival`, `archiving-settles-a-race` and `manifest-accepts-what-it-never-saw`.

**Under faults.** At 4571126a, on four shared cores, the scenarios `standby` (seed 573045407) and `backup-partial` (603845520) passed, and so did the small `backup` (224721557) and `backup-places` (875414197), and 40 of the simulator's seeds with backups.
They show that no sound place was taken for a fork. None of them has two copies race, and no race was played against S3 on real nodes.

## Left: a partial backup after the race

A last reader found this by reading, too late for a fix. It needs a copy's backups to reach the real place, which the manual forbids. It has no test.

Two copies share a full backup at 10. The copy writes the changes up to 17. The real cluster writes those up to 15, and dies before it looks again, so there is no `fork-` file. The copy then loses a range, and writes a partial manifest up to 20.
A restore of a prefix at 17 refuses. At 20, or with no time, it gives the copy's data, since `forkAround` looks for rivals only at times that whole manifests cover. It should look at the latest of those when the time is later.
