# A backup that ef3e152a wrote through a link can pass for a copy's

**Found by** the independent test of the fixes to backups.

**How it showed.** ef3e152a backed up to a folder, and then through a link, whose job was stopped. The link was pointed elsewhere. After the upgrade, a backup to the folder recorded a false fork.

**The cause.** Those manifests name no author, and a round asks where the link points today.

**The fix.** A job's first manifest is a full one, of the moment of its command. If the place has that, and the cluster's trail has the command, that job's times vouch for the chain, wherever its name leads now.
The same goes for ef3e152a's backups that were moved to a stopped job's name, which gave a false fork too.

**The cost.** None. If the job took over 5 s to begin, or that first backup was pruned, nothing vouches for the chain, and a round still records a fork.

**The test.** The case "another name's" of `TestUnsignedManifestNeedsTheClustersCommandAndTime`.

The independent test of this fix found that a later backup to another place hid the job's command, which gave the false fork again. A round now reads the commands of the whole chain. The case "another began later" shows that.
