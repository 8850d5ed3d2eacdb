# Fast writes take the Raft logs past their setting

This bug is open.

It is fixed but for the time in which a range sends a snapshot (`logs-outrun-their-limit`).

**How it showed.** The tester who made the tenth check of the promises found it on three real processes, with no fault. With `log.max-bytes=32MiB`, puts of 2 and 8 MiB a second stayed within it.
At 14 MiB a second the files reached 54 MiB, and at 20 they reached 94 (P59). By that ratio the default of 2 GiB needs about 450 MiB a second.

**The cause.** An entry is dropped only once it is durably applied. The engine was synced twice a second, and the files were trimmed once a second. Nothing held writers back meanwhile.

**The fix** is in `raftlog/limit.go` and `store/relieve.go`. Once an eighth of the setting has been written, the store syncs the engine, truncates every log and frees the files, without waiting for the clock.
If writes still get ahead, a leader parks them at three quarters of the setting, and a follower drops appends at seven eighths.

The fear was that a full log would keep out the entries that free it. No entry is told from another. Instead, no step of that work waits for an entry, and each round of it lets at least a 32nd of the setting in.

**The cost.** At the default setting nothing changes below 256 MiB a second. With a small one the engine is synced more often, and writes wait for that. One that waits for a second is sent back to be repeated.

**What can still pass the limit** is the last append, of up to 512 KiB or one large write, and entries that cannot be dropped because they are not yet applied.

**What is left.** A leader holds its log for a follower that is getting a snapshot, whatever the room, and each round of relief then lets another entry in. With three nodes, a setting of 2 MiB and 64 writers, a log passed 4 MiB in 20 of 20 runs.
At so small a setting the followers fall that far behind by themselves, probably since they drop appends. An earlier reading of 2.04 MiB was wrong, as that test stopped at the first excess.

**An attempt that failed.** Such a range parked its own writes while three quarters of the setting were live, for up to 10 s. The test still failed in 3 of 8 runs, for a reason that was not traced, and the scripts
`snapshot_that_is_out_of_date` and `five_replicas` failed. It was dropped. Giving up the hold instead was not tried: the follower might then never catch up.

**The tests.** `TestLogsStayWithinTheirSettingUnderFastWrites` has the one node and the bound that it had as an expected failure, and also 64 writers. `TestLogsStayWithinTheirSettingDuringASnapshot` has three nodes, and is expected to fail.
