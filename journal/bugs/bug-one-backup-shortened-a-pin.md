# One more backup shortened a following backup's pin

**Found by** the independent test of prunes and pins.

**How it showed.** A job followed with `--pin 24h`. After one `seam backup --full` to its place, it would have outlasted an outage of only two hours.

**The cause.** Each request replaced the job's pin with its own, which was the flag's default.

**The fix.** A request can only lengthen the pin of a job that is under way.

**The cost.** To shorten the pin, the job must be stopped first.

**The test.** `TestOneMoreBackupKeepsTheFollowersPin`.
