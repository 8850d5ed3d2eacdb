# A watch of a range with no majority held up a client's other watches

**Found by** the comparison with what etcd's client needs.

**How it showed.** A program gave up on a watch of a lost range. Its next watch, of a healthy key, had not been confirmed after 40 s.

**The cause.** etcd's client sends a stream's next request to create only once the last is answered, even if its caller has gone. A watch with no start was confirmed only when its ranges had said what the present was.

**The fix.** If they have not said so in 5 s, the watch starts at the cluster's time when it was asked for, and is confirmed. Its node must be sure of that time. A write that follows the confirmation is then
5 s later than the start, which is more than sure clocks differ by. Refusing the watch would have ended it for good in etcd's client, and ending the stream would have put it at the head of the queue again.

**The cost.** Each such watch holds up its stream's requests for 5 s. It may get a write that was acknowledged just before it was asked for, as a watch on a follower of etcd may.
Its start rests on the clock: it could miss a write if the range is served out of this node's reach, by two machines whose time is over 5 s behind.
That is open, as `watch-starts-by-the-clock`. Afterwards, nothing tells such a write from one that came before the watch, so an earlier start would give events that were not asked for.
`TestWatchOfASilentRangeGetsEveryWriteAfterItsConfirmation` shows it on a fake feed.

**The test.** `TestWatchOfALostRangeHoldsUpNoOtherAndMissesNothing`.
