# Watches stayed silent on the small side of a partition

**Found by** the independent test of the clients.

**How it showed.** Five nodes were parted two and three. etcd watches through the two got nothing from a range that the three went on serving, and were "compacted" once the partition healed.

**The cause.** A node sent its clients elsewhere only if it could serve nothing. These two still had a range of their own.

**The fix.** A node that hears from no more than half of the stores ends a stream with `Unavailable` once one of its watches' ranges has not answered for 10 s. etcd's clients then resume at another endpoint.

The larger side [came later](bug-watch-waits-on-the-larger-side.md).

**The cost.** If most nodes are really down, the streams that watch a lost range end about every 10 s, and resume.

**The test** is `TestWatchOfASilentRangeSoonLeavesOnlyANodeThatIsOutnumbered`.
