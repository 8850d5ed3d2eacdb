# A client that had been suspended dated a request before the restore

**How it showed.** In [the twenty-second check](../runs/promise-checks.md), one of 48,617 operations of the replay `salvage` got "outcome unknown" on every repeat. It was a new, dated transaction, sent just after the restore.
The machine had been suspended for about 14 s at that moment.

**A wrong guess.** The first reading compared those 14 s with `request.keep`, which is 75 s there, and ruled the clock out. But a span that was in doubt has a much later threshold.
`seam doubt clear` leaves it refusing every date from before the span was loaded, which was only seconds earlier.

**The cause.** `Client.Now` adds the monotonic clock to the last reading of the cluster's, and that clock stands still while a machine is suspended. An idle client takes a reading only every 5 s.
So its first date after waking was 14 s old, and fell before the load. A date never changes, so no repeat could do better. The answer was safe, since nothing had applied and "unknown" allows that.

**The evidence.** The failed run's clients left no record of their readings, so this is a reconstruction. In the same replay, two clients had their clocks put back 14 s straight after `doubt clear`, and each then sent a dated transaction three times.
The one that could not notice got the very message of the failure each time. The one with the fix committed. Putting the clocks back without such a transaction failed nothing in one run, since the first answer sets a client's clock: hence one operation in 48,617.

**The fix.** `Now` takes a new reading if the wall clock has gained a second on the monotonic one. The packages, which trusted a reading for 30 s of the wall clock, do the same. A suspension of under a second is not noticed.

**The test** is `TestNowAsksAgainAfterTheMachineWasSuspended`. The packages have none for this.
