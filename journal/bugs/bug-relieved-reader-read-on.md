# A connection's reader went on after it was relieved

**Found by** a run of CI on a crowded machine, under the race detector. ef3e152a has it too.

**How it showed.** The tests of the etcd API failed once with a data race on a connection's buffer.

**The cause.** If a flush takes 100 ms, a timer starts another reader, and the first learns of that when it fails to stop the timer. All readers shared one timer. So if the second was in a flush too, the first stopped the second's timer, and took the connection back.
Only one of them read at a time, by our reading, but nothing in Go's memory model ordered the handover.

**The fix.** Each reader has its own timer.

**The test.** `TestStuckFlushHoldsUpOnlyItsBatch` covers the relief. None fails reliably without the fix: what orders two flushes for a test also orders them for the race detector.
