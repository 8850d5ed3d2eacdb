# A wide scan logged an entry in every idle range

**Who found it.** An outside test of consensus and reads.

**How it showed.** A current scan of 400 idle ranges raised the closed timestamp of each. So did a count and a snapshot scan, though the changelog said otherwise.

**The cause.** The scan found its timestamp [by floors](../decisions/idle-ranges.md), and then read each range at that. A replica answers only up to its closed timestamp, so every leader logged an entry first.
`seam check` had the like cost: a current read must be under a minute old, so its first read of each idle range logged one too.

**The fix.** Once it has its timestamp, a wide scan asks the stores which ranges have applied every write up to that, and can get no other. It marks its reads of those as *settled*.
A leader that is short of the timestamp answers such a read as a current one, with what it has. A majority confirms that (R2), since a deposed leader may lack writes. It reads no further than its own closed timestamp, so a caller that lies misleads only itself.
A node of 0.4 ignores the mark and logs, so no cluster version is needed.

The stores are asked anew, where the answers that gave the timestamp might have served. But a relay keeps those to itself, a snapshot's are for an earlier time, and a read of the past has none. The question costs a hundredth of the reads.
A scan with a limit asks as it goes, about eight times as many ranges each time.

A check, and a snapshot beyond its first range, now take a timestamp of any age.

**The cost.** Each page of an idle range waits for a round of confirmations, and comes from the leader. So a client that names its zone still reads items of the past from the nearest replica, which needs the entry. So does a recent scan.
Under 256 ranges only a snapshot asks the stores, and only if it has found 32 that are not busy. The first version had every scan of 32 ranges ask, which made a count of busy ranges wait for a sync more.

**The tests** are `TestWideScanLogsNothingInIdleRanges`, which was the expected failure, `TestSnapshotScansOfIdleRangesThatStirAreExact`, and those of `sim/scenario/settled_test.go`.
The simulator's seeds with floors read so too. The mutants are `settled-read-unconfirmed`, `settled-read-of-the-present` and `busy-range-read-as-settled`.
