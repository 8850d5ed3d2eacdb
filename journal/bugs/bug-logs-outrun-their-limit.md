# Fast writes take the Raft logs past their setting

**How it showed.** The tester who made the tenth check of the promises found it on three real processes, with no fault. With `log.max-bytes=32MiB`, puts of 2 and 8 MiB a second stayed within it.
At 14 MiB a second the files reached 54 MiB, and at 20 they reached 94 (P59). By that ratio the default of 2 GiB needs about 450 MiB a second.

**The cause.** An entry is dropped only once it is durably applied. The engine was synced twice a second, and the files were trimmed once a second. Nothing held writers back meanwhile.

**The fix** is in `raftlog/limit.go` and `store/relieve.go`. Once an eighth of the setting has been written, the store syncs the engine, truncates every log and frees the files, without waiting for the clock.
If writes still get ahead, a leader parks them at three quarters of the setting, and a follower drops appends at seven eighths.

The fear was that a full log would keep out the entries that free it. No entry is told from another. Instead, no step of that work waits for an entry, and each round of it lets at least a 32nd of the setting in.

**The cost.** At the default setting nothing changes below 256 MiB a second. With a small one the engine is synced more often, and writes wait for that. One that waits for a second is sent back to be repeated.

**What can still pass the limit** is the last append, of up to 512 KiB or one large write, and entries that cannot be dropped because they are not yet applied. With a setting of 2 MiB and 64 writers, the files were seen at 2.04 MiB.

**The test** is `TestLogsStayWithinTheirSettingUnderFastWrites`. It has the bound that it had as an expected failure, and now also three nodes and 64 writers.
