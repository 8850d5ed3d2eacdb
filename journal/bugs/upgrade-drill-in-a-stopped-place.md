# A refused backup left no fork, though a drill had written to the place

**Found by** the independent test of [the fix that asks for proof](upgrade-rehearsal-with-own-mount.md), which had brought it in.

**How it showed.** A drill of ef3e152a backed up to the real place. The real cluster stopped its job, was upgraded, and was refused there. A prune then deleted the real backups, and a restore gave the drill's state.

**The cause.** With no record of the job, the round left no mark for readers.

**The fix.** Every such refusal records a fork, which the `adopt-` file lifts. That also covers `upgrade-nightly-drill-then-stop`.
A first fix forked only if the trail lacked the place's last backup command. It missed a drill that went on with a following job (`upgrade-following-drill`), and offered no way out once the trail had aged (`upgrade-stopped-place-old-trail`).

**The cost.** The real cluster's own place [is forked too](upgrade-link-moved-on.md), until that step.

**The test.** `TestUnprovenPlaceIsForkedUntilItIsAdopted`.
