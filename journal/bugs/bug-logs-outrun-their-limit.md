# Fast writes take the Raft logs past their setting

**How it showed.** The tester who made the tenth check of the promises found it on three real processes, with no fault. With `log.max-bytes=32MiB`, puts of 2 and 8 MiB a second stayed within it.
At 14 MiB a second the files reached 54 MiB, and at 20 they reached 94 (P59). By that ratio the default of 2 GiB needs about 450 MiB a second.

**The cause.** An entry is dropped only once it is durably applied. The engine was synced twice a second, and the files were trimmed once a second. Nothing held writers back meanwhile.

**The fix** is in `raftlog/limit.go` and `store/relieve.go`. Once an eighth of the setting has been written, the store syncs the engine, truncates every log and frees the files, without waiting for the clock.
If writes still get ahead, a leader parks them at three quarters of the setting, and a follower drops appends at seven eighths.

The fear was that a full log would keep out the entries that free it. No entry is told from another. Instead, no step of that work waits for an entry, and each round of it lets at least a 32nd of the setting in.

**The cost.** At the default setting nothing changes below 256 MiB a second. With a small one the engine is synced more often, and writes wait for that. One that waits for a second is sent back to be repeated.

## With three nodes

**How it showed.** With a setting of 2 MiB and 64 writers, a log still passed 4 MiB in 20 of 20 runs.

**The cause.** Each round of relief lets another entry in, whether or not it has freed anything. It cannot free the entries that a leader holds for a follower's snapshot, or those that wait to be committed.

**An attempt that failed.** A range with such a hold parked its writes for up to 10 s. The test still failed in 3 of 8 runs, probably because nothing bounded the second kind.

**The fix** is in `raftgroup/hold.go`. While over nine sixteenths of the setting are live, a range takes no writes if it holds its log, or if it has unapplied entries and the store's come to a quarter of the setting.
Other ranges go on. A follower with entries left to apply drops appends once half of the setting is unapplied.

One slow follower must not stop a range for minutes. So writes wait 4 s for a snapshot, and the hold is then given up, unless the range can commit nothing without that follower.
A hold also used to end once the follower lacked few entries, however large they were. While room is short it now lasts until the follower has all that could be truncated.

With a slower snapshot, the files still reached 636 KiB of a setting of 512. The writes that had waited went into entries of 256 KiB. After a wait, an entry now ends at a 16th of the setting.

**The cost** is [`writes-outrun-a-snapshot`](bug-writes-outrun-a-snapshot.md).

**What can still pass the limit** is the last entry of each range that cannot commit, and the last append, of up to 512 KiB or one large write.

**The tests.** `TestLogsStayWithinTheirSettingUnderFastWrites` has one node, and `TestLogsStayWithinTheirSettingDuringASnapshot` three.
`TestSnapshotFinishesThoughWritesWouldFillTheLogsMeanwhile` and `TestFirstSlowSnapshotStopsWritesOnlyBriefly` hold the files to the setting itself.
The last case of the script `snapshot_that_is_out_of_date` wrote nearly three times the setting during a snapshot, and so relied on the bug. It now sees a write wait, and still demands that one snapshot is enough.
