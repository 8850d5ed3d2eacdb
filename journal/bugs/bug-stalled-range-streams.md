# Stalled calls of `RangeStream` kept other large reads waiting

**Found by** the independent test of the clients.

**How it showed.** Behind 150 streams whose readers had stopped, a large read was not served in 12 s, and watches were slow.

**The cause.** A stream waits in line for room, and shows that it is stalled only seconds after it has that. So the line moved by a few streams in every four seconds, and the pool stayed full until all had been tried.

**The fix.** A certificate's streams take turns with its other reads, as two certificates do. And once two connections have been dropped as stalled, and the line has stood for half a second, the streams that wait are refused.

On one real node of 512 MiB behind 150 stalled streams, a read of 5 MB had no answer in 70 s, and now took 1.1 s. A watch of 60 MB took 29 s, and now 3.4 s. That is one run of each.

Smaller pages were not used. A crowd of stalled streams would then each hold too little to be dropped, and would keep the pool for good.

**The cost.** A healthy stream that waits among stalled ones gets `ResourceExhausted`, and must be sent again.

**The test.** `TestLargeReadIsServedBehindStalledStreams`.
