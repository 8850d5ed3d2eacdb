# A drill that ran ef3e152a before its upgrade took over the real place

**Found by** the independent test of the fixes to backups, as `upgrade-rehearsal-with-own-mount` and `upgrade-rehearsal-stopped-first`.

**How it showed.** Images ran ef3e152a, and either followed to a mount of their own or stopped the job. They were upgraded, and backed up to the real place. There was no fork, so a restore gave their state, and a prune deleted the real backups.

**The cause.** A job's times vouched for every manifest without an author up to its last round or its stop, and the drill had moved those past the real cluster's last backup.

**The fix.** A record vouches only for [the manifest that it names](../decisions/copies-and-their-backups.md#manifests-that-name-no-author). Without that the round fails, and records a fork.
A job that writes only full backups had the same hole, since it looked at nothing before its own latest time. It now looks whenever the place lacks that manifest.

**The cost.** The real cluster is refused too, if ef3e152a stopped its job or pushed it out. The operator then names the manifest, once, or uses a new place.

**The test.** `TestUnprovenPlaceIsForkedUntilItIsAdopted`.
