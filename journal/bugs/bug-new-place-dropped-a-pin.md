# A backup to a seventeenth place dropped another place's pin

**Found by** the independent test of prunes and pins.

**How it showed.** A backup said that history was pinned for 24 hours. After sixteen backups to dated folders, the next one to the first place was full, and left a gap.

**The cause.** The cluster remembers 16 jobs, and a new one pushed out the one that had been idle for longest, together with its pin.

**The fix.** Only a job that is idle and has no pin is pushed out. Beside 16 places with a pin, a new backup leaves none, and says so.
The first fix refused it, and a second reader showed that this broke scripts which give each backup a new place.

**The cost.** The record of jobs may be twice as long.

**The test.** `TestANewPlaceTakesNoPinFromAnother`.
