# Hourly backups to dated places forked a nightly one

**Found by** the independent test of the operator's tools.

**How it showed.** After 400 backups to dated folders, one more began while a nightly backup to a fixed place ran. That one recorded a fork, though no copy had ever run.

**The cause.** The place with the most authors gave up its oldest. The nightly one had two, and the older was that of its only manifest so far.

**The fix.** A place gives way only if it has over 16 authors. Otherwise the oldest of all goes.

**The cost.** With 25 busy places, a quiet one is forgotten after 400 backups, and not only after 400 places.

**The test.** `TestDatedPlacesLeaveANightlyOneItsLastManifestsAuthor`.
