# A drill's backup left no fork once the cluster had forgotten any author

**Found by** the independent test of the fixes to backups.

**How it showed.** A drill wrote to a weekly place, and the real cluster made 400 backups elsewhere. Its weekly backup then failed and recorded no fork. `verify` was clean, and a restore gave the drill's state.

**The cause.** An unknown author from before the latest forgotten one is only in doubt, and doubt recorded nothing.

**The fix.** Doubt records a fork too, back to the latest manifest that the cluster vouches for. A forgotten time for each place would have left the same bug after 400 places.

**The cost.** A backup to an old place of the cluster's own, whose authors it has forgotten, leaves a false fork. Restores then refuse until its file is deleted.

**The test.** `TestPlaceOfAForgottenAuthorIsForked`, which replaces one that demanded no fork.
