# Fast writes take the Raft logs past their setting

This is open, as the known issue `logs-outrun-their-limit`. It costs disk space, and no answer is wrong.

**How it shows.** The tester who made the tenth check of the promises found it on three real processes, with no fault. With `log.max-bytes=32MiB`, puts of 2 and 8 MiB a second stayed within it.
At 14 MiB a second the files reached 54 MiB, and at 20 they reached 94 (P59). By that ratio the default of 2 GiB needs about 450 MiB a second.

**The cause**, by reading. An entry is dropped only once it is durably applied, and the files are trimmed once a second. Nothing holds writers back meanwhile.

**Why it is not fixed.** No fix was built. It needs leaders and followers to hold entries back while their logs are full, and to let through those that free them. A mistake there stops writes, and there was no time to test it well.

**The test** is `TestLogsStayWithinTheirSettingUnderFastWrites`, which is expected to fail.
