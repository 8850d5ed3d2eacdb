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

**What is left.** A name says less than a manifest. After a stop of the job, an archived rival still passes if it was the place's very first backup, if the drill was also following to another place, or if the drill's manifest is archived too and its node has not restarted. So does one that two of the drill's manifests follow, as [a later review](../reviews/attack-on-marks-and-keepers.md) found. The manual says to delete the drill's manifest.

**The test** is `TestManifestOfARaceDoesNotVouchForItsRival`. The mutants are `race-vouches-for-an-archived-rival` and `new-job-forgets-a-race`.
