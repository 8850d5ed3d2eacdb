# A cluster took the backups of its own stopped job for a copy's

**Found by** the independent test of the fixes to backups, as `upgrade-moved-place`, `upgrade-link-after-follow`, `upgrade-overlapping-backups` and `upgrade-many-stopped-places`.

**How it showed.** Under ef3e152a a job was stopped and its folder moved, or it was pushed out after a round that began over 5 s after its command. The first backup after the upgrade recorded a fork, and restores refused. So it did in 15 and 17 of 98 stopped places, which were more than the cluster kept records of.

**The cause.** A round guessed from audit entries and times who had written those manifests, and a failed guess was a fork.

**The fix.** [It does not guess](../decisions/copies-and-their-backups.md#manifests-that-name-no-author). It still records a fork, but one empty file lifts that and keeps the place in use.

**The cost.** That one step, which stays [a known issue](upgrade-link-moved-on.md).

**The test.** `TestUnprovenPlaceIsForkedUntilItIsAdopted`.
