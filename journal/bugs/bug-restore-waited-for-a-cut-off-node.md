# A node that was cut off held up a restore for a minute

**Found by** the independent test of the fixes to backups, as a lead.

**How it showed.** One of three new nodes was cut off from its peers, but not from the command. A restore of 100 keys took 60 s whenever that node was given the load, and 0.1 s otherwise.

**The cause.** The command leaves work with a node for as long as that answers pings. The node tried its load for 30 s, and then asked about the range for 30 s more.

**The fix.** A node fails its pings while none of its ranges can serve, by the judgment that also ends its etcd watches. Its work then goes to the others. On real processes, the same restore took 1.3 s.

**The cost.** If a node's ranges are all unavailable for a moment, the parts that it was loading begin again.

**The test.** `TestNodeThatReachesNoRangeTakesNoPartInARestore`.
