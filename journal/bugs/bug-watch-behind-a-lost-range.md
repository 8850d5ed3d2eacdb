# A watch of a range with no majority held up a client's other watches

**Found by** the comparison with what etcd's client needs.

**How it showed.** A program gave up on a watch of a lost range. Its next watch, of a healthy key, had not been confirmed after 40 s.

**The cause.** etcd's client sends a stream's next request to create only once the last is answered, even if its caller has gone. A watch with no start was confirmed only when its ranges had said what the present was.

**The fix.** If they have not said so in 15 s, the watch is confirmed and at once cancelled as "compacted", after which a program reads its keys and watches again.
Any other refusal would have ended it for good in most programs, and ending the stream would have put it at the head of the queue again.
A first fix started it by the clock, and [could miss a write](bug-watch-starts-by-the-clock.md).

**The cost.** Each such watch holds up its stream's requests for 15 s.

**The test.** `TestWatchOfALostRangeHoldsUpNoOtherAndMissesNothing`.
