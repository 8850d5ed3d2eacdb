# Fast writes make each snapshot come too late

This bug is open.

It is the cost of [keeping the logs within their setting](bug-logs-outrun-their-limit.md), and its name is `writes-outrun-a-snapshot`.

**How it shows.** A range writes about half of `log.max-bytes` during one snapshot, which at the default is 1.1 GiB. Its writes then stop for up to 4 s. If the follower needs longer, the log is truncated, and it needs another snapshot.
That repeats until the writes slow down. The range is a replica short meanwhile.

**An attempt that failed.** Writes waited twice as long for each further snapshot, up to five minutes, so that one would finish. The independent test of the Raft fixes gave one follower a link of 1 MB/s, under 3.8 MB/s of writes and a setting of 32 MiB.
The healthy majority took no write for 4, 8, 16 and then 32 s, and puts failed after 20 s (`slow-follower-stops-writes`). Such a follower falls behind again anyway. The doubling was taken out, and `TestSnapshotsThatKeepComingTooLateStopWritesOnlyBriefly` holds that.

**Not built:** slowing the writes evenly over the whole snapshot, in place of stopping them.

**The expected failure** is `TestSlowSnapshotIsOfUseThoughWritesWouldFillTheLogsMeanwhile`.
